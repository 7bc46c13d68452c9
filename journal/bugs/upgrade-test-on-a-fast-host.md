# The rolling upgrade test failed on a fast host

**Cause.** It failed if one of its 25 streams reached its 10,000 tokens before all six restarts had ended, which an idle host did twice.

**Fix.** A client whose stream completes checks its length and starts another. Every client has to advance after each restart, and a stream has to span it.
The lengths are 10,000 to 31,600 tokens, so that the streams do not complete together.

**Wrong guess.** Starting new streams is not enough by itself. With lengths of 100 to 292 tokens, all 25 completed within the first restart.

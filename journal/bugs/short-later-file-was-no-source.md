# A short file of a later turn was never a source

**Found by** a tester of the web page.

**Symptom.** After a follow-up attached a file of under 2,000 bytes, its matching passages came only from earlier files.

**Cause.** A message with so little text had no document, even after a turn that had one.

**Fix.** A declared file after an earlier document is a document too. A selection keeps it whole, as before.

**Tests.** `SelectorTest.ShortFileOfALaterTurnIsASourceAndIsKeptWhole`, which also shows that the earlier turn's selected prompt stays a prefix.

# The page aborted its own upload on a slow link

**Found by** the clients tester, with files of 10 MB at 10 Mbit/s.

**Cause.** The upload filled the link's queue, so the page's probes took over 1 s, and it took each node in turn for dead.

**Fix.** While the page sends a body of 512 KiB or more, all its silence timeouts are 10 s. The probes' interval grows with them, because the browser has only six connections to a node.

**Cost.** During such an upload, a node that hangs is noticed after about 12 s instead of 1 s. A refused connection still fails over at once.

**Test.** `test_upload_continues_while_it_delays_the_probes`.

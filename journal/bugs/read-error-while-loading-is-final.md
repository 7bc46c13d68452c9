# One read error while a store loaded was never retried

**Found by** the operator's tester, with one injected `EIO` at a node's start. The node stored nothing until it was restarted.

**Cause.** Only a failure to open the files was retried, and the catalog is read after that.

**Fix.** A failed load closes the files, and takes the same retry. **Cost.** None.

**Test.** `RecordStoreTest.ReadErrorWhileLoadingIsTransientAndReleasesTheFiles`.

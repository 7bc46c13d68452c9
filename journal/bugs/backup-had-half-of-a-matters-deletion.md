# A backup could have half of a matter's deletion

**Found by** the operator's tester. The restored matter was listed and empty, and refused uploads with 404.

**Cause.** A backup reads the registry before the markers, so it had the matter's entry and also its purge.

**Fix.** A restore or merge empties the entry of each matter whose purge it applies. The tester also read that a merge advances cluster time before it applies the matters' later activity,
so a matter could expire in between. It now advances the time afterwards; that window of milliseconds has no test.

**Test.** `RestoredStoreTest.PurgeOfAMatterEmptiesItsEntry`.

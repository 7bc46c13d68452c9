# A merge always failed once the registry exceeded 32 MiB

**Found by** the operator tester, with 3,700 matters of 9 kB each.

**Cause.** One decision had every registry entry of the source, and exceeded a frame.

**Fix.** It omits the entries that the catalog already has. A cluster shares nearly all with its own backups, set-aside stores and survivors.

**Rejected.** Dividing the registry among batches, because the rules for keys, purges and matters read several entries at once.

**Limit.** A source that differs from the cluster by over 32 MiB of such entries still gets 503, and needs `init --restore`.

**Tests.** `MergeProposesNoEntryThatTheCatalogHas`, and the expected failure `test_merge_adds_more_entries_than_a_frame_holds`.

# A deletion or a new conversion lost a simultaneous update of its file

**Found by** the load tester. A sync's deletion erased a file whose second source had just been confirmed (10 of 10 tries), and a conversion with another encoding dropped confirmed attributes (12 and 15 of 20).

**Cause.** Both decided from a cached table, and neither took the lock under which a file is updated.

**Fix.** A deletion or replacement that depends on the file's last version reads it under that lock. The sync checks its sources there, and the conversion copies any change to the new file.

**Rejected.** Taking the lock in the callers: two opposite replacements would each hold one file's lock and wait for the other's. Holding it while the new file is stored: that can take longer than a lock lasts.

**Cost.** One lock, which is two ordered changes, for each deletion by `sync` and each new conversion. Other deletions take none. On six nodes of a busy host, `sync` deleted 199 files in 19.5 s instead of 3.5 s (one run each, by the tester of this fix).

**A failed attempt to remove that cost.** The guess was that the six nodes' proposals preempt each other. With all requests through one node, 99 deletions took 9.8 and 10.1 s instead of 13.1 and 12.1 s, at a load average of 95. So the time is that of the ordered changes themselves, which a node proposes one at a time. Proposing a node's waiting lock changes together would keep the guarantee. It was not built, because every lock of the library would depend on it, and no round of testing was left.

**Tests.** `tests/library/test_overlapping_removals.py`.

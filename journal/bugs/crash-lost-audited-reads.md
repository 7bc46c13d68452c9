# A crash lost the audit entries of a node's last reads

**Found by** the review of the manual, which stated it as a limit. After a download and a SIGKILL, the log had no entry.

**Cause.** The entry was only in the process's memory until its batch was synced, up to 100 ms and a disk write later.

| Option | Result |
|---|---|
| Wait for a majority | A round trip and an fsync before each first token, and no read while the disks hang |
| `write` on the request's thread, or a shared mapping | Both block on a frozen file system, which would stop every stream of that thread |
| A thread appends to a file in the data directory without fsync, and the reply waits up to 100 ms for it | Built (7465d07d), and replaced. Under `fsfreeze` the first read took 104 ms instead of 3, which broke the promise that no reply waits for the log |
| `write` to a file in `/dev/shm` | Chosen. It has no disk behind it, and needs no thread |

**Fix.** `AuditSpool`. A node removes a spool file once a majority has confirmed its entries, repeats a batch that failed, and writes the remaining files after its start. Readers already dropped duplicates. It reads only files that its own user owns.

**Cost.** One write to memory for each entry. The names in the last second's entries of a node that never starts again stay in `/dev/shm` until the machine restarts. An hour of tests in several checkouts left 2451 such files, with 9.6MB in all.

**Limits.** A crash of the machine, or a container's restart, still loses the last second. Only the first option covers those.

**Test.** `test_reads_just_before_a_crash_are_logged`.

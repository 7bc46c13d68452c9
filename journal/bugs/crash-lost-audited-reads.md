# A crash lost the audit entries of a node's last reads

**Found by** the review of the manual, which stated it as a limit. After a download and a SIGKILL, the log had no entry.

**Cause.** The entry was only in the process's memory until its batch was synced, up to 100 ms and a disk write later.

| Option | Result |
|---|---|
| Wait for a majority | A round trip and an fsync before each first token, and no read while the disks hang |
| `write` on the request's thread, or a shared mapping | Both block on a frozen file system, which would stop every stream of that thread |
| A file in `/dev/shm` | Never blocks, but a container's restart loses it, and it outlasts the data directory |
| A thread appends to a file without fsync, and the reply waits for it with a timeout | Chosen |

**Fix.** `AuditSpool`. A node truncates a spool file once a majority has confirmed its entries, repeats a batch that failed, and writes the remaining entries after its start. Readers already dropped duplicates.

**Cost.** A read now waits for a write to the page cache. Medians of 500 downloads, in three alternating runs on a busy host: 4.3, 4.0 and 4.3 ms before, and 4.1, 4.2 and 4.6 ms after. On a file system under `fsfreeze`, the first read took 104 ms and the next nine 3 ms each.

**Limits.** A power loss, or a disk that is lost, full or hung, still loses the last second. Only the first option covers those.

**Test.** `test_reads_just_before_a_crash_are_logged`.

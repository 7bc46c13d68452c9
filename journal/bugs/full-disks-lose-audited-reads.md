# With all disks full, a reboot lost the audit entries of reads

**Found by** the operator's tester. Three nodes filled one disk. All of 8 downloads lost their entries at an orderly restart that emptied `/dev/shm`, 8 s later.

**Cause.** No reply waits for the entry of a read. Until a store accepted it, the entry was only in memory and in the spool in `/dev/shm`.

| Option | Result |
|---|---|
| Refuse reads while no store accepts their entries | The manual promises that no reply waits for an entry, and people could not get their files from a full cluster |
| Copy the spool to the data directory at the exit | The disk is full |
| Write every batch to a preallocated file | A sync for each batch, and a second copy of every name |
| Write only the batches that stay unconfirmed to it | Chosen |

**Fix.** Each node allocates `audit-reserve`. A thread of its own syncs the batches that are unconfirmed after 2 s into it, and so does the node's exit. The next start writes them to the log, and the file is zeroed once they are confirmed. A hung disk blocks only that thread, so the peers still get the entries.

**Cost.** 1 MiB of each data directory, one thread, and at most one sync a second while batches stay unconfirmed. Release 0.3.0 ignores the file.

**Limits.** The file holds about 3,000 single reads, and the node warns when it omits one. It does not help on a failed disk, on a copy-on-write file system, or if the disk was full at the first start. A restore or merge of data directories does not read it, as the tester of the fix found. No finite file covers unlimited reads, and the alternative is to refuse them.

**Tests.** `test_reads_with_full_disks_are_logged_after_a_reboot` replaces the expected failure, which passed with the fix. It adds a killed node, and has no sleep. `AuditReserveTest` covers an incomplete write and the capacity.

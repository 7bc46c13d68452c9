# Refused batches grew the audit log in every node's memory

**Found by** the stress tester. One person repeated a batch of 2,000 unknown IDs. After 5,223 refusals a node had 587 MiB, and the log's first page took 15 s.

**Cause.** Each request logged all its IDs twice. The nodes packed at most one segment of 512 KiB a second, and the rest stayed in the catalog.

**Fix.** Only the entry of a successful change has more than 16 file IDs. Each copy has a `file.read` of its own, so a batch that fails halfway loses nothing. A node packs segments until none is due.

**Tests.** `test_refused_batch_logs_only_its_first_file_ids` in `tests/library/test_audited_reads.py`.

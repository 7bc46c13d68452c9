# `doctor` missed a loss, and could not forget one

**Found by** the testers of [the backup fixes](stopping-node-erases-copies.md). After all three holders of a record were emptied, `doctor` passed if no other node had ever held it. When it did report
a loss, only the record's expiry ended that: a deletion got 404, and with `retention_days=0` nothing expires.

**Cause.** The only evidence was the summary of a released copy, and no command erased it.

**Fix.** A store that replaces an earlier one announces that it is empty, until it is restored. A node that sees three such machines at once, or two of three, saves a flag, on which `doctor` fails.
`doctor --accept-loss` clears the flag and erases the summaries of lost records on each node.

A summary of every record on every node was rejected: a node that was off since before the record's creation still has none. Restored backups do not count as empty, or every restore of a whole cluster would fail `doctor`.

**Cost.** The flag is also set if the emptied stores shared no record, because nobody can tell.

**Tests.** `RecordAuditTest`, and `test_doctor_fails_if_every_node_that_held_a_record_is_emptied` in `tests/records/test_record_safety.py`.

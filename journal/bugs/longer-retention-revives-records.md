# A longer retention period revived expired records

**Found by** the storage, history and operator testers. After 30 days, one minute and 30 days again, old records had 30 days, and a node that had
been off copied the erased ones back.

**Cause.** A record's period was the shorter of today's and that at its creation. Nothing recorded the periods in between.

**Fix.** Each change writes a `RETENTION_LIMIT` to the catalog, which never expires and applies to all earlier records. It has the shorter of the old and
the new period, which also covers a record whose gateway had not yet learned the old one. A node that merges it advances its cluster time past it, or a
lagging clock would put a new record under the old limit.

**Cost.** One catalog entry for each change. Periods that ended under 0.2.0 left no trace and cannot be applied.

**Tests.** `RetentionTest.NodeThatMissedAShorterPeriodRevivesNoRecord` and `test_longer_retention_does_not_extend_a_shortened_record`.

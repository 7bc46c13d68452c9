# Requests with `store: false` filled the catalog

**Found by** the core tester from the code, and measured by a second tester: 24,000 unstreamed requests added about 0.9 KB each to every node's memory, outside its budget, and 0.4 KB to `records.db`.
That includes a context erasure, which goes after two hours.

**Cause.** Such a request ends by deleting its record, and the marker lasted twice the cluster's retention period: 60 days by default, or 430,000 markers at 300 requests an hour, and forever with unlimited retention.
The record itself expires 20 s after its last use.

**Fix.** A temporary record is created with a `retention_ms` of at most 12 hours. Its markers, and so the longest life of any copy, follow from that as for every record: a day.

**Cost.** A response with `store: false` can stay open for a day at most. Markers that earlier releases wrote keep their lifetime.

**Test.** `CatalogSizeTest.MarkerOfATemporaryRecordIsDroppedAfterADay`.

# A node with a stale retention period erased the copies that it was sent

**Found by** the history tester. After a disk was emptied, 4 of 480 records stayed at two copies while the cluster reported none as under-replicated.

**Cause.** A node applied its current period to every record. Until the catalog's page with a longer one arrived, it acknowledged repairs and erased them as expired.

**Fix.** A record stores the version of the retention setting at its creation, and no older setting applies to it. For records without that field, a node refuses a copy that it would erase, as
it already did during an upgrade, and the sender tries again.

**Cost.** Up to 9 bytes for each record.

**Tests.** `StalePeriodTest`.

# An unannounced backup, and a lost majority that returned, undid revocations

**Found by** the developers, who stated both as limits; the operator's tester showed them.

**How it showed.** A data directory that was put back without `restore` accepted a revoked key together with a stale node. Nodes that
`recover` had declared lost, and that were then removed, served as a majority beside the running survivor.

**Cause.** Only peers could notice a rollback. And a survivor refused a removed node's connection, so that node never heard of the new epoch.

**Fix.** At each start a node creates `records.db-origin` anew, and saves the file's creation time in the store. No copy keeps that time, so
a store whose time differs counts as a backup. A node that a member's key rejects as removed saves that, and never holds a lease again.

**What cannot be detected.** A snapshot of the whole disk or virtual machine gives the node the same bytes and metadata as a restart of that
moment. If the reachable peers also know nothing later, every input equals that of a run without a rollback, in which the majority has to
serve. The same holds for a copy from a running node that is written over its files before the next start, and for lost nodes that reach no survivor.

**Cost.** Four syncs at a start. A data directory that is moved to another file system catches up once.

**Tests.** `test_copied_data_directory_catches_up_without_restore` and `test_lost_majority_stops_once_a_survivor_has_rejected_it`.
`test_unnoticed_rollback_ends_when_an_informed_node_returns` shows the snapshot.

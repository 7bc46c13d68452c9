# A later member expels restored nodes, and their records with them

**Found by** the tester of the cluster fixes, from what remained of [the laptop's case](laptop-expelled-restored-nodes.md).

**How it shows.** After the backups of five nodes, a sixth joined and three were removed. The five were restored while the sixth was off, and served. When it returned, the three were removed again,
and 7 of the 60 records from after the restore gave 404. `doctor` reported nothing. With seven nodes and a survivor that was in the backups and started first, as the manual advised,
2 and 5 of 350 records from before the backups gave 404.

**Cause.** The restored nodes do not know the later member, so they do not wait for it. Its removals are confirmed changes, and take effect at once. The restore has undone their handover, except on the survivor.
A survivor that `recover` names exits, and expels no node.

**Open.** No fix was tried. A handover needs connections to machines that can have been stolen, and dropping the removals gives those a vote and the secret.

**Test.** `test_record_from_after_a_restore_survives_the_return_of_a_later_member`, an expected failure.

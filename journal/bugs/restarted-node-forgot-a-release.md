# A restarted node gave an `Idempotency-Key` two responses during an upgrade

**Found by** the tester of the access repairs. An upgraded node restarted while the last node of 0.3.0 was off. It stored a matter's response under the author's key, and the repeat at the old node created another.

**Cause.** A member's release was known only from its heartbeats, and a member without one counted as upgraded.

**Fix.** The member list, which each node stores, has the release. Release 0.3.0 relays the field unchanged.

**Rejected.** Counting every silent member as old. In an upgraded cluster with one node off, a restarted node and its peers would then use different keys for concurrent repeats.

**Test.** `test_restarted_node_knows_the_release_of_an_absent_one`.

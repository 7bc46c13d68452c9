# An Idempotency-Key got a second response after a disk was emptied

**Found by** the author of [the key decision](key-decided-by-a-majority.md). A test later showed it on six real nodes.

**Cause.** An emptied store counted in keys' majorities once it had the catalog. Only the holders of a record's copies sent it their votes, and those could all be absent.

**Fix.** The store saves `lacks_key_votes`, and its votes do not count until a majority of complete stores, or all others, have sent it every vote that they have. Those are the nodes that its catalog needs too.
Waiting for the restoration of its copies was rejected: that needs every node. A node's first store is exempt, as for the catalog.

**Cost.** Where the other nodes are no majority, as after a restore of all, requests with a key wait for the transfer, and can get 503. Each peer offers up to 1,024 IDs every 20 ms, and sends 16 missing votes for each synced write.

**Tests.** `EmptiedStoreDoesNotCountUntilItHasItsVotesAgain`, `StoresThatAllLackVotesCountOnceTheyHaveEachOthers`, `specs/key_recovery.pml` and `test_key_gets_no_second_response_after_the_loss_of_a_disk`.

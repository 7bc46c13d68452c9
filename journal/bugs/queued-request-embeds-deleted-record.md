# A waiting request embedded a deleted record

**Found by** the history tester. `/sources` requests that waited for a thread embedded their documents after the deletion, and 777 KB stayed for an hour.

**Cause.** An erasure reached the cache and the running calls, and was checked again afterwards only for a purge.

**Fix.** The node remembers the time of each person's latest erasure. A request that began before it erases its scope when it has embedded.

**Cost.** That person's group can embed a document once more.

**Test.** `test_request_that_waits_for_the_encoder_keeps_no_embedding_of_a_deleted_record`.

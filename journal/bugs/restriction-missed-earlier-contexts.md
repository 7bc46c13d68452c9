# A restriction did not cover earlier contexts

**Found by** a review of [the first fix](restricted-context-reached-a-worker.md). After `workers restrict`, a colleague still reused 640 tokens that the person had cached before it, and a worker would receive the whole span.

**Cause.** Only the restricted person's new requests left the group's cache scope.

**Fix.** The scope of the others includes a hash of the set of restrictions, so nobody in that set has ever written to it. Parents also erase the restricted responses from their workers.

**Rejected.** Erasing the person's spans everywhere. A running or resumed answer creates them again in the scope of its record. Changing only their present group's scope misses their earlier groups.

**Cost.** After a change of the restrictions, every group's documents are read once more.

**Limit.** A matter keeps its scope, because one restricted member keeps all of it off workers. That ends when the last such member leaves it.

**Tests.** `test_restriction_covers_contexts_that_were_cached_before_it` and `WorkerNodeTest.RestrictionErasesEarlierContextsFromTheWorkers`.

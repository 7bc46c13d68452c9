# Contexts of a faulty worker outlasted its exclusion

**Found by** the workers tester, with one flipped bit in a running worker. After its exclusion, questions about a filed document reused the stored context and failed `verify`, also after a restart. So did cached contexts if the worker had slept, or a later turn had reused them.

**Cause.** The parent erased a list of the worker's responses. That list was in one attachment, had 256 entries, reached only the nodes that were up, and named neither stored contexts nor spans that derive from the worker's.

| Option | Result |
|---|---|
| A durable list of each worker's spans | It would also have to follow every span that was computed from one of them |
| A count of exclusions as a new field of the header | Nodes of 0.3.0 would name the spans differently, and so fail every split |
| **A hash of the exclusions' registry entries, as a prefix of the cache scope** | Chosen. Restrictions already use such a prefix, so 0.3.0 understands it, and an absent node gets it with the header |

**Fix.** New requests and stored contexts get that scope, and each node erases its contexts when the hash changes. The hash covers the entries' versions: without them, a second readmission would return to the scope in which the worker had failed again.
An exclusion that 0.3.0 recorded changes the scope at the upgrade. The parent's list remains for the time until the registry has the exclusion.

**Cost.** Every cached and stored context is computed again after an exclusion, and after a readmission. A gateway of 0.3.0 keeps the earlier scopes.

**Tests.** `WorkerNodeTest.NoRequestReusesAContextFromBeforeAnExclusionOrAReadmission` and `test_exclusion_replaces_stored_contexts`.

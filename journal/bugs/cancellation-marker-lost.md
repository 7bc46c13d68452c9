# A replica lost a cancellation marker, and delivered tokens were cut off

**Found by** the core tester from the code, and reproduced by a second tester on five real nodes. A stream's gateway was cut off, and the response was cancelled
through the others while one of their disks was full. That node got space and restarted beside the gateway. The client then received all 4,000 tokens, but the record had 1.
The same happened if the node restarted with an empty store.

**Cause.** The final length is safe only if all but one storage node refuse new tokens. A failed store had the marker in memory only, and still counted.
An emptied store accepted tokens before it had caught up.

**Fix.** A lookup's reply says whether the store has failed. Such a node counts as absent for a final length, unless every node has replied and a majority has saved the marker: then no running
gateway lacks it, and a restarted one gets it with its lease. A store that has to catch up and has no lease accepts only tokens that another store has.

**Rejected.** Refusing tokens after every restart until the node has a lease. Of three nodes, the gateway and the restarted node are a majority, so they have one.
Refusing tokens until an emptied store has caught up paused streams for 4 s, which two tests of the writer showed.

**Cost.** With a failed store and an absent node, or two failed stores and a `--lend-only` node, a cancellation and the read of its record get 503, as with two absent nodes. Generation still stops.
An emptied store takes no new tokens without a majority.

**Tests.** `CancellationTest.KeepsDeliveredTokensAfterARestartWithAnUnsavedMarker`, `EmptiedStoreCommitsNoTokenAfterTheFinalLength` and `SucceedsWithTwoFullDisksIfEveryNodeReplies`, and two planted bugs of `specs/cancellation.pml`.
The model omits the exception for replies from every node.

# A node that missed a model change answered with the old model

**Found by** the reviewer of the manual, who saw that `set-model` exits with 0 while a node is off. That node then answered with the old model until its copy
was complete, and for ever if the copy failed, although no node may answer without a confirmed change.

**Cause.** The registry had the requested and the accepted change, but not its end. A node could not tell a change that it had missed from one in progress, during which
it should keep answering.

**Fix.** A node that has seen only the accepted model on every reachable node for 3 s writes `cluster/confirmed_model`. The core evaluates that entry together with the catalog's
changes, so a returning node refuses from its first request on. `set-model` waits for the entry if a node is unreachable.

**Rejected.** Refusing once a majority has changed would fail clients of the later nodes for minutes in every ordinary change. Inferring a missed change from a lost lease
misses a node with one broken link.

**Cost.** A node whose change failed starts no answers if the change is confirmed while it restarts, until the command is repeated. Its records stay readable.

**Test.** `test_node_that_missed_a_change_gives_no_answer_of_the_old_model`.

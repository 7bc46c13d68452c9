# The library's locks delayed or refused changes

**Found by** the load tester, as three regressions of [the locks](../versions-of-library-objects.md).

| How it showed | Cause | Fix |
|---|---|---|
| With one broken link, 4 of 8 updates got 503 | Each change of a lock waited 4 s for the other node's lease, under the node's mutex for proposals | Such a change ends at the majority. Only later changes read a lock, and they merge with a majority first |
| After a crash, the repeat of an edit waited 15 s | A lock had no holder | It names its node, and is taken over once no storage node reaches that |
| Edits through wired nodes gave a Wi-Fi node's changes 503 | The proposer with the longest round trip lost every slot | After five lost slots its requests say so, and the voters start no new change for up to 500 ms |

The first version asked only whether the waiting node reached the holder. The tester of the fix edited one file through both ends of a broken link, and each took the other's lock.

A takeover is safe at any time: the earlier holder has the lower revision, and reports that its change is unconfirmed.

A node that restarted before any other had noticed its crash kept its locks for 15 s. A lock now also names its process, and a node releases those of its earlier ones in its first ten seconds with a lease.

**Limit.** Nodes of 0.3.0 do not yield.

**Tests.** `test_edits_beside_a_broken_link_succeed_and_a_cut_off_one_is_called_unconfirmed` and `test_edit_takes_over_the_lock_of_a_crashed_node`. The third is `SlowProposerGetsASlotWhileAnotherProposesContinuously`.

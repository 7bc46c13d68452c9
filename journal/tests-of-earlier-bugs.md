# Tests of the earlier bugs whose scripts no longer run

The testers' scripts for these bugs of 0.2.0 and 0.2.4 used `restore`, `recover` or the earlier `--lend-only`, which 0.3.0 replaced. Each outcome has a test of the project.

| Bug | Test |
|---|---|
| A stopping or drained node erased its copies, so backups that were taken in turn lacked records | `DrainedNodeReleasesSurplusCopiesOnlyAfterTheDrain`, `test_directories_that_are_copied_in_turn_have_every_record` |
| A drained node stored no new records, and stopped repairs | `DrainedNodesStoreNewRecordsAndRepair` |
| A recovery expelled a survivor that had joined while another was off | `test_survivor_that_joined_while_another_was_off_contributes_everything` |
| An early backup voted with its old member list | `CopiesOfAnEarlierMembershipNeitherServeNorMergeBesideASurvivor` |
| Restoring the node that had changed the model undid that change | `test_restored_source_copies_the_model_from_its_peers` |
| A backup that was put back accepted a revoked key | `OutdatedCopyIsSetAsideBesideAMajorityOrAllOtherNodes`. The cases that no node can detect are expected failures |
| Span files of a request without a record outlasted a purge | `test_purge_erases_a_prefill_on_a_node_that_was_away`, `PurgeErasesTheSpansAndFilesOfARequestWithoutARecord` |
| A stall while a conversation opened hid its last turn | `test_conversation_opens_with_a_last_turn_whose_holders_stall` |
| A conversation that was deleted with machines off returned | `test_deletion_covers_turns_on_absent_nodes` |
| `extract` wrote "null", and gave an invented value a page | `StatementOfAbsenceIsNull`, `GivesAPageOnlyWhereTheValueIs` |
| Idle lenders filled a channel with probes | `NodesThatAlwaysNeedAMeasurementUseUnderOnePercent` |
| Client isolation caused refusals, and a lender without an open port never joined | `NoRouteJoinsIsolatedNodes`, `test_worker_answers_exactly_without_a_port_or_a_file` |
| A sleeping laptop delayed each deletion by 4 s | `test_deletion_does_not_wait_for_a_suspended_worker` |

Only the stall had no test. The new one was not run on 0.2.0, whose page and commands differ too much.

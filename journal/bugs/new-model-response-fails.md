# A response of the new model failed during a model change

**Found by** the tester of the stored `failed` status. While the only changed node restarted, one read on an unchanged node ended its response for good.

**Cause.** A response failed if no reachable node had its model, which is also true of the model that the cluster is changing to.

**Fix.** Only a node that runs the confirmed model, with no change pending, stores a failure. **Cost.** A response of the old model stays `in_progress` until the change is confirmed.

**Test.** `test_response_of_the_new_model_does_not_fail_on_a_node_that_keeps_the_old_one`.

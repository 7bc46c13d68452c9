# A node that missed new sampling defaults answered with the old ones

**Found by** the tester of [the confirmation of model changes](returning-node-serves-old-model.md), with a `set-model` to the same weights and another `generation_config.json` while one node was off.

**Cause.** Nodes compared model hashes, which omit the sampling defaults.

**Fix.** Heartbeats and the confirmed change also carry a hash of the sampling defaults.

**Rejected.** Comparing only change IDs would stop a node that missed a repeated `set-model` of the model that it runs. Adding the defaults to the model hash would invalidate records and calibration tables.

**Cost.** Ten bytes in each heartbeat.

**Test.** `test_node_that_missed_new_sampling_defaults_gives_no_answer`.

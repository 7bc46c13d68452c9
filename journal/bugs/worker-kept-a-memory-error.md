# A worker with a memory error failed every task

After one flipped bit in a worker's weights, its executor refused all work, as it should. But only a storage node's shell polled the executor's memory
status. The worker stayed `up`, the planner kept selecting it, and six of six requests that needed it got 503 after eight plans each. No wrong token was sent.

The worker now uses the same `WeightMonitor`: it drains and loads the model again. `test_weight_flipped_in_memory_reloads_a_worker` covers it.

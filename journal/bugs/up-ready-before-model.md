# `up` printed "Ready" and then restarted its nodes

**Found by** a tester of the model change, as a lead.

**How it shows.** After `set-model`, `up` with a third `--model` loaded that model and printed "Ready". Each node then restarted for the cluster's model, and requests got 503 or lost their connection. Nothing said that the option had no effect.

**Cause.** A node takes an edited `--model` for the administrator's choice, and learns of the cluster's only from the catalog.

**Fix.** After `set-model`, `up` passes each node the `--model` that it had, and says which model takes precedence. Rejected: running `set-model` from `up`, which would undo a change whenever a script repeats an old option.

The first version could name the outdated model of a removed node, which the tester of this fix found.

**Cost.** None.

**Tests.** `test_up_keeps_the_clusters_model_despite_another_option` and `test_up_does_not_name_the_model_of_a_removed_node`.

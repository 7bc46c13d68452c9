# A withdrawn model change left the nodes on different models

**Found by** the code reviewer. A second change failed on a node that had not yet followed the first. Some nodes stayed on the first change's model, and the rest on the
initial one.

**Cause.** The withdrawal named the failing node's own model, and no node followed the initial model's empty change ID.

**Fix.** A withdrawal names the [accepted change](restore-undid-model-change.md), and the node's own model only if there is none. Nodes follow an empty change ID
like any other. Doing only the latter would also have ended on one model, but by undoing a change that had been confirmed.

**Test.** `test_withdrawal_returns_every_node_to_the_latest_accepted_model` in `tests/models/test_model_files.py`.

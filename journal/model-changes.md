# Changing the model

`set-model` proved a model by loading it beside the old one. Two 8B models need 17 GB, so the kernel killed
the node, and the registry's entry made it try again at every start. It never rendered a prompt. All
other nodes then restarted at once, and none answered for 10 s.

| Option | Result |
|---|---|
| Try the model in a child process | Survives a crash, but still needs the memory of both |
| Check only the files | Misses NaN weights, and whatever the memory estimate misses |
| **Check the files, then restart into a trial** | Chosen. One model is in memory at a time |

The state file marks the trial as started before the load, and the node commits it after the sample
answer, the warm-up and the engine's reserve. A start that finds the mark returns to the old model. A
power loss at that moment also counts as a failure, which costs one repeated command.

The withdrawal used to be one call whose result was ignored. After a restart the node has no lease yet,
so it would be lost. It is now repeated while the registry still holds the failed change.

Only the source withdraws. If any node could, one small laptop would reverse the change for an office that
had already switched. Each node announces its memory limit instead, so the source refuses beforehand.

## Order

A lock in the registry needs an expiry and a majority for each turn. Nodes go in the order of their IDs
instead, and each waits until its predecessors offer the new model and can commit, or have failed, or have
been silent for three minutes.

## Shared memory

My first check compared each node with its own limit, so three nodes of `seqsplit up` passed with a model
that fits their host once. A limit now carries the identity of its host or control group, and is divided
among the nodes that share it. The group's path cannot be that identity: every container sees its own as `/`.

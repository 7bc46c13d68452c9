# Nodes that named their own model had different sampling defaults

**Cause.** Each gateway fills in the defaults from its own `generation_config.json`. [Copies](unchecked-sampling-defaults.md) and [model changes](missed-sampling-defaults.md) were checked,
but a model that `--model` names was compared only by the model hash, which omits them.

**Fix.** Heartbeats already have a hash of the defaults. A node whose hash is not the most common among the reachable nodes starts no answer, and says why in its status. A tie goes to the lowest node ID.
It still computes and stores, because a header holds its own settings.

| Rejected | Because |
|---|---|
| A comparison at the start | It misses nodes that already differ at an upgrade, unless every start waits for a peer, which a lone survivor cannot |
| One set of defaults in the catalog | An edit of the file on every machine would silently have no effect |

**Test.** `test_node_with_other_local_sampling_defaults_starts_no_answer`.

**A failure changed the winner.** At first only reachable nodes counted. When one of two agreeing nodes was killed, a third with other defaults and a lower ID won the tie, and the healthy node answered 503.
Unreachable nodes now break a tie by their last reports. They do not count otherwise, because absent nodes with replaced defaults would then outvote the running ones.

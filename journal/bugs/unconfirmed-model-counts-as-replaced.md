# Nodes on an unconfirmed model refused requests during the next change

**Found by** the tester of [the fix that caused it](returning-node-serves-old-model.md). One of five nodes had no room for a model. During the next `set-model`, three others gave 503 until their turn.

**Cause.** A node counted as replaced unless it ran the confirmed or the latest change. A change between those two, which one failed node leaves unconfirmed, is neither.

**Fix.** The accepted change lists the changes since the confirmed one, and a node that runs any of them answers. **Cost.** One ID in the registry for each unconfirmed change.

**Test.** `test_node_on_an_unconfirmed_model_answers_during_the_next_change`.

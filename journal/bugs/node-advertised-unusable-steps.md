# A node advertised selection steps that it could not use

**Found by** the review of [the conditions of a score](../selection-score-conditions.md).

**Cause.** `selects_passages` and `selection_token_limit` counted every step above the floor, also one that was scored with a draft model or an encoder that the node lacks.
The decision to expand a request likewise ignored the draft model's hash, so a node with another draft model did not use the step that needs none.

**Fix.** Both use `ListUsableSteps`. The values now change when the draft model is loaded or unloaded.

**Tests.** `test_selects_passages_matches_the_node`. `test_shipped_steps_name_the_hash_of_their_draft_model` downloads the real draft model, whose hash was right.
The German request's test again ranks the whole contract, as in 0.3.0, and has a node without a draft model as its control.

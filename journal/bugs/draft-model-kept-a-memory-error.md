# A memory error stopped the draft model silently

After one flipped bit in the draft model's weights, the speculator dropped its runtime and reported nothing. Tokens stayed exact, but the node drafted no more
until its next start, while `/v1/cluster` showed the model as `loaded`. The request expander shares those weights, and its failure was permanent too.

| Option | Result |
|---|---|
| Drain and restart the node, as for the main model | It moves every session for a model that the node can serve without |
| Unload only the draft model, and load it again (chosen) | The loader already does this when sessions need its memory |

The speculator and the expander both report the error. The node logs it, and shows the state `failed` until the model is loaded again, 10 s later.
`test_weight_flipped_in_memory_reloads_the_draft_model` covers the speculator's path.

# A system message with the time made each retry cost a prefill

A request with many tools that is refused for its deadline has its system message and tools cached "for a retry". With the time in the system message no retry matches, so each was refused with that advice, and cost 14 CPU seconds with the 350M model.

## Fix

The miss is inherent, because the template prints the system message first. Moving the tools before it would change the prompt that the model was trained on.
A node now remembers for an hour the tools, and the tools with their system message, of each such refusal. Known tools with a new system message get a refusal that names the cause, and no prefill.

Comparing only with the previous refusal was rejected: two people with different system prompts behind one key would alternate, and neither would be cached.

## Cost

After a real change of the system prompt, the first refusal caches nothing, and the second does. The memory is each node's own, so each can waste one prefill an hour.

## Test

`test_refusal_names_a_changing_system_message_and_starts_no_prefill`.

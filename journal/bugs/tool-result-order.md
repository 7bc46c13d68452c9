# Tool results were matched to calls by position

The clients' tester ran two calls of the 350M model at once, and appended the second result first, with the right IDs. The answer gave each
unit the other's rent.

## Cause and fix

OpenAI's format binds a result to its call by ID, but most chat templates print no ID. The results after a message with several calls are now
sorted into the calls' order before the template runs. A missing result before a present one would shift the rest, so it gets a 400, as at OpenAI.
Results that name none of the calls keep their order, because clients that invent IDs worked before.

The tester of this fix found that results kept the client's order if their calls were in consecutive assistant messages, as when
a Responses `input` has a text between two calls. Such messages' calls now count together.

The prompt then differs from that of `transformers`, which keeps the client's order.

## Test

`TemplateMessagesTest.PrintsResultsInTheOrderOfTheirCalls`.

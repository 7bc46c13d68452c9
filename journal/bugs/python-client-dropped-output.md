# The Python client dropped choices and tool calls

**Found by** the clients' tester. With `n=2` it returned the first choice and no error. A tool call, like a model's thinking, appeared in no field.

**Cause.** It read only `content`. The second choice's token 0 looked like a fault, and the resume of the first choice then ended the stream.

**Fix.** `Stream.tool_calls` and `TokenEvent.reasoning_text` have the rest of a delta. Each choice has its own state and a `choice_index` in its tokens. A resume follows one response, so after a failure a request for several
is repeated with its idempotency key. Releases 0.2.1 and 0.2.2 refused `n` above 1 instead, although the client promises every parameter.

**Cost.** That failover reads the returned tokens again.

**Tests.** `test_stream_returns_reasoning_and_tool_calls`, and `tests/clients/test_python_client_choices.py`.

## The warning header

The client tester found that the client never read `Seqsplit-Warning`, so a program could not learn that a file's chart was unread. `Stream.warning` now has it.
Test: `test_stream_has_the_warning_of_its_request`.

# The Python client dropped choices and tool calls

**Found by** the clients' tester. With `n=2` it returned the first choice and no error. A tool call, like a model's thinking, appeared in no field.

**Cause.** It read only `content`. The second choice's token 0 looked like a fault, and the resume of the first choice then ended the stream.

**Fix.** `Stream.tool_calls` and `TokenEvent.reasoning_text` have the rest of a delta. `n` above 1 is refused, because a resume follows one response.

**Tests.** The last two in `tests/test_python_client.py`.

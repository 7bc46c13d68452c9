# Behind nginx, a crash ended a stream without an error

The clients' tester killed a node behind nginx with its default settings. Streams of the `openai` package and LangChain ended normally, after 25 of 1,500 tokens.

## Cause and fix

nginx speaks HTTP/1.0 to its upstream by default, where a body ends with its connection. The kernel closes a dead process's socket in
the same way, and those clients do not require `[DONE]`. Such a socket now has `SO_LINGER` 0 until its stream is complete, so a crash resets it, and nginx
then breaks the client's connection. A machine that loses power sends nothing, and nginx reports its own timeout.

## Test

`test_crash_of_the_node_is_an_error_and_not_the_end_of_the_stream` in `tests/clients/test_reverse_proxy.py`.

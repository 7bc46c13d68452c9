# A paused node ran changes whose clients had gone

**Found by** the access and library testers. A client timed out, repeated its change on another node and then reverted it. The resumed node applied the first request: a removed member returned, and a short retention period erased records.

**Cause.** The router started the handler before it looked for the disconnect, and no change looked again.

**Fix.** The router drops a request other than `GET` whose connection is closed, and the core checks again where its first change commits. [The design and its cost](../request-access.md).

**Tests.** `test_no_route_starts_a_change_whose_client_has_gone` in `tests/library/test_lost_access.py`.

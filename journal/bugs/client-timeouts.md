# The clients waited without limit, and gave up in a queue

**Found by** the clients' tester. With two of three nodes dead, the Python client and `ask` blocked for as long as their node sent comments. `extract`, in contrast, failed files
when a node restarted while they had been queued for over a minute.

**Cause.** The timeout was tested only after a failure, and it counted the wait for the first token.

**Fix.** After the first token, each keep-alive comment tests it. Before that, the request's deadline is the limit, and a connection that breaks while the request waits starts the timeout anew.
A refusal does not, or a cluster that refuses after 10 s would be retried for ever. Applying the 60 s of `ask` to every pause was the first idea, but a healthy rebuild has taken 61 s,
so `ask` waits ten times as long unless its node says that it is cut off.

The page counted a wait in a queue too, and now follows the same rule. It has no timeout for a paused answer, which the person can stop.

**Tests.** Those on timeouts and queues in `tests/clients/test_failover_clients.py`.

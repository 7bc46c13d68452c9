# Tests that pass on other hosts

Four tests that passed on the development host failed on another host with 32 cores. The suite was
then run on 2 cores, with AVX2 kernels, and with four workers at idle priority beside a load average
of 70 to 130 on 32 CPUs.

## What failed, and why

| Symptom | Cause | Change |
|---|---|---|
| No standby became ready in 30 s | Readiness needed a status with every listed span complete. The owner sends an update for each new span of 64 tokens, and otherwise every 200 ms. Above 320 tokens a second, each status therefore lacks the newest span | A standby is ready after two copy rounds |
| A node on a 20 Mbit/s link got the last slice | The test was wrong; see below | The test is replaced |
| A read got 503 in the first seconds of a healthy cluster | The reading node had not yet heard that its peers' stores were restored | The lookup repeats while every member answers |
| The move to a killed head server ended with "no predicted gain" | Inferred from the log: the gateway noticed the loss 20 ms before the owner, and changed the standby | A move outlasts a change of standby |
| An answer of 400 tokens exceeded the HTTP timeout of 60 s | The timeout covered the whole answer | The test streams |
| The page never showed a prefill behind six long requests | Inferred: on a slow host the queue exceeds the prefill's deadline of 10 minutes, so it is refused | The test adds requests until 60 s are queued |

The first guess was that the other host was slower. The standby failure needs a faster decode: at
about 300 tokens a second the standby was ready within 1.1 s, and at about 600 it took 5.8 s, until
a pause in the decode.

## The slow link

With the four other nodes and a busy loop on one CPU, they reported 28 to 191 GOP/s, and the node
on the slow link 443 to 492. In five of five plans it took the last 9,000 or so of 10,500 tokens,
and the first token came after 0.9 to 1.4 s. Its link carried only the rows before its slice. That
is the best plan, so "never the last slice" holds only for known compute rates.

The planner's tests now check that claim with fixed rates, and that the first token is never later
than without the node. The cluster test checks what holds at any load: the node's transfers fit
within the computation that they overlap.

## Ports

`seqsplit up` used to check that a random port was free and then release it. A second cluster could
take the port of a node that was starting or stopped. No such failure was seen. The supervisor now
keeps each port bound without listening, and the tests do the same.

## One unexplained exit

A node once exited without a log line at about the time of a SIGSTOP. 3,000 cycles of SIGSTOP and
SIGCONT during a stream did not repeat it. The host reuses PIDs after 32,768, so a signal to a stale
PID is possible, but unproven. Now `up` logs each node's exit status or signal, a node logs a
stop on a signal, tests forget the PID of a stopped node, and pytest ends a test after 900 s.

The search found one bug: `up` stopped on SIGHUP under `nohup`, because a blocked signal is
delivered even when it is ignored.

## A test that needs a compressed plan

`test_floor_of_one_reuses_no_compressed_context` got a lossless first plan in 9 of 20 set-ups on a loaded host, with 0.2.0 too.
The planner takes a lossless plan that costs at most 5% more, which depended on the measured rates. The test now has a model
whose attention dominates and a longer prompt. With the same assertions, it passed 20 of 20 runs on that host.

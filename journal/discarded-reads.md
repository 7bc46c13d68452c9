# When a prefill stops without its client

## Problem

A started prefill with a long deadline was always completed, so that a retry would find its spans. In a trial with the 8B model on two nodes, a discarded 32-page PDF kept them busy for over four minutes, and so did the step of a
deleted review. Answers fell from 15 to 3 tokens/s meanwhile. A prefill computes layer by layer, so a stopped one leaves nothing to reuse: the choice is all or nothing.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Always stop | An unstreamed request behind a proxy with a timeout of 60 s would never finish a read of 90 s |
| A route that cancels a pending request | Open WebUI and the SDKs only close the connection, and so does a browser's tab |
| Complete it if it has an `Idempotency-Key` | The page sends one with every question |
| A grace period for a retry | A retry at another node waits at the scheduler, so the first gateway would need a new message to learn of it |
| Stop it if the request is a stream or a review's step (chosen) | Keep-alive comments prevent a stream's timeouts, so its client has left on purpose |

A deletion needs no closed connection. A step's monitor of revocations now also watches the blobs of its file and row, and that of `/v1/prefill` those of its files. A run reads its review's deletion entries from the local registry every 250 ms.
An ordinary question still outlasts the deletion of its file.

## Costs

- A client that fails over after 1 s of lost packets starts its read again. The page therefore tolerates a silence of a tenth of the stream's age, up to 10 s, until an answer starts. `ask` and the Python client keep 1 s.
- The page used to close a prefill that it still needed. It now keeps a started one while the conversation is open, and a second file's prefill waits for the first's.
- A review that is closed and opened again repeats the reads of its open steps.

## Result

Seconds from the action until the compute threads of both nodes slept, sampled every 20 ms. Two nodes of one thread read 8,000 tokens with a random model of 64 layers, on a busy host.

| Action | Before (one run) | After (three runs) |
|---|---|---|
| The stream of `/v1/prefill` is closed | 7.3 | Under 0.02 |
| That of a question with a long deadline | 6.8 | Under 0.02 |
| That of a review | 7.8 | Under 0.02 |
| A running review is deleted | 10.1 | 0.10 to 0.16 |

The 8B model was not run. `tests/api/test_discarded_reads.py` and `tests/web/test_web_page_discarded_reads.py` test these cases.

## The dashboard

A review's steps are flex requests with a deadline of 24 hours, so one that waited 834 s counted as on time: the dashboard said 76% while 5 of a lawyer's 11 questions were late.
Counting steps as late would be as wrong, because a table of 1,000 cells would outweigh a day's questions. Steps and flex requests now count only with their prompt tokens. How long a person waited for a whole review is not shown.

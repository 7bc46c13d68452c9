# A long fault run left records unchecked, and its check took quadratic time

**Found by** runs of 30 minutes. One reported 7,701 of 24,000 records as `harness`. Another had no verdict 9 minutes after its end, and printed a gap of "nan".

| Symptom | Cause | Fix |
|---|---|---|
| No read before the expiry | One thread read the records of nine streams, with which it shares the GIL, so its backlog grew until records expired. It also stopped with the clients, and could take a call for old at its first token | As many readers as streams, and four more. They run until the final audit has ended, and read only calls that have ended |
| The slow check | `check_cache_isolation` compared each request with all others of its prompt, and `check_lists` each first page with every request. Reading interned 23 million distinct hashes, under the cyclic garbage collector | The two earliest requests of each cache scope, an index by response ID, and neither of the last two. The rules are unchanged |
| "nan" | A fault without an open session had that as its gap, which also made the medians and the maximum of its kind arbitrary | Such a fault has no gap |

Runs of 240 s with a retention period of 86 s, on a host with a load of over 100: 1,130 of 1,641 records were unchecked before. With only the pool of readers, 37 of 1,782 were, all because it stopped with the clients.

**Failed runs.** Both of those runs had `availability` findings: changes of matters got 503 for concurrent changes while the host was stalled. The second had a `durability` finding: a session's record gave 404 83 s after the client's timestamp of its last token.
That client took 6 s for 3,613 tokens, and the checker allows 2 s between a token's commit and its timestamp. A client that read slowly on purpose, for 11 s, got the 404 after 52 s of a period of 60 s. That limit is unchanged, so a run needs CPUs of its own.
A later run of 32 minutes with 6 million tokens had no `harness` finding. Its two `leak` findings came from a fault that was injected during the first idle samples: faults may start only after the run says so.

**Tests.** `test_reads_before_expiry_overlap_and_outlast_the_clients`, `test_check_takes_linear_time_in_requests_and_first_pages`, `test_fault_without_an_open_stream_has_no_gap`.

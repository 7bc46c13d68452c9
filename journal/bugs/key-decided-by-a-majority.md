# One Idempotency-Key still got two responses, or waited for slow links

**Found by** the history tester, and the tester of [the claims](key-with-two-schedulers.md).

| Case | Result |
|---|---|
| A gateway is cut off between its record's creation and commit | 4 of 36 repeated keys got two responses |
| All copies of the response are on absent machines | The majority started a second one |
| Two of six links have a round trip of 1 s | 503 `busy` at a 4 s deadline, after up to four lookups in series |

**Cause.** No majority stored a key's response. Only its three replicas knew it, and a claim was soft state that had to be polled and ended at the record's creation.

**Fix.** Paxos decides each key's record before its first token is delivered; see [the protocol](../../docs/internals/replication.md#idempotency-keys). The claims are gone.
A vote is a field of the record's summary, so deletion, purges and expiry need no rules of their own, and the schema is unchanged.

Rejected designs:

- Promises in memory only. After a restart, a store can promise a lower ballot whose record is then chosen, while another store accepts the earlier, greater one.
- One phase, in which the first record on a majority wins. With two nodes absent, a later gateway cannot tell which of two records had that majority, and has to wait.
- Storing the whole header on a majority, so that it can generate the response again. That multiplies each prompt's disk use, and 503 keeps the promise too.

**Cost.** One more round trip and synced write on the fastest majority before a first token, and three small writes on every storage node, which also keeps the summary. A majority's disks must
accept writes, where two did. A gateway that was paused during a retry can complete its own prefill before it learns of that. Votes on an emptied disk return only from the record's holders.

**Tests.** `KeyDecisionTest`, `specs/idempotency.pml`, the simulator's `idempotency` checker, `test_key_gets_no_second_response_while_all_its_copies_are_absent` in `tests/records/test_record_store.py`, and
`test_gateway_cut_off_before_its_first_commit_delivers_the_same_response` and `test_request_with_a_key_meets_its_deadline_with_two_slow_links` in `tests/records/test_majority_network.py`.

# One key got two responses while a link was broken

**Found by** the tester of the store's fixes, in a history with faults. With one link to the scheduler down, 9 of 20 pairs of concurrent requests with one
`Idempotency-Key` got two responses. Every node had a majority. The tester of the replicas got two when the first gateway paused for 3 s in its prefill.

**Cause.** Until a request had a record, only a scheduler knew its key. A gateway that cannot reach the scheduler uses another one.
A paused gateway relied on a lookup from before its pause.

**Fix.** Every node already hears the lease of an admitted request, with its key. After sending that lease, the gateway looks the key up again, and each
storage node names the live gateways that claim it. A request gets its record only after a lookup that names no other. Two lookups have a sender in
common, so at least one sees the other claim. The gateway with the higher ID then withdraws its claim, and joins the other response once that has a record.

The first version looked the key up only once more, and still failed after a pause. A claim now lasts 400 ms from the start of its lookup, which is less than the silence
that ends it, and is renewed every 200 ms. Where lookups take longer than that, the duration doubles, so a pause can go unnoticed there.

Claiming the key in the first lookup was rejected: the storage nodes and the scheduler could choose different requests, which would wait for each other.

**Cost.** Five lookups a second for each request with a key, during its prefill. Claims are soft state: a gateway that a majority cannot hear loses its claim, so that a
retry is served. No Spin model covers keys.

**Later.** [A decision by a majority](key-decided-by-a-majority.md) has replaced the claims.

**Tests.** `test_retry_during_a_pause_of_the_first_gateway_gets_the_same_response` in `tests/records/test_idempotency.py`, and
`test_concurrent_requests_with_one_key_get_one_response_from_two_schedulers` in `tests/records/test_majority_network.py`.

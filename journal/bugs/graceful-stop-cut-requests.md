# A graceful stop failed later choices and cut long replies

**Found by** the fixer of the cluster, from a lead. After SIGTERM during its prefill, a request with `n` above 1 or several prompts got "this node is draining", although the manual gives it 30 s.
An unstreamed reply that exceeded the sockets' buffers was cut if its client read slowly.

**Cause.** Later choices start after the first one's prefill, and the gateway took them for new requests. A request stopped delaying the exit when its handler returned, before its reply was written.

**Fix.** A draining gateway accepts the later choices of a request that has started. A request delays the exit until its reply is written.

Only a `POST` did so at first. A read that found a corrupt row restarted its node and lost its reply, in 12 of 24 runs of `test_store_is_set_aside_when_a_read_finds_a_corrupt_row` under load.
Now every request that names a record delays the exit, and 24 of 24 runs pass.

**Cost.** A client that does not read its reply delays a stop by up to the 30 s.

**Tests.** `tests/operations/test_graceful_stop.py`.

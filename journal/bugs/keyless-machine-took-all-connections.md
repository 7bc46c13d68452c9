# One machine without a key could take every connection

**Found by** a reader of the security page, which stated it as a limit. 2,048 idle connections made every other client get 503.

**Cause.** The limit counted all connections alike, and the oldest kept their places.

**Fix.** A full node closes the oldest connection that has shown no key, of the address with the most of those, in favour of an address with fewer. A fixed limit for each address
was rejected, because an office behind a proxy has one address. A machine that uses a new address for each connection is not stopped. The first version no longer counted connections that were being
refused, so `RefusesConnectionsPastTheLimit` failed in 14 of 200 runs.

**Test.** `tests/api/test_connection_limit.py`. Its first version made other tests fail now and then: its 2,048 ports on 127.0.0.2 stayed in use for a minute, and a port that was
reserved only on 127.0.0.1 could be one of them when a node listened on every address. Ports are now reserved on every address.

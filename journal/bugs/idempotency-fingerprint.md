# An Idempotency-Key returned the answer to another request

Three testers (API, engine, history) repeated a key with another `seed`, `accuracy_floor`, `n`, `store` or `metadata`, and got the
first answer with status 200. With a template that prints the date, another schema did too.

## Cause

The gateway compared what the two requests had become: sampling settings and prompt tokens. Every parameter outside those was
ignored, and the exception for a date that changes at midnight used a hash that left out two parts of the prompt.

## Fix

A request with a key stores a SHA-256 of its path and parameters, taken before files are converted or defaults applied. It names
the three parameters that it leaves out, which only control delivery, so a new parameter is covered by default.

Hashing the raw body was rejected: `ask` adds `deadline_ms` to a retry, and some clients serialise maps in a random order. Hashing
with sorted keys alone is wrong too, because the order of a schema's properties changes the prompt and the grammar.

A record of an earlier release has no fingerprint. It is compared by everything that it stores, now also the seed, the floor, `store`
and `metadata`. It does not store `n` or `repeat_passages`.

## Cost

A retry that spells out a default which the first request omitted gets 422. So does a retry of an earlier release's request whose
prompt now has another date. A body with a key is parsed twice.

## Tests

`tests/records/test_idempotency.py`, and `test_idempotency_key_of_a_stored_response_refuses_other_parameters` in `tests/backups/test_upgrade.py`.

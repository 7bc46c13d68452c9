# A retry's choices had two unrelated seeds

Under faults, the history tester saw three requests with `n=3` whose seeds were not consecutive.

## Cause and fix

A request without a seed drew one in each attempt, and the choices that had no record yet took the retry's. With an `Idempotency-Key`, the
seed is now a hash of the key, the person and the request's fingerprint. Taking it from the first choice's record would have failed
when that record is the missing one.

## Test

`test_choices_of_different_attempts_have_consecutive_seeds` in `tests/records/test_idempotency.py`.

# A background response outlived its key's revocation

The history tester revoked a key while its background response ran. The response generated to its end, and nobody could cancel it.

## Cause and fix

Only a request with a connection checked its key. The registry already has an entry for each person's current key, which a revocation empties. While it is
empty, a gateway drops the person's background responses and no replica continues them. They are not cancelled, so they continue 3 to 6 s after a rotation
gives the person a key again. A rotation alone stops nothing, because the person can still read the response.

Release 0.2.0 did not write that entry, but its background responses continue only when they are read.

## Test

`test_response_stops_from_a_revocation_until_a_rotation`.

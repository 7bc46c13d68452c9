# An abandoned rotation revoked a later key

**Found by** the page's developer. A stalled node can apply a rotation after its client has given up and repeated it, which revoked the key that the repetition showed.

**Cause.** A rotation replaced whichever key the person had.

**Fix.** The page and `keys rotate` send `expected_rotation_count`, which is compared when the change is applied. Dropping requests of closed connections was rejected:
the client can leave just after that check. Other programs have to send the field themselves.

**Cost.** `keys rotate` makes two more requests. A rotation from an outdated list gets 409.

**Tests.** `test_*_abandoned_rotation_*` in `tests/api/test_key_rotation.py`.

# An abandoned rotation undid a revocation

**Found by** the tester of the key fixes, in the code.

**How it showed.** A rotation that a stalled node applied after a revocation gave the person a valid key again.

**Cause.** A revocation left `rotation_count` unchanged, so the rotation's `expected_rotation_count` still matched. A revoked key may be rotated, so nothing else refused it.

**Fix.** A revocation raises the count. A request without the field gets the count at its arrival, and fails if the person has been revoked since.

**What remains.** A request without the field that reaches a node only after the revocation equals a deliberate rotation of the revoked key. The page and `keys rotate` always send the field.

**Cost.** A rotation reads the registry once more. A program that rotates a revoked key with a count from before the revocation gets 409.

**Tests.** `test_abandoned_rotation_does_not_undo_a_revocation` and `people_test.cc`.

# A clock that was ahead postpones a matter's expiry

**Found by** the operator's tester. After one upload through a node whose clock was 400 days ahead, the matter did not expire. It is still open.

**Cause.** Both the wall clock and the cluster time must show that the period has passed, and the first age is negative. The review of a killed `ask` has the same comparison.

**Failed attempt.** Taking that age's absolute value, as for records. Its tester showed a loss: the cluster time jumps when a node returns that has run alone, and a node whose clock was behind then erased a new matter. That node reads the same two ages as one with a right clock does in this bug, so the change was undone.

**Tests.** The expected failure `test_matter_expires_after_a_clock_is_corrected`, and `ClockThatIsBehindExpiresNoMatterAfterAJumpOfTheClusterTime` for the loss.

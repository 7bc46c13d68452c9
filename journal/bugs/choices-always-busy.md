# Choices that did not fit together were refused on every retry

**Found by** the clients' tester. With `n=16`, an idle cluster with 300 MB a node gave 503 each time.

**Cause.** Each choice is admitted alone, against its siblings' reservations, and one refusal failed the request.

**Fix.** A later choice that is refused as busy is repeated when its turn comes, for 3 s. One immediate retry passed the tester's script but not the test, whose earlier choice had not released its memory yet.

**Cost.** Such choices run one after another. A request that still fails leaves its earlier choices stored.

**Test.** `test_choices_that_do_not_fit_together_run_in_turn`.

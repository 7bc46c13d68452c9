# `POST /v1/reviews` and `/v1/checklists` ignore an Idempotency-Key (open)

**Found by** the tester of histories. A repeat makes a second table or checklist. The manual offers `PUT` with an ID for safe repeats.

**Cause.** The new ID is random.

**Attempt.** None was built, for lack of time. It needs a search by the key under a lock, as for a batch. Refusing the header would break programs that send it with every request.

**Cost.** None.

**Test.** `test_repeated_post_of_a_checklist_with_a_key_makes_one`, an expected failure.

# A repeated request got 404 once its previous response was gone

**Found by** the tester of records.

**Cause.** The route read `previous_response_id` to build the prompt, and the key was looked up only during the prefill.

**Fix.** After that 404, a request with a key reads the key's response. If that has the same previous ID, its messages stand in for the missing ones, and the usual comparison gives 200 or 422.

**Cost.** One lookup before such a 404.

**Test.** `test_retry_finds_its_response_after_the_previous_one_is_deleted`.

# The repeat of a `file_search` request got 404 without its matter

**Found by** a tester, as a lead. After the deletion of the matter or of the membership, a repeat with the same `Idempotency-Key` got 404, although its private response was stored. The manual promises the earlier response.

**Cause.** The search precedes the lookup of the key.

**Fix.** After a 404 of the search, the node delivers the key's response if it has the request's fingerprint, as it does for a deleted file. The person could already read that record.

**Failed run.** The test's first version compared whole replies, but only the first has `predicted_first_token_ms`. It compares the ID and the output, as the test for a file does.

**Cost.** A keyed request whose search gets 404 looks up its key before the reply.

**Test.** `test_keyed_repeat_of_a_search_gets_its_response_without_its_matter`.

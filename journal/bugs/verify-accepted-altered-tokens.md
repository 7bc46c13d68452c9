# `verify` accepted a token with another plan ID or a log probability of 0

**Found by** the workers tester, who edited a record's JSON.

**Cause.** `verify` compared parsed tokens. Those have no plan ID, and 0 stood for an absent log probability, as in a stream.

**Fix.** It also formats the reference's tokens as JSON, and compares every field that the given token has. The first version used `std::ranges::equal`, which throws on the iterators of a JSON object; only a record with alternatives showed that.

**Test.** `test_verify_reports_each_changed_field_of_a_token`.

# Waiting flex files exceeded the memory bound

**Found by** the tester of the flex quotas, before their release. Two people sent 64 flex requests with scans of 3 MB, and the node reached 843 MB against a bound of 579.

**Cause.** The quota counted a waiting request's body, but the request also held the parsed JSON and the decoded file. And the quota alone was the whole 256 MB that the bound allows beside the budget.

**Fix.** A flex request frees its JSON, waits for one of the two flex conversions, and then parses again. The quota is 128 MiB, and 64 MiB for one person. The same load reaches 404 MB. The quotas were [lowered again](request-bodies-exceeded-memory.md).

**Cost.** A second parse, and 429 `flex_queue_full` at half as many waiting bytes.

**Test.** `test_waiting_flex_request_holds_its_file_once`.

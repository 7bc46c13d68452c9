# An interrupted `ask` left its document stored without an expiry

**Found by** the reviews tester, with SIGINT during an answer by sections.

**Cause.** `ask` stores a long document in a review, and deleted that only after a success.

**Fix.** One object deletes the review at any end of the command, also at SIGINT, SIGTERM and SIGHUP. If that fails, the message names the review.

**What remains.** After SIGKILL or a power loss the review stays. That needs an expiry on the nodes, which have no index of people's reviews, and a node of 0.3.0 would refuse the parameter.

**Test.** `test_interrupted_ask_deletes_its_review`.

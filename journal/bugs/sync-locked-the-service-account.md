# The sync locked the service account

**Found by** the access tester. After a change of the service account's password, every node's sync, each sign-in and `doctor` repeated the old one. The directory locked the account, so `directory set` failed with the right password.

**Fix.** A rejection is written to the registry, and no node binds for 8 sync intervals, then 64, and so on up to a day. `directory set` always binds, and ends the wait.

**Rejected.** A wait in each node. One attempt of each of six nodes already exceeds the usual limit of five.

**Cost.** After a rejection that ends by itself, sign-in and the sync resume 8 minutes later by default, unless an admin repeats `directory set`. Nodes that bind at the same moment each count once. During an upgrade, `directory set` through a node of 0.3.0 does not end the wait.

**Test.** `test_rejected_service_password_is_not_repeated`.

**A failed run.** In one of four runs under load, the test after that one got 503. A bind with the replaced password had written its rejection after `directory set` had ended the wait. That write is now an ordered change, which requires the configuration that it used.

# A store that failed to open was not tried again

**Found by** the tester of the membership fixes, who upgraded a node with a full disk.

**How it showed.** The migration failed. The node stored nothing and served none of its copies, also after space was freed, until somebody restarted it.

**Cause.** Only a loaded store was probed.

**Fix.** Unless the store is corrupt, a thread opens it every 5 s. When it loads, the node drains and restarts itself.

**What remains.** The node's copies are unavailable until then. A store that opens and then fails to load still needs a restart.

**Cost.** None.

**Test.** `test_store_that_failed_to_open_is_tried_again`.

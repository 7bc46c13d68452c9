# The page showed a key that was already revoked

**Found by** the clients' tester. After a 2 s stall the page repeated a rotation on another node. The stalled node then applied the first request.

**Cause.** Every request failed over, also those that are not safe to repeat.

**Fix.** `sendChange` picks a node that replies, sends the change once, and blocks further changes until it ends. After a failure it says that the change may still take effect.

**Cost.** A node that freezes at that moment blocks the view for 60 s.

**Test.** `test_key_change_is_sent_once_although_its_node_stalls` in `tests/web/test_web_page_history.py`.

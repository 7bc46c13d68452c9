# The page of a removed node reported that no machine can be reached

**Found by** the clients' tester. The page had failed over from its dead node, and stopped working when that node was removed.

**Cause.** Nodes admit only the origins of members, and a browser reports a CORS refusal like a dead host.

**Fix.** After 15 s of failures the page probes the nodes with and without CORS. If they reply only without it, the page links to the conversation on one of them, and
a running answer stops retrying. Admitting former members' origins was rejected, because a removed machine is no longer trusted.

**Cost.** The person signs in again, and attaches unsent files again.

**Test.** `test_page_of_a_removed_node_links_to_another` in `tests/web/test_web_page_history.py`. `tests/known_bugs/test_known_web_page.py` shows that the page does not continue by itself.

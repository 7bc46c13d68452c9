# Answered turns vanished from a conversation

**Found by** the clients' tester. A follow-up from a second tab, or after a list that lacked the last turn, hid the other branch and its files. A Stop just before
the first token left the old answer on the page, but the stopped edit replaced it on reopening.

**Cause.** The page showed one record of a conversation, the greatest by turn index and revision. A Stop without a response ID only closed the connection.

**Fix.** Each record names its predecessor: the last record that its tab showed. Every record without a successor is a version in the list, so a missing record can add a
version but hide none. For earlier releases the predecessor is inferred, and left out if ambiguous. Refusing a stale tab was rejected, because it needs a complete list.
After an early Stop the page looks for the request's record and deletes it. That can miss a slow write, so a reopened edit also links to the answer that it replaced.

**Cost.** An early Stop takes 0.5 s longer. Versions are not merged.

**Tests.** The first four and the random one in `tests/web/test_web_page_history.py`.

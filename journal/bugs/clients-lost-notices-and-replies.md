# Clients lost a notice, a deletion's reply and a conversation, and a resume repeated events

**Found by** the clients tester.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A deletion that was repeated after a failover hid that later turns keep its text. `delete_record` raised `not_found` | The repeat gets a 404, which has no `later_turns` | The client and the page report the deletion, and that the later turns are unknown | `tests/clients/test_repeated_deletion.py` |
| An answer over a matter lost "not from the matter's files" once its own record had expired | Only that record had the search | Later records keep the number of hits with the turn's outcome | `tests/web/test_web_page_search_notices.py` |
| A conversation that failed to open in an outage stayed empty when it was clicked again | It counted as open, and an unchanged URL fragment fires no event | A failure clears that state, and the click opens it | `tests/web/test_web_page_reopening.py` |
| A resume of a `file_search` response by `Last-Event-ID` repeated five events | It skipped four start events, and a search has nine | It skips all of them | `tests/search/test_search_resume.py` |

**Limit.** The IDs of the later turns cannot be listed again, because only the deleted record links to them. Delete the conversation.

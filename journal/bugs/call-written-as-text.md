# A call is written as text with `tool_choice: "none"`

**Found by** the tester of the citation fixes, and reproduced by the second. After a call for unit A, Granite 3.3 2B answered "And unit B?" with the text `[{"name": "get_rent", "arguments": {"unit": "B"}}]`. Two questions that the earlier result answered got sentences. Release 0.2.2 wrote "Let me check that for you."

**Cause.** The prompt has the earlier call, but [lists no tools](excluded-tools-in-the-prompt.md), and the model imitates the call without its marker.

**Open.** Without the marker, the text is JSON that a user can have asked for. Listing the tools gave empty answers to 6 of 6 questions. Neither alternative was tried further.

**Test.** An expected failure in `tests/known_bugs/test_known_answers.py`. Random weights imitate nothing, so it shows only the cause: a prompt with a call of a tool that it does not list.

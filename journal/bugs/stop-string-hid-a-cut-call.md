# A stop string dropped a second tool call, and moved thinking into the answer

**Found by** the core tester, with no fault.

| What happened | Cause | Fix |
|---|---|---|
| A stop string in the name of a second call left only the first, with `finish_reason: "tool_calls"` | Only listed calls were checked, and a call is listed once its name is complete | Text after the last call that does not lead to the syntax's end makes it `length` |
| If thinking ended with the start of a stop string, that text began the answer: "1" and "500" could read "1500" | A hidden end marker was appended to the released text, ahead of the withheld text | `ResponseText` releases a marker at its offset |

No token changes, so stored records verify as before. A stop string can still match across a hidden marker, because the generator decides that.

**Tests.** `tests/answers/test_stop_strings_in_tool_calls.py` and `test_stop_strings_in_thinking.py`.

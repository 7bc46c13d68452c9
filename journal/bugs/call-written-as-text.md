# A call is written as text with `tool_choice: "none"`

**Found by** the tester of the citation fixes, and reproduced by the second. After a call for unit A, Granite 3.3 2B answered "And unit B?" with the text `[{"name": "get_rent", "arguments": {"unit": "B"}}]`. Two questions that the earlier result answered got sentences. Release 0.2.2 wrote "Let me check that for you."

**Wrong guess.** The prompt has the earlier call, but [lists no tools](excluded-tools-in-the-prompt.md), so the model seemed to imitate that call without its marker.

**Cause.** The model's best token is the marker, with a log probability of -0.0. The grammar rejects it, and the next best is `[{"`, at -6.4.

Each option ran on the 2B, with three questions that need another call and one that the earlier result answers:

| Option | Calls as text | Invented values | Uses the earlier result |
|---|---|---|---|
| 0.2.4 | 3 | 0 | Yes |
| The earlier call as prose in the user's message | 2 | 2 | Yes |
| "No tool can be called now" after the question | 0 | 1 | No |
| **Chosen:** only the start of a word replaces a forbidden marker | 0 | 2 | Yes |
| That, and "do not guess" after the result | 0 | 2 | Yes |
| That, and "do not guess" after the question | 0 | 0 | No |

An answer from earlier results is what `none` is for, so no instruction follows the question. JSON that a user asks for is unaffected, because the marker is then not the best token.
The header's `grammar.forbidden_call_marker` turns the rule on, so records of 0.2.4 keep their tokens.

**That guess was partly right.** With a weather tool, 4 of 7 requests that needed another call still got one as text. There `[{"` was the best token, with the marker 0.1 to 3.2 below it.

| Further option, on the 2B | Calls as text | Invented values |
|---|---|---|
| None | 4 of 7 | 2 of 7 |
| `[{"` counts as a call if the marker is within 5. No margin separates: a call had 5.8, and a requested JSON list 6.5 | 2 of 7 | 4 of 7 |
| "Use the tool results in this conversation. No further tool call is possible, so say so if a result that you need is missing", after the question | 0 of 6 | 3 of 6 |
| **Added:** the same in the system message, if the conversation has a tool result | 0 of 6 | 0 of 6; 1 after token 40 |

The last two rows are four of those requests and two for another tool, each up to 40 tokens. In both rows, all six further questions that an earlier result answered used it. With the system message, one of nine requests for JSON got the earlier call with its result.

**Limit.** The model can invent the value that it could not look up, as it can for any question that its prompt does not answer.

**Test.** `ConstrainedSamplingTest.WordReplacesTheMarkerOfAForbiddenCall`, `tests/answers/test_tool_choice.py`.

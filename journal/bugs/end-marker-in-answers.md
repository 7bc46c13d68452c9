# With thinking on, `</response>` was cut out of answers

The API tester asked Granite 3.3 for a JSON string and a tool argument with XML in them. Each `</response>` was missing, with the white space before it.

## Cause and fix

`ThinkingSplitter` removed the marker wherever it occurred, after the grammar had accepted the text. It now removes it only at the end
of the answer's text, after the tool calls have been separated. A stream holds the marker back until more text follows.

Trimming before that separation was the first idea. It would have left the marker in the text before a call.

## Tests

`ThinkingSplitterTest.RemovesTheEndMarkerOnlyAtTheEndOfTheAnswer`, and `test_granite_end_marker_stays_in_json_and_tool_arguments` in
`tests/answers/test_structured_output.py`.

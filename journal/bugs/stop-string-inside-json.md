# A stop string gave invalid JSON with a normal end

**Found by** the clients' tester. A `stop` string inside a call's arguments gave cut arguments with `finish_reason: "tool_calls"`, and inside a schema's answer `"stop"`.

**Cause.** The API reported each stop string as a normal end.

**Fix.** If the JSON or the last call is incomplete, the answer ends with `length`, or `incomplete`. Ignoring stop strings there would have changed the tokens of stored records, and `</tool_call>` is a useful one.

**Cost.** `incomplete_details.reason` is `max_output_tokens`, the nearest of OpenAI's values. A record of an earlier release does not say that it required JSON, so only its calls are checked.

**Test.** `test_stop_string_inside_json_or_a_call_ends_it_as_incomplete`.

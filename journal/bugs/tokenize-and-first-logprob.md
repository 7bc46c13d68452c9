# `/v1/tokenize` differed from the prompt, and a log probability came twice

The API tester found that `/v1/tokenize` closed a final assistant message that a chat completion continues. The code reviewer found that
the `openai` stream helper listed the first log probability of each later choice twice.

## Causes and fixes

The prompt routes had their own copy of the message parsing, without `continue_final_message`. They now share that of the chat route.

For a new choice, the helper both copies and appends the first chunk's `logprobs`. OpenAI opens each choice with a chunk that has only the
role, and with log probabilities a later choice now does too. Its first token then has no role, because the helper would concatenate the two.

## Tests

`test_tokenize_gives_the_prompt_after_an_assistant_message` and `test_stream_helper_gets_each_log_probability_once` in `tests/api/test_request_parameters.py`.

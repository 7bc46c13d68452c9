# A text completion lacked the start token

The code reviewer compared `/v1/completions` with `transformers` on a safetensors model with a start token. All 20 prompts lacked it, and 18 first tokens differed.

## Cause and fix

Only GGUF's `add_bos_token` was read, and the tokenizer's tests compared with `add_special_tokens=False`. The post-processor of
`tokenizer.json` is now applied to raw prompts, and an unknown kind is refused.

Setting the GGUF flag would have been wrong: it also adds the token to chat prompts, which `apply_chat_template` does not. Nor is
`add_bos_token` of `tokenizer_config.json` read, although the report named it: `transformers` 5.27 drops it when `tokenizer.json` exists.

## Test

`test_text_completion_has_the_special_tokens_of_the_post_processor` in `tests/api/test_request_parameters.py`.

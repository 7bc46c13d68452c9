# `previous_response_id` changed earlier messages

The code reviewer and the API tester compared a conversation continued by ID with the same one sent whole. With Mistral NeMo's
template the system message was lost after a tool result. With Llama 3's, a tool result's backslashes doubled on each turn. With any
template, a continued assistant message became two turns. The ID of a text completion was accepted, and its prompt dropped.

## Cause

A record stored each message only as a range of the rendered prompt, which lacks whatever the template omits, trims or escapes.
It did not store that the answer continued the last message.

## Fix

When it creates a record, the gateway compares each range with the message. It stores the text before and after the range, or the
whole message if the range is no substring of it, so the restored message is exact for any template. The record also stores
`continues_last_message`. Calls join the preceding assistant message by the same function as in a whole request.

Storing every message whole would be simpler, but adds a second copy of the document to a header that every node of a plan receives.

Records of earlier releases continue with what they have. A continued message is inferred there from a prompt that ends with it;
text that their template omitted was never stored.

## Cost

A message that is rewritten is stored twice: a tool result under Llama 3, or text that is not in NFC under Qwen's tokenizer.
It counts towards the metadata limit of 256 KiB plus 32 bytes for each prompt token.

## Tests

`tests/api/test_previous_response.py` runs five conversations with eight templates: Granite 3.3's and 4's as published, and reduced ones of
Llama 3, Mistral, Qwen3, SmolLM3 and Gemma 3 and 4. `test_stored_response_can_be_continued` in `tests/backups/test_upgrade.py` and `AnswerTest`
cover earlier records.

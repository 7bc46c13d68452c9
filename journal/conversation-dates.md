# One date for a conversation

## Problem

Granite 3.3's prompt has today's date in its first block. Span names hash every earlier token, so midnight, or a
gateway in another time zone, voided a whole cached contract. A retry with an `Idempotency-Key` was compared by
tokens, and got 422.

## Options

| Option | Result |
|---|---|
| A constant date | Never misses the cache, and misleads every question about deadlines |
| A date that the client returns | OpenAI's clients send no such field |
| Send the scheduler the block hashes for today and yesterday | Tokenises twice, and the prompt would depend on what is cached |
| Key the date by the first message | A script with a fixed preamble or fixed examples keeps one date for ever |
| Key it by the exact messages of the previous turn (chosen) | Only a real continuation matches |

A gateway remembers the keys of its last 10,000 to 20,000 prompts, and the record's metadata has the key too. A
follow-up on another gateway searches the person's latest records, for at most 1 s; a miss costs the cache,
never the answer. The same key identifies an idempotent retry. The first version remembered the time that a request
selected, so a retry after midnight replaced the conversation's date. It now remembers that of the opened response.

A prefill and its question, or two separate questions, are no continuation. They share the first 1,024 bytes of
the document, and that key holds a date for at most an hour, so the fixed preamble above is wrong until 01:00 at
worst. Templates without `strftime_now` skip all of this.

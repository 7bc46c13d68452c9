# Tokenizer and chat templates

## Problem

A prompt must have the token IDs that the model was trained on, and a contract must not be able to
forge a turn with text such as `<|end_of_text|>`. A wrong prompt raises no error; it only makes the
answers worse. Tokenization is also serial work before every first token.

## Templates: recognised families or an interpreter

| Option | For | Against |
|---|---|---|
| One C++ function a family, selected by substring | Short | A fine-tune that edits its default system prompt still matches, and silently gets the wrong prompt |
| The same, selected by a hash of the template | Never wrong | Refuses every revision that we have not seen. One template collection alone has 12 variants for Qwen2 and Qwen3 |
| inja | A library | Cannot parse these templates |
| An interpreter for a subset of Jinja (chosen) | Runs the model's own file | The largest part of the module |

Two rules keep the interpreter small and exact. An operation follows Python or fails by name; none
approximates. Filters and methods are resolved when evaluated, so the tool-calling branches, which
hold most of the difficult features, need only parse.

Check: the 118 templates in the `trl` package that are not training variants, on five conversations
each, against `transformers`. 36 gave equal IDs, 82 were refused by name (55 for macros), and none
differed. The 36 include all those of Llama 3, 3.1 and 3.2, SmolLM2, Qwen2, Qwen2.5 and Qwen3, except
Qwen3-Coder, which uses macros. Granite 4's is in the test suite. Granite 3.3's was only read against
the subset, not run.

Refusing by name was safe but too narrow: a new model's template usually has a macro, even if only its tool
branch calls it. The interpreter gained macros, block assignments, tuples, floats, string slices, `tojson` and the
sequence filters. Maps became lists of pairs, because `tojson` prints the order of a request's keys, and because a
key is users' text and needs an origin too.

Check: all 220 templates of `trl`, and those of Granite 3.3 8B and 2B and Granite 4, on six conversations, with
thinking on and off. The first run matched `transformers` on 217. The other six were refused by name, and matched once
chained comparisons, `float` and `dict(map)` were added. No run gave other text.

## Locating messages without copying them

Metadata stores each message as a range of the prompt. The first version searched the prompt for the message, and
stored the whole text when that failed: after Python's `trim` removed U+00A0, or after Qwen3's template dropped
earlier thinking. More search fallbacks would each cover one rewrite, and the longest matching suffix would silently
shorten a message that a template edits in the middle. The origin of each byte now includes its message's index,
so the range is known, whatever the template did.

## GGUF's `refact` pre-tokenizer

llama.cpp's `refact` splits digits first, but Granite 3.3's `tokenizer.json` is plain `ByteLevel`, so two spaces
before a digit are two tokens there and one in llama.cpp. The model's own file is the authority. Simply removing the
pattern changed the model hash of such a GGUF, and a node refuses to start if its stored hash differs. So the pattern
stays in the hash and is skipped, and `eos_token_ids` stays outside it. The hash of the file covers both.

## Control tokens in messages

| Option | Result |
|---|---|
| Render, then match control tokens everywhere, as `transformers` does | A contract can end its turn and start a system turn |
| Render with placeholders and encode the contents separately | Breaks templates that trim or split the content, and merges across the boundary |
| Mark control tokens in the template's source | Misses those that a template assembles, as in `'<\|' + role + '\|>'` |
| Record the origin of every byte through rendering (chosen) | A control token matches only if all its bytes are the template's |

At first only tokens marked `special` were withheld, as `split_special_tokens` in `transformers` does.
That was the wrong line: Granite leaves 12 markers unmarked, among them `<tool_response>`, `</think>`
and `<|fim_prefix|>`, and a contract could produce each. Withholding every added token would be wrong
too: `<think>` must survive in an earlier answer that a client sends back, and a fine-tuned model can
add ordinary words. So bytes have a third origin, the earlier answer, and an unmarked token in `<>` or
`[]` matches only there and in the template.

## AutoTokenizer is not the oracle

The first comparison failed on SmolLM2, where `AutoTokenizer` (5.27.1) rebuilds the pre-tokenizer from
the class name and drops the digit split. It disagrees with the model's own `tokenizer.json` on 53 of
55 CUAD contracts. Upstream treated the same fault in Granite as a bug
(huggingface/transformers#45812). The tests therefore use `PreTrainedTokenizerFast`.

Against that, there is no difference on the 55 contracts or on any of the 144,762 assigned code points
outside private use (Unicode 14), with the Granite, SmolLM2 and Qwen2 pre-tokenizers. PCRE2's `\s`
includes U+180E and Oniguruma's does not, so patterns are rewritten to `\p{White_Space}`. Characters
newer than the Unicode tables of PCRE2 and utf8proc were not compared. They can change only how a
gateway splits a prompt, not its verification, because a record stores token IDs.

## Speed

One core of a shared AMD EPYC host, default model:

| Input | Time |
|---|---|
| A contract of 10,459 tokens, template included | 3.0 ms; the `tokenizers` library took 29.6 ms in the same run |
| 1 MiB of one letter, of spaces, of newlines or of `<` | 295, 403, 361 and 296 ms |
| Loading `tokenizer.json` | 339 ms |

Merges use a heap over a linked list, so one huge piece costs O(n log n). Each distinct piece is merged
once a call; that gain was not measured by itself. At under 1% of the first-token time, no more was tried.

## A fault that only the sanitizer showed

The test that mutates a template 20,000 times passed in the release build and failed under
`-fsanitize=undefined`. With g++ 12, an exception inside a nested aggregate initializer, as in
`{.expression = ParseExpression()}`, ran the destructor of a variant that had not been constructed.
The parser now assigns such members after construction.

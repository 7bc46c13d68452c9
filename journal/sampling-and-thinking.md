# Default sampling, loops and thinking

## Problem

With OpenAI's default temperature of 1, three of six answers of the 350M model named a contract's
governing law. With temperature 0, a request for a table repeated one row for 96 s, and penalties got a 400.
The page forced temperature 0 on Qwen3 in thinking mode, and showed the thinking as the answer. Each fix had
to keep the tokens a pure function of the header, and old headers their tokens and IDs.

## Defaults

| Option | Result |
|---|---|
| Temperature 0 for every model | Right for Granite, and against the advice of Qwen3's authors |
| `generation_config.json` as `transformers` reads it | Adds `top_k` 50, which no file asked for, and ignores a temperature without `do_sample` |
| The file's own values, and greedy without any (chosen) | `do_sample: false` still means greedy |

The gateway copies the values into the header, so they need not be in the model hash, and no calibration
table is lost. Each new header field is off at 0, which proto3 does not serialise, so old IDs hold. A
repetition penalty of 1 is therefore stored as 0.

## Loops

| Option | Result |
|---|---|
| A default repetition penalty | It covers the prompt, so it lowers exactly the names and figures that an answer must copy |
| Banning repeated n-grams | Changes quotations and table syntax without telling anyone |
| Detection in the gateway | The reference run would continue where the stream ended |
| A rule beside the stop strings, with its thresholds in the header (chosen) | Changes no token, only the end |

One counter for each period up to 1,024 holds the length of the current run of matches, so a token costs
1,024 comparisons. The thresholds are a judgement, not a fit: four copies alone would cut `| - | - | - | - |`,
and 128 tokens alone would cut a clause that is quoted twice. At 10 tokens a second, 128 tokens waste 13 s. A
loop with a counter in it ("1. X, 2. X") is not exact, and runs to the token limit.

The `openai` package types `finish_reason` and `incomplete_details.reason` as closed sets, so the reason is in
the `seqsplit` object, and the standard fields only say that the answer is incomplete.

## Thinking

Splitting by token ID fails on Granite 3.3, whose `<think>` and `<response>` are several ordinary tokens.
Splitting only text fails on Gemma 4, whose markers are control tokens without text. The splitter reads
text, and is handed a control token's text where that token is the expected marker. The markers are stored in
the record's metadata, so a record reads the same after a model change, and old records stay unsplit.

The first design always opened a reasoning item for a model that can think. Qwen3-Instruct's template names
`<think>` although the model never thinks, so `output[0]` would have stopped being the message. The first
token now decides.

Granite's template drops the switch when there is a system message. Adding its thinking instruction ourselves
would give tokens unlike those of `transformers`, so the reply has a warning instead.

## Log probabilities and stop strings

An entry used to go out with its token, while the text was held back, so a stream could not leave a stop string
out. Entries are now released with the text. A token that a stop string cuts keeps its entry with the sent bytes
only, so the entries still concatenate to the content.

# Fuzzing, and a review against outside formats

The parsers had only their authors' tests. `scripts/fuzz` runs libFuzzer (clang 19, address and
undefined-behaviour sanitizers, inputs of at most 4 KiB, 512 MB an allocation, 25 s an input) on twelve
targets. Besides crashes, they check round trips, that message text yields no marker token, that a
prefill's prefix survives appended text, and that streamed text equals decoded text up to a stop string.

## Counts

Each target ran for two to four minutes on one core of a loaded host; `peer_messages` for 24 core-minutes.

| Target | Inputs | Edges | Found |
|---|---|---|---|
| `safetensors` | 1,280,514 | 1,520 | |
| `gguf` | 426,870 | 3,557 | RoPE frequencies had no upper bound |
| `model_config` | 1,317,116 | 1,564 | |
| `tokenizer_files` | 288,484 | 3,927 | |
| `chat_template` | 316,586 | 2,601 | |
| `text` | 430,616 | 1,240 | |
| `record` | 677,870 | 5,424 | One error in the target itself |
| `calibration` | 1,145,225 | 3,747 | |
| `chunk` | 134,092 | 658 | |
| `head_query` | 229,618 | 1,211 | |
| `http_request` | 1,090,697 | 5,011 | |
| `peer_messages` | 10,722 | 30,717 | 8 overflows at 5 locations |

There was no memory error, hang or excessive allocation. The last 2,816 inputs of `peer_messages`, after
the last fix, found nothing. Its coverage comes from a fake executor and excludes the transport.

## Peer messages

A random envelope names no live job, span or record, so the target runs a simulated cluster through a
prefill, a crash, a resume and a deletion, and changes fields of messages in flight. That runs about
10 inputs a second, too few for coverage guidance to assemble a change byte by byte.

| Input encoding | Result |
|---|---|
| 20 bytes for each changed message | Nothing in 215 inputs |
| One byte for each message type, which switches random changes on (chosen) | 5 overflows in 497 inputs |

Checking each field at its use would have to be repeated for every new field. `ValidateEnvelope` checks
all integers by reflection at the core's entry, and the simulator fails if real traffic is rejected. Its
first version rejected a heartbeat with a non-finite rate, so one bad measurement would have made a
healthy node unreachable; such a rate now counts as unmeasured. Three later overflows came from a finite
rate near zero, so the conversion of a predicted time saturates.

## The review

Reading found more than fuzzing, because these defects crash nothing.

| Reference | Defect, now fixed |
|---|---|
| OpenAI | `store: false` was ignored in chat completions. In the Responses API, a disconnect, failure or resume kept the record for 30 days. The price of the fix: such a response cannot be resumed after its client disconnects |
| OpenAI | Record lists ended at 1,000 with `has_more: false`, so the page could neither show nor delete older turns |
| OpenAI | `logprobs` had an entry for the end-of-sequence token; `/v1/models/OWNER/NAME` was a 404; `functions: []`, and `prompt_cache_options` in the Responses API, got a 400 |
| SSE | The content type had no charset, so a generic HTTP client can decode the stream as Latin-1 |
| GGUF | `rope.scale_linear`, `rope.scaling.attn_factor` and `attention.causal` were ignored; misaligned and overlapping tensors were read |
| `transformers` | `is_causal` and a top-level `original_max_position_embeddings` were ignored |
| Confidentiality | `instructions`, and any message that Qwen's tokenizer normalised, were copied into the metadata that replicas keep in memory and send with each list |
| Confidentiality | Unmarked markers in a document became tokens ([tokenizer](tokenizer-and-chat-templates.md)) |

Nothing was found in the safetensors parser, SQLite's settings (WAL, `synchronous=FULL`, a truncating
checkpoint after an erasure), the principal checks on records and spans, logs, metrics or `/v1/cluster`.

Left as they are: a `config.json` with Python's bare `Infinity` is refused; a retry with the same
`Idempotency-Key` and another explicit `seed` gets the first answer; the parent of a new data directory
is not synced.

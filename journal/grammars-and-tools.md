# Grammars and tools

Open WebUI failed on its first message, because it sends `tools`, and every form of structured output got a 400.

## Library

llguidance needs Rust and crates that Debian 12 lacks. XGrammar 0.2.9 is C++17, its source package on PyPI has its two
dependencies, and it knows Gemma's notation for arguments. It costs 165 s of g++ -O2. The Arm digest program does
not sample with a grammar, so it does not link it.

## Test the sampled token; compute no masks

The usual design precomputes a token mask for each grammar state, and fills one at each step. It needs an index of the
vocabulary on every node, a cache of compiled grammars, and that work again on a takeover. It was not built, because
the library without a vocabulary was already fast enough (one run each, g++ -O2):

| Schema | Compile | Match one byte |
|---|---|---|
| 6 required strings | 1.1 ms | 0.3 µs |
| 100 required; optional | 4.6; 7.5 ms | 0.4; 4.9 µs |
| 1,000 required; optional | 29; 145 ms | 0.7; 53 µs |
| Enum of 2,000 | 83 ms | 0.8 µs |

So a step samples as usual and tests that token. Only a rejection scans the vocabulary, skipping tokens with a
rejected prefix. The result depends on the grammar's language alone, not on a cache. Prompt lookup needed no change, since it
verifies proposals by sampling in order.

| After a rejection | Result |
|---|---|
| Eight redraws from all logits, then the best allowed token | Looked unbiased, but with random weights 12 of 12 answers took the same branch of a `oneOf`. A model that wants prose has equally little allowed mass |
| One redraw among the 64 best allowed tokens | Chosen. Exact proportions among those; `top_k`, `top_p` and `min_p` apply to them |

`grammar_bench` also omits the schema from the prompt, as a bad case: 9-10% of the tokens are then rejected, not 2-5%, and a
step takes 0.7-0.8% longer when greedy and 3.1-3.6% at temperature 1. It times the two samplers on the same logits,
because even the fastest step varied from 8.2 to 11.7 ms on the shared host.

## What the library gets wrong

It ignores many keywords, so a schema is rewritten to a listed subset, and its warnings become refusals. These needed more:

| Finding | Found by | Handling |
|---|---|---|
| `maxLength` allows a raw tab and no escapes | Its source | A pattern. With escapes, a bound above 128 took 22-80 µs a byte, so those have none |
| A pattern with a non-ASCII character lets `.` match a bare `"` | Its source | `\u{…}` escapes |
| `required` without `properties` is ignored | Its source | The property is added |
| February 31, second 60, `011` in an IPv4 address | Its source; random schemas | Own patterns |
| Invalid UTF-8, whose replacement characters exceeded `maxLength` | Random weights | The matcher checks UTF-8 |
| `(ab+)?` matches `b` | Random schemas | Quantifiers are rewritten |
| With `additionalProperties`, a listed name with `"` allows an invalid key | Random schemas | Such an object gets no other keys |
| `a` and 60,000 `*` crashed the node | Large inputs | 512 bytes |
| `{1,5000}` took over 5 s, and a chain of 2,000 references over 25 s | Large inputs | Limits |

After these, all 4,483 finished answers of `random:tiny` to 583 random schemas were valid under Python's `jsonschema`. Its
`\s` differs from JavaScript's in U+FEFF, so that run had none. 11,000 schemas with malformed patterns and extreme bounds caused no crash. The limits come from inputs that were tried.

## Containing the library

Limits from tried inputs prove nothing about other inputs. Of 19 further schemas within the limits, none crashed the library, but
one hung a node: an `anyOf` of 250 strings with different length ranges. It compiled in 0.5 s. An answer of 200 bytes had not ended when
the node reached a limit of 40 s of CPU time, in the thread that decodes every session.

| Option | Result |
|---|---|
| Compile in a child process first | The first plan. It passes that schema |
| Also match a random answer there | Refuses it with a 400 after 2.8 s, but misses an ambiguity behind a long constant or an unvisited branch |
| Match in a child process throughout | A pipe round trip for each tested token, and a process for each session. Not built |
| A timeout in the matcher | A record would depend on its machine's speed |
| Limits on the parser's states: for one byte, for one token and in all | Deterministic, so the record verifies. It cannot stop a crash or a slow compilation, and comes too late for a 400 |

The second and the last are both used. The child is the node's own executable, not `seqsplit-convert`: it has the same parser
and library even after a package upgrade, and starts in 35 ms instead of 51. Its limit is CPU time, so load does not refuse a schema and the result
can be cached. [Nodes no longer run the library's matcher](bugs/schema-resource-bounds.md).

## The prompt

LangChain's default method puts the schema nowhere but in `response_format`, so the server must show it. In the system message, each
schema would discard the document's cached context. It follows the last user message, and selection keeps it and does not search for it. The
selection steps were scored on single questions, so a schema of more than four properties is read whole. Four allows an answer with
its quotation and section; it is a judgment, not a measurement.

## Tools

A family's syntax is five strings. Both the grammar and the streaming parser derive from them, and the record stores
them. Because the grammar also applies under `tool_choice: "auto"`, the parser needs no error recovery.

For a conversation with a call and its result, the prompts equal those of `transformers` with the templates of Qwen 2.5 and 3, Llama 3.1 and 3.2,
Mistral Nemo, Small 3.2 and Ministral 3, and three versions of Gemma 4's. The templates of Granite 3.3 and SmolLM3 drop earlier calls, so the
server writes them as content. Granite 4.0 350M and 3.3 2B made real calls; the other families ran only with random weights.

The arguments of earlier calls are in the record's metadata, because a template reformats them, and `previous_response_id` needs the original.

Open WebUI's 36 tools are 6,500 tokens, and compile in 32 ms. Two nodes of 3 threads refused every message at a
deadline of 4 s, and so never cached them. Waiting would break the deadline. A refusal now starts their prefill at the lowest priority.

With a longer deadline, the 350M model replied that it had no source, although the passage was in its prompt. A shorter retrieval
template did not help, nor did removing the tools. Granite 3.3 2B answered both questions correctly.

## Choices

A record is a function of its header, and has one sequence. So `n` makes `n` records, which need no change in the cluster. The
later ones start after the first one's prefill, and reuse it.

# One schema aborted nodes, or stalled everybody's tokens

The API tester sent one 100 KB request with `n=16`. Each node grew to between 1 and 1.8 GB, and nodes with 1.5 GB aborted. Another schema, with an
ambiguous integer behind a long constant, took 1.8 s a token on the decode thread, and other people's requests were refused.
An answer that reached the parser's limits ended there, as invalid JSON.

## Causes

- Each session compiled its grammar on a thread of its own, and the trial allowed 512 MiB for one compilation.
- The limits counted the states that XGrammar's parser left after a byte, but its time inside a byte is up to cubic in them.
- That parser keeps every byte's states, up to 400 MB for a session.

## Fix

XGrammar still compiles a schema. Its rule automata are copied into one table, and `BoundedParser`, an Earley parser of 200 lines,
runs on that. It counts each step, and at a limit drops the alternatives that it has not reached. Every remaining state still leads
to a valid answer, so the answer continues. It collects the call frames that no state can reach, so its memory does not grow with
the answer. The library's matcher, whose crash would have stopped each node in turn, no longer runs in a node.

`AutomatonCache` allows two compilations at a time and one for each person, shares a table among a person's sessions, and bounds the
large tables in use. The trial allows 96 MiB.

| Attempt | Result |
|---|---|
| Lower limits around the library's parser | Not built. One call of `Advance` has no bound, and a legitimate `anyOf` of 500 objects needs thousands of states |
| At the memory limit, keep one state | It kept a state that could only print white space, and the test's next bracket was rejected. Callers are now dropped first, then half of the states at a time |

## Cost

Of 22 schemas at the documented limits, two that passed now need over 96 MiB: 256 ranges with exclusive bounds of 17 digits, and 1,750
optional properties beside `additionalProperties`. So does the tester's. An earlier answer that ended at the old parser's limits no longer verifies at its last token.
Grammar memory is bounded, but not in the ledger: up to about 1 MB a session, besides the limits above.

## Tests

`BoundedParserTest` compares the allowed bytes with those of the library's parser, and completes an ambiguous answer in bounded steps.
`AutomatonCacheTest` covers the sharing and the limits. In `tests/answers/test_structured_output.py`:
`test_answer_passes_an_ambiguity_that_the_trial_does_not_reach`, and the memory case of `test_refusal_names_the_cause`.

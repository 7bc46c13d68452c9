# Why the known issues are open

Each has an expected failure in `tests/test_known_*.py`.

| Issue | Why |
|---|---|
| A flipped activation | A checksum shows that data is unchanged since it was written. An activation is computed and used within one pass, and a flip before its checksum, or in a register, gives a valid value. Only a second computation detects that. `verify` is one, and doing it before each token would double all work |
| Gemma with outliers in two norms | The checkpoint amplifies any rounding; see below |
| A stopped clock | A node cannot observe a pause that none of its clocks counts. The fix is a round trip to a majority for every request, in place of the lease. It is possible, and was not attempted. Ending the lease at a jump of the wall clock would cover only hosts that correct that clock first |
| A revoked metrics key | A node without a majority cannot tell a revoked key from a valid one. It can refuse both or accept both, and the manual promises both that `/metrics` answers there and that no node accepts a revoked key |
| An admin's rotation | Rotation must restore the records of a person who has lost their key, and the cluster knows a person by nothing else. A fix needs a second credential |
| A deleted turn | A later turn's prompt contains it, and that record's ID and replay depend on the prompt. Erasing it means deleting records that nobody asked to delete |
| A disk snapshot | No running node has a trace of the later state ([unannounced-backup.md](unannounced-backup.md)) |
| A deletion in colour; a wrong charset label; a cut-off mail | The same bytes are a correct file with another meaning |
| Covered and positioned HTML | It needs a layout engine, which the converter lacks |
| Whole-document requests | The classifier is statistical. Adding the missed request to its examples would pass the test and use up the held-back set, with no evidence on other wordings |
| A resume after a model change | Tokens are a function of the model and the grammar. A fix would keep the old model loaded on every node until its last unfinished record expires |
| Pauses without a copy | The context has to be fetched or recomputed, at the speed of the links and CPUs. Fourteen simulated runs with a crash just after a restart did not give the 14 to 24 s of real machines: the pauses were under 2.1 s, and 4.8 s when the standby had returned 1 s earlier without files |

## Gemma's outliers

Mean KL from fp32 `transformers`, on the random 26B-A4B structure with tenfold outliers in the norms after the experts and in the one that follows them:

| Arithmetic | KL |
|---|---|
| The engine | 0.12 |
| PyTorch, dense layers' weights rotated and rounded to 8 bits; their activations only; those weights with 16-bit activations | 0.098; 0.10; 0.098 |
| PyTorch, weights in 8-bit blocks of 32 and exact activations | 0.060 |
| `transformers` in bfloat16, the published format | 0.045 |

So wider activations or finer scales do not reach the test's limit of 0.003, and neither does the reference in its own format.

## Not reproduced

- Spare copies on a link that falls to 20 Mbit/s: five simulated runs with 12 sessions paused for at most 0.5 s.
- "input is no longer cached" appeared in none of about 30 simulated runs with crashes, restarts, partitions and short memory.
- The excess memory with two machines off, and the stalls with a full cache, need gigabytes of spans on real machines. They were not tried.

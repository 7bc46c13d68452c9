# Checks of release 0.4.0

A tester who wrote none of the release used three of its development builds for 30 minutes, with several runs at once. All nodes shared six CPUs of a 32-core host at a load of 45 to 115, so the runs show no latency.
The model was `random:tiny` in several sizes, unless a row names another. Each row ran once.

| Run | Size | Result |
|---|---|---|
| Recorded clients of six nodes and a worker: streams, files, tables, keys and backups. Kills, pauses, partitions, two machines off and emptied disks | 9 minutes, 44 faults, 26,308 calls, 780,160 tokens | 70 of 71 rules held. The other was the harness's error: it took a worker that it had killed for a crash |
| The same with five nodes and two workers, overlapping faults, outdated copies and replaced machines | 7 minutes, 60 faults, 17,035 calls, 442,033 tokens | No violation. 300 records were recomputed, all equal |
| `scripts/faults churn` with 8 workers | 3 minutes, 42 faults, 611,466 tokens | No violation or missed target. One of 156 first tokens was late, during a pause |
| Sessions, questions, whole reads, flex requests, reviews and abandoned reads on four nodes: 0.3.1, a rolling upgrade, then faults | 7 minutes, 4 upgrades, 8 faults | All 449 records verify, also those of 0.3.1. No stream paused for over 1.5 s. Every node was idle afterwards |
| The same without the upgrade, and with 24 clients that ask questions continuously | 3.5 minutes, 7 faults, 2,640 questions | No hang. No stream paused for over 1.7 s |
| Moves, replacements, opposite replacements and deletions on six nodes, with one or two paused or killed. Then the archive with one survivor, twice as a restore and once as a merge, and then a merge of all nodes | 90 files and 22 faults; 60 files that 0.3.1 had stored and archived, and 13 faults | The running cluster and the complete merge had exactly the expected files. One survivor lost 1 of 450 cases; see below |
| A paused peer and a full disk for 25 s, with OpenAI's SDK, the Python client and go-openai's headers | 8 streams | Each outlasted the pause. On the full disk three ended after 15 s with the node's name, and the Python client completed its answer |
| granite-4.0-350m: the README's commands and example, `scope`, `read_reason`, `file_search` over 11 files, `item_reference` | By hand | As documented. Records of 0.3.1 with 6,071 and 11,836 prompt tokens verify, the second with compression |
| A digest on the page and in `ask`, with a constant routing probe | By hand | Both state the digest and its share |

## Findings

- **A merge erased a file without naming it.** The file was replaced and moved, and its first matter was deleted. That loss is a [known limit](moves-in-a-restore.md#costs-and-limits), and a restore named the file.
  A merge applied the matter's purge before the move's marker, and then found no file to name. Its first batch now lists such files.
- **A cited date was confirmed with a wrong year.** That is fixed. Of 21 forced answers, three more remain doubtful: "Section 1" is confirmed by item 1 of an exhibit, "3.1(a)" by the text of 3.1(b), and "one year" is absent from "twelve months".
- **Late first tokens.** In the two runs on four nodes, 13 questions with a deadline of 4 s were answered after over 4.1 s. Eleven came through a paused node. The other two took 4.1 and 4.4 s without a fault, on saturated CPUs.
- **Work that nobody awaits has no minimum share beside questions.** With 24 clients that saturated the cluster, a review of one cell took 212 s, and a flex request 106 s. With two such clients, they took at most 20 and 32 s.
- **A question shares less of a background prefill.** Beside four streams, a question sent 1.5 s after a flex request for the same 5,000 tokens had none cached, and took 1.2 to 2.2 s. With 0.3.1 it had all, and took 0.3 s.

## Changed tests

No fault test changed its limits or seed. These changed what they check:

- `DecodeThrottleTest` permits a gap of 1,620 ms instead of 400 ms, which is the new rule.
- Three scenarios no longer expect their first re-split to reuse spans, and in `drain_without_standby` another node than the new owner recomputes the prompt. Their time limits are unchanged, and other scenarios cover both paths.
- `drain_with_cached_prompt` reaches its state without traffic, with the same expectations.
- The warning for a file that 0.3.1 moved had lost its only test. `test_upgrade_from_release.py` has it again.

## Not run

The real 8B model, so no real digest or routing probe of it; real machines or power losses; `sync` under faults; and go-openai itself.

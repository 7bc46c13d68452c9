# The time of a selection

## Problem

On [six machines](routing-in-the-office.md), an idle clause request took 0.62 s until its slices were assigned. The gateway ran the line probe, the request probe and the expansion one after another,
on the CPUs that also ran its part of the embedding and its decode steps.

## Method

Four nodes of one pinned thread ran the real 8B on loopback. Each request had a new key, 50,000 bytes of a CUAD contract and a deadline of 1 ms, so that it ended with the planner's refusal.
A temporary patch logged each step, and switched each change off between two requests. The host was saturated by compilers, so only rows of one table compare.

## Timeline and roofline

Medians for a file and a question, in milliseconds from the first byte:

| Step | Before | After | Its limit |
|---|---|---|---|
| Upload, parsing and tokenizing | 0 to 12 | 0 to 11 | One thread |
| Splitting into sentences | 13 to 23 | 11 to 21 | One thread |
| Request probe | 36 to 479 | 16 to 316 | 4 GB of weights at 15 GB/s: 270 ms |
| Expansion | 481 to 592 | 17 to 163 | About 110 ms alone |
| Embedding | 23 to 527 | 21 to 485 | About 1 s of one core |
| Ranking, planning and the reply | 592 to 617 | 486 to 515 | One thread |

The work is about 1.4 core-seconds, so four free cores need 0.35 s, and the serial steps 0.05 s more. On the office's machines of 8 cores, the probe reads its weights in 0.07 s,
and about 5 MB of embeddings cross the gateway's link in as long. So the limit there is about 0.12 s. **That was not measured**, and one host cannot: its nodes share their memory bandwidth.

## Each change

Medians and ranges of nine requests, in milliseconds:

| Change | Time |
|---|---|
| None | 617 (589 to 848) |
| Only: probes and expansions run on peers | 749 (575 to 1,050) |
| Only: they start from the layout without the line probe, and the expansion does not wait for the request's class | 594 (507 to 1,136) |
| Only: a node's encoder pauses during its probe or expansion | 557 (469 to 685) |
| The first two | 543 (499 to 701) |
| **All three** | **515 (431 to 590)** |

| Plain text with a `Question:` line | Time |
|---|---|
| None | 1,172 (872 to 1,434) |
| All three | 704 (635 to 925) |
| **And both ends are scanned at once**, which ends the line probes at 413 ms instead of 610 | **686 (510 to 1,075)** |

| A file, after four long answers were started | Time |
|---|---|
| None | 790 (605 to 979) |
| Only: the executor pauses | 818 (509 to 965) |
| All three | 770 (547 to 960) |
| **All three, and the executor pauses** | **628 (471 to 732)** |

The view showed all four sessions on one peer, so a pause gained nothing while the gateway was the bottleneck. Building the word index during the embedding shortened the ranking from 13 to 8 ms, between two runs.

Two nodes of two threads gain nothing, because both are busy throughout: 853 ms against 636 in one run, and 658 against 645 in the next. I did not find the cause of the first; the host's load average was over 200.

`capacity` repeats the gateway's placement. It predicted 0.42 s where the ranking ended after 0.50 s, and 0.42 for 0.44 with the 2B. For the two nodes it predicted 0.76 for 0.85, and 0.43 for 0.65 when their rates at the start were twice as high.

## Wrong guesses, and options that were not built

- **A peer runs a probe sooner than the gateway.** Not while it also embeds: its share halved the probe's speed. An earlier run of five gave 541 ms against 623 for that change alone, so its sign is within the noise.
- **A slow gateway should hand over its whole selection.** The other node would then hold the embeddings, which follow-ups, sources and the erasure after a refusal need. With tasks, a slow gateway keeps only the serial steps and what its link cannot carry.
- **Embedding during the upload.** 50 KB arrive in 4 ms at 100 Mbit/s, and the text is inside JSON. It cannot gain more than that.
- **Thread priorities instead of pauses.** A process cannot raise a priority again, and a permanently low one would lose the CPUs to other programs.

# The baseline

The tag `baseline` is commit 654cc6d60c27cc398a822fbaaae7f8355bd034ff, the first that answers a
question about a 12,000-token contract on a running six-node cluster. It has the int8 kernels, the
planner and replication, but no calibration table, so its plans are lossless. It has no testbed
either, so its figures are on loopback.

## Figures

Granite 350M, `seqsplit up --nodes 6 --threads 4`, and `seqsplit ask` with 11,845 uncached tokens. The
host ran nothing else and was slow, with an int8 peak of 0.79 TOP/s on four threads. Each run is the
median of five requests, and the two commits alternated three times.

| Commit | First token |
|---|---|
| `baseline`, lossless plans | 6.86 s (6.52 to 7.29) |
| 6db6c2b, compressed plans at a floor of 95% | 4.10 s (4.08 to 4.36) |

This compares everything between the two commits; the gains were not separated. The floor has since
risen to 96%, for which the planner predicts 5% to 8% more time.

The very first request at `baseline`, on a faster host under other load, took 4.95 s, and a second
question on the same contract 0.17 s. The planner predicted 11.3 s for the first, because nodes
estimated their rate from a warm-up that was too short.

## A wrong answer that the floor allows

Asked which state's law governs `samples/supply-agreement.txt`, the lossless plan answered Minnesota,
which is right. One six-slice plan at 96.6% answered that the contract "does not appear to be in
conflict with any state's laws", and equalled its reference run. The floor is a mean over tokens. One
different early token changes the rest of an answer, in either direction; see [accuracy-floor.md](accuracy-floor.md).

[published-figures.md](published-figures.md) names the commits behind docs/performance.md.

# Checks that had become weaker

A review of the history listed checks that were changed together with the code.

| Check | Change | Outcome |
|---|---|---|
| The leak limit | 64 to 128 MiB | Restored ([idle-attention-buffers.md](idle-attention-buffers.md)) |
| Lookups near the context limit | Exactly 48 to over 42, on another text | Exactly 48 is restored. The first text has no unique cue, so it gives 0 lookups at any context length |
| The experts' cost ratio | Over 2, to 1.65 ± 0.15 | The first pinned a constant that [measurements refuted](mixture-of-experts.md). The second is two-sided |
| The tables' coverage | Three tables need only 8 slices | Those tables came with that change, and were measured only so far. The three earlier ones keep the full check |
| The decode throttle | A mean of 2.5 ± 0.02 steps a second, to 2.6 ± 0.1; a share of 0.8 ± 0.01, to 0.78 ± 0.02; steps of up to 120 ms in place of 125 | The old values fail: 2.53 to 2.63 steps, a share of 0.773 to 0.779, and 0.344 at 125 ms. They described a throttle whose mean interval was 400 ms. The manual promises at most 400 ms and up to four fifths, and the test now checks every single interval against that |
| A planted bug | The first violation had to come from the expected checker | A lease without a quorum also breaks agreement, and the seed decides which is reported first. The expected checker must still report it within the same seeds |
| The slow link's last slice | Removed from the cluster test | It is [false under unknown load](tests-on-other-hosts.md#the-slow-link). `NodeOfEqualSpeedNeverTakesTheLastSlice` checks it with fixed rates |

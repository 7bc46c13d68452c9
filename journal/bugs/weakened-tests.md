# Checks that had become weaker

A review of the history listed checks that were changed together with the code.

| Check | Change | Outcome |
|---|---|---|
| The leak limit | 64 to 128 MiB | Restored ([idle-attention-buffers.md](idle-attention-buffers.md)) |
| Lookups near the context limit | Exactly 48 to over 42, on another text | Exactly 48 is restored. The first text has no unique cue, so it gives 0 lookups at any context length |
| The experts' cost ratio | Over 2, to 1.65 ± 0.15 | The first pinned a constant that [measurements refuted](../mixture-of-experts.md). The second is two-sided |
| The tables' coverage | Three tables need only 8 slices | Those tables came with that change, and were measured only so far. The three earlier ones keep the full check |
| The decode throttle | A mean of 2.5 ± 0.02 steps a second, to 2.6 ± 0.1; a share of 0.8 ± 0.01, to 0.78 ± 0.02; steps of up to 120 ms in place of 125 | The old values fail: 2.53 to 2.63 steps, a share of 0.773 to 0.779, and 0.344 at 125 ms. They described a throttle whose mean interval was 400 ms. The manual promises at most 400 ms and up to four fifths, and the test now checks every single interval against that |
| A planted bug | The first violation had to come from the expected checker | A lease without a quorum also breaks agreement, and the seed decides which is reported first. The expected checker must still report it within the same seeds |
| The slow link's last slice | Removed from the cluster test | It is [false under unknown load](../tests-on-other-hosts.md#the-slow-link). `NodeOfEqualSpeedNeverTakesTheLastSlice` checks it with fixed rates |

## Since 0.2.0

A developer who had written none of these changes reviewed them.

| Check | Change | Outcome |
|---|---|---|
| A release drops `api_metadata` | The check went with the field | Restored for its new place: the row of listed metadata and its key must leave the files |
| Erased text is in no file | Encrypted rows never have the text | That search now shows only the encryption. The test also requires that one key leaves the files for each erasure |
| A simulated removal | After any refusal, the operator accepted a loss | Only if no remaining disk is restored. Even in 0.2.0, no checker required that a removal ends, and a mutation that refused every dead node's passed. One now does, with a planted bug |
| A lost disk's excuse | For every process that had used the disk | Only for the tokens that the process in the gateway's view had synced. The check of 0.2.0 was wrong for a paused gateway, which can still see an earlier process |
| `CheckRelease` | Only when the store set a flag | Again at every event of a released summary, except a key's vote, which never had a copy |
| The catalog levels off | Context erasures were subtracted | As strict. They are a new kind, with a bound of their own: one a second for twice the retention period. The earlier kinds keep their 64 |
| Selection fills each budget | Plain text from 1,400 tokens, not 1,200 | Both start at 1,200 again. Below 1,300, plain text may be read whole: its end is always kept now, and the old check fails only for that reason |
| No message text in `api_metadata` | Only text that the prompt has | The old check asserted the bug that lost omitted text in a follow-up. The tests now also require that the copied text is in no list |
| A Word header loses its page number | Typed numbers became fields without a value, so there was no number to remove | The fields have values. The old check was wrong for typed numbers, as in "Book 412, Page 88" |
| `LargeCatalogPagesAvoidTheControlLane` | It ignored the changes before the pages | Restored with [their fix](prompts-and-settings-delay-tokens.md) |
| `AnotherThreadReusesFreedPages` | Unchanged, but it failed after other tests in one process | glibc gives a new thread the heap of one that has ended, whatever the limit is by then. A node sets the limit before its first thread, and the test now runs in a new process |
| Six `CatalogSyncTest` tests | A fix replaced their file with its own two tests | Restored unchanged, and they pass. The tester of that fix found it |

# Why the known issues are open

Each has an expected failure in `tests/known_bugs/`, unless it is [listed without one](#without-an-expected-failure). The test's mark states the cause.
An issue without a row here was not attempted for lack of time.

| Issue | Why |
|---|---|
| A flipped activation | A checksum shows that data is unchanged since it was written. An activation is computed and used within one pass, and a flip before its checksum, or in a register, gives a valid value. Only a second computation detects that. `verify` is one, and doing it before each token would double all work |
| Gemma with outliers in two norms | The checkpoint amplifies any rounding; see below |
| The page of a removed node | CORS admits only members' URLs and `allowed_origins`, which the manual promises. Passing the key to another origin in a link would let any link sign a person in as somebody else |
| A list after an erased record and restarts | Positions are in memory. Storing them would keep a trace of each erased record ([list-after-deleted-record.md](list-after-deleted-record.md)) |
| A removal between a join and the first start | A key that is recorded at `join` would outlast every removal without being a member that an admin can see or remove ([removal-excludes-joining-node.md](removal-excludes-joining-node.md)). Two designs were examined, and none was built |
| Copies of a whole earlier membership | No node can distinguish them from a move ([copies-that-no-peer-can-date.md](copies-that-no-peer-can-date.md)) |
| A disk snapshot | No running node has a trace of the later state ([unannounced-backup.md](unannounced-backup.md)) |
| A thin scribble in a scan with an OCR layer; a number that Tesseract cannot read | Their pixels resemble bold print or handwriting, and the language may not be installed ([ocr-layer-disclosed-obscured-words.md](ocr-layer-disclosed-obscured-words.md)) |
| A centred label in a scan without rules; a label of several lines in a PDF | Nothing delimits its row, or the other reading has the same drawing ([values-preceded-their-label.md](values-preceded-their-label.md)) |
| Word text under a box that LibreOffice omits or lays out differently | Only Word with the author's fonts has the author's layout ([text-under-a-box.md](text-under-a-box.md)) |
| A large label that forms a word with the next | "C over" has the drawing of the ordinary drop caps "T here" and "S hall" ([drop-cap-left-a-name.md](drop-cap-left-a-name.md)) |
| A court caption without "v." or a divider, above signature blocks | The parties' names above their blocks have the same drawing, and need that order ([caption-above-signature-blocks.md](caption-above-signature-blocks.md)) |
| A deletion in colour | The same bytes are a correct file with another meaning ([deletion-by-colour.md](deletion-by-colour.md)) |
| A long line through a PDF's text | A chart's line has the same drawing, unless the line is an annotation or crosses table cells ([wavy-and-long-strikes.md](wavy-and-long-strikes.md)) |
| White text in a file with a paint that can be behind it | The painting order and the scope of a fill exclude the other paints. The rest needs the coordinates of text, and so a layout engine ([unrelated-paint-exposed-white-text.md](unrelated-paint-exposed-white-text.md)) |
| A merged cell with a gap before an amount, in a PDF without tags | Two cells without a border between them have the same drawing ([merged-cell-with-a-gap.md](merged-cell-with-a-gap.md)) |
| A mail that is cut after a sentence, or fits a language under another Latin label | Its bytes are also those of a correct mail ([mail-cut-at-a-line-end.md](mail-cut-at-a-line-end.md), [latin-label-mix-up.md](latin-label-mix-up.md)) |
| A warning for a complete mail without a signature or a last full stop | Its bytes are also those of a cut mail, and a missing warning is the worse error ([signed-mail-seemed-cut.md](signed-mail-seemed-cut.md)) |
| Ticks and crosses between two lines | A chart's markers are in no line either ([tick-between-lines-lost-silently.md](tick-between-lines-lost-silently.md)) |
| A LibreOffice watermark in small letters | OCR is uncertain about them ([watermark-left-out-silently.md](watermark-left-out-silently.md)) |
| A file's own `Document:` line in plain text | The manual promises that the same bytes start another document, so no rule can be right for both |
| The personal copy of `upload_and_poll` | The SDK's requests equal those of a deliberate upload ([own-copy-could-not-be-deleted.md](own-copy-could-not-be-deleted.md)) |
| A revoked first admin key in copied directories | The copy replaces the record of its revocation too ([copies-enabled-a-revoked-initial-key.md](copies-enabled-a-revoked-initial-key.md)) |
| A late first token after the loss of the request's node | The manual promises that this repeat is not refused, and clients retry a 503, so their token would come later still |
| A large setting on a very slow link | The transfer can outlast its 40 s ([large-setting-outlasted-its-votes.md](large-setting-outlasted-its-votes.md)) |
| A resume after a model change | Tokens are a function of the model and the grammar. A fix would keep the old model loaded on every node until its last unfinished record expires |
| A clone that is written over its original | The computer reads what it would after a deletion ([clones-with-one-identifier.md](clones-with-one-identifier.md)) |
| An archive that lacks an edited table; a bulk deletion after a restore by 0.3.0 | Release 0.3.0 did not write the missing data ([bulk-deletion-after-hung-disks-and-fast-clocks.md](bulk-deletion-after-hung-disks-and-fast-clocks.md)) |
| Review steps that 0.3.0 stored | Not attempted. A sweep of every review's results could find them |
| Names and a key in a set-aside store | Not attempted. Rows would have to be rewritten in a store that can be corrupt and the only copy |
| An old follow-up that starts with a summary | No key links it to the turn, so only the latest records are read ([deletion-missed-summarized-follow-ups.md](deletion-missed-summarized-follow-ups.md)) |
| A leading zero, or a point, in a numeric property | A delivered token cannot be retracted, and forcing digits replaces right values ([leading-zero-ended-a-number.md](leading-zero-ended-a-number.md), [number-instruction-replaced-right-values.md](number-instruction-replaced-right-values.md)) |
| Jobs that are planned again at a worker's parent | A fix removed only a third of the stalls, and was dropped ([jobs-replanned-without-a-fault.md](jobs-replanned-without-a-fault.md)) |
| A copy of a table's first row at the top of a page | A repeated heading has the same text ([comparison-listed-page-layout.md](comparison-listed-page-layout.md)) |
| Pauses without a copy | The context has to be fetched or recomputed, at the speed of the links and CPUs. [Spares on disk](../faults-at-full-load.md) cover two lost machines in the simulator, but not every 3-3 partition |

## Without an expected failure

| Issue | Why it has no test |
|---|---|
| The calibration tables of 0.3.0, and an earlier release's neutral parameter | Not written for lack of time. Each needs that release's program in that state |
| A joining node of 0.3.0 that fails | It depends on the order of the catalog's pages |
| Reads of the last second before a machine's crash | The test would have to crash the host ([crash-lost-audited-reads.md](crash-lost-audited-reads.md)) |
| A disabled account in a directory outage; an admin's access; the audit log's names, omitted sign-ins and repeated entries; a faulty worker's tokens before its audit; a merged person's private records; pairs of conditions without a score; a matter's fair share | By design, so no other result is specified. An outage must not sign the office out, a client without a key must not fill the log, and an audit before each token would double the work |
| A `background` request after its 503 | A node that is cut off cannot know the outcome. `tests/api/test_unsafe_retries.py` asserts that the reply says so |
| A predecessor that replaced its secret after the restore's inputs | It can reach no restored node, which is the case of the replaced majority's test |
| Missed clauses, greetings that end a selection, invented and miscopied values, passages without a shared word, false findings of `check` | Error rates of real models or on real contracts, which the manual measures |
| Lost leases and stalls; the pause on a falling link; memory with two machines off and in a backup | They depend on real machines' speed or on 200,000 records, and a test of seconds either misses them or fails under load |
| Small bodies and schemas beyond a small budget; a conversation past the 7-bit step | Derived from the code and the 8B model's table, and not reproduced |
| A bulk deletion after hung disks and a wrong clock; a turn's deletion after 100 others on Wi-Fi | Derived from the code, and not reproduced |
| The memory of a large table's edit | It needs 32,000 cells and minutes |
| Slow downloads on a full budget; duplicates of concurrent syncs; a 404 that names a response; a merged person's missing matters | Derived from the code or seen in a load, and not written for lack of time |
| 32 deletions of turns at once | It depends on the machine's speed |
| The issues under "Tests" | They concern the tests themselves |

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

- Spare copies on a link that falls to 20 Mbit/s: seven simulated runs with 12 to 20 sessions paused for at most 0.8 s.
- A slow takeover by a machine that has just restarted: in two simulated runs with 20 sessions, it had complete copies, and no pause exceeded 1.5 s.
- Calibration reserves each run against the free budget, and drops it when requests need that memory. With a budget of 768 MB, two prompts at the context limit during a calibration
  peaked at 761 MB resident, against a bound of 1,160 MB.
- The excess memory with two machines off and the pause on a falling link: see [their tests](real-machine-issues.md).

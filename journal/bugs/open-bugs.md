# Why the known issues are open

Each has an expected failure in `tests/known_bugs/`, unless it is [listed without one](#without-an-expected-failure). The test's mark states the cause.
An issue without a row here was not attempted for lack of time.

| Issue | Why |
|---|---|
| A flipped activation | A checksum shows that data is unchanged since it was written. An activation is computed and used within one pass, and a flip before its checksum, or in a register, gives a valid value. Only a second computation detects that. `verify` is one, and doing it before each token would double all work |
| Gemma with outliers in two norms | The checkpoint amplifies any rounding; see below |
| The page of a removed node | CORS admits only members' URLs and `allowed_origins`, which the manual promises. Passing the key to another origin in a link would let any link sign a person in as somebody else |
| A list after an erased record and restarts | Positions are in memory. Storing them would keep a trace of each erased record ([list-after-deleted-record.md](list-after-deleted-record.md)) |
| A removal between a join and the first start | A key that is recorded at `join` would outlast every removal without being a member that an admin can see or remove ([removal-excludes-joining-node.md](removal-excludes-joining-node.md)). A prototype admitted it, and also a second data directory of the removed machine |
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
| The middle of a long message in `file_search` | Not attempted. Release 0.3.0 had the same bound, which limits the time of a search |
| A clone that is written over its original; a card that is attached again | The computer reads the same from a clone as from its original after a deletion ([clones-with-one-identifier.md](clones-with-one-identifier.md)) |
| An archive that lacks an edited table; a bulk deletion after a restore by 0.3.0 | Release 0.3.0 did not write the missing data ([bulk-deletion-after-hung-disks-and-fast-clocks.md](bulk-deletion-after-hung-disks-and-fast-clocks.md)) |
| The review of a killed `ask` of 0.3.0 | It has the ID format and the fields of a review that a program keeps ([released-steps-outlasted-their-document.md](released-steps-outlasted-their-document.md)) |
| Corrupt rows in a set-aside store | Such a row has no reliable owner, and the store can be the only copy ([set-aside-store-kept-names.md](set-aside-store-kept-names.md)) |
| Merges after copies or a sibling restore; a program key under a revoked account key | Restore versions form a list, and an epoch has none. An order by epoch was built, and reverted because it lost edits in the opposite history ([merge-after-copies-reverted-edits.md](merge-after-copies-reverted-edits.md)). The other designs were only examined ([merges-with-a-wrong-order.md](merges-with-a-wrong-order.md)). The README's remedy for a sibling was not run |
| A used matter that the restored backup has as expired | A purge is permanent ([merge-erased-files-that-nobody-deleted.md](merge-erased-files-that-nobody-deleted.md)) |
| A synced file that 0.3.0 deleted | A replacement and a deletion leave a survivor the same state, and losing the only version is worse ([released-survivor-erases-a-replaced-file.md](released-survivor-erases-a-replaced-file.md)) |
| A table with a lost result file | Skipping the file would show an outdated verdict as current. No fix was built ([lost-result-file-blocks-its-table.md](lost-result-file-blocks-its-table.md)) |
| A response that another model's cluster has read as failed | No fix was built ([merge-cuts-a-response-that-was-read-as-failed.md](merge-cuts-a-response-that-was-read-as-failed.md)) |
| The later steps of a paused node's request | No fix was built. Its test covers the deletion, and is not strict, because the pause can make the request fail ([paused-node-ran-later-steps.md](paused-node-ran-later-steps.md)) |
| A review under a deleted one's ID; a key for a review's `POST` | No fix was built. A conversation for each incarnation could leave steps after a deletion ([review-with-a-reused-id-cannot-run.md](review-with-a-reused-id-cannot-run.md), [review-creation-ignores-its-key.md](review-creation-ignores-its-key.md)) |
| A matter's expiry after a clock that was ahead | The fix was undone: a node whose clock is behind reads the same two ages, and erased a new matter ([fast-clock-postponed-a-matters-expiry.md](fast-clock-postponed-a-matters-expiry.md)) |
| An early expiry on a clock that is far behind | A node cannot tell that from a creator's clock that was ahead. A comparison with a majority's clocks was not built ([slow-clock-and-jump-of-cluster-time.md](slow-clock-and-jump-of-cluster-time.md)) |
| A removed link on a mounted subdirectory; a deletion on FUSE | They look like an unplugged drive and a new subdirectory ([sync-deleted-an-absent-subdirectory.md](sync-deleted-an-absent-subdirectory.md)) |
| Changes beside a cut link | A fix passed its tests, but changes the wait that revocations rest on, and was dropped without a model check ([cut-link-delayed-every-change.md](cut-link-delayed-every-change.md)) |
| A background response with a wrong token | A fix failed correct responses beside one faulty node, and was dropped ([background-response-with-a-wrong-token-never-ends.md](background-response-with-a-wrong-token-never-ends.md)). The README's remedy was not run |
| A merge of over 48 MiB of registry | Options were examined, and none was built ([merge-of-a-large-registry-gets-413.md](merge-of-a-large-registry-gets-413.md)) |
| A `duration` with a wrong unit | RFC 3339 skips no unit, and a looser grammar was right as rarely ([duration-had-wrong-units.md](duration-had-wrong-units.md)) |
| A circled option | The text has no notation for it, and a circle also emphasises. Only the warning was built ([circled-option-had-no-warning.md](circled-option-had-no-warning.md)) |
| "minus" after a label; a cell's only bullet | A subtraction, or a loss, has the same text ([loss-was-confirmed-as-a-profit.md](loss-was-confirmed-as-a-profit.md)) |
| Bullet levels against a flat list | A PDF's nested list has the same text ([nested-bullets-lost-their-level.md](nested-bullets-lost-their-level.md)) |
| A line with letters of both directions in a scan or a browser's PDF | A line of the other direction has the same glyphs, and a rule by alignment reversed English lines ([mixed-line-was-read-from-the-left.md](mixed-line-was-read-from-the-left.md)) |
| A retyped word of a script without its OCR language | An English reading of it has the same shapes ([ocr-layer-disclosed-obscured-words.md](ocr-layer-disclosed-obscured-words.md)) |
| A column change between tabs and borders | A label's width can explain the tabs, so two fixes listed false changes. Only the warning remains ([column-change-across-table-formats.md](column-change-across-table-formats.md)) |
| The letter of "K-1", or of a label before words | "$5 M-3 year term" has the same form, and those rules were removed ([label-was-read-as-a-magnitude.md](label-was-read-as-a-magnitude.md)) |
| Page 1 of a file without page breaks | A PDF with one page of small print has the same text. In `extract`, an empty page means an unconfirmed value ([page-one-was-confirmed-without-page-breaks.md](page-one-was-confirmed-without-page-breaks.md)) |
| An RTF deletion that a reset ends | LibreOffice ends it only with its group, and closing one would discard formatting ([rtf-deleted-insertion-read-as-current.md](rtf-deleted-insertion-read-as-current.md)) |
| A tab after a long label, or at default stops; Word's text boxes and drawn lines | They need the text's width and position. Moving text boxes by LibreOffice's layout was reverted ([word-positions-were-ignored.md](word-positions-were-ignored.md)) |
| A long quoted line of a text file | A text file is not rewritten, and a hit is exactly its bytes ([passage-lost-its-quote-marker.md](passage-lost-its-quote-marker.md)) |
| An old follow-up that starts with a summary | No key links it to the turn, so only the latest records are read ([deletion-missed-summarized-follow-ups.md](deletion-missed-summarized-follow-ups.md)) |
| A leading zero, or a point, in a numeric property | A delivered token cannot be retracted, and forcing digits replaces right values ([leading-zero-ended-a-number.md](leading-zero-ended-a-number.md), [number-instruction-replaced-right-values.md](number-instruction-replaced-right-values.md)) |
| Jobs that are planned again at a worker's parent | A fix removed only a third of the stalls, and was dropped ([jobs-replanned-without-a-fault.md](jobs-replanned-without-a-fault.md)) |
| A copy of a table's first row at the top of a page | A repeated heading has the same text ([comparison-listed-page-layout.md](comparison-listed-page-layout.md)) |
| Pauses without a copy | The context has to be fetched or recomputed, at the speed of the links and CPUs. [Spares on disk](../faults-at-full-load.md) cover two lost machines in the simulator, but not every 3-3 partition |

## Without an expected failure

| Issue | Why it has no test |
|---|---|
| The calibration tables of 0.3.0; a matter that 0.3.0 let expire; an earlier release's neutral parameter | Not written for lack of time. Each needs that release's program in that state |
| A joining node of 0.3.0 that fails | It depends on the order of the catalog's pages |
| Simultaneous deletions while nodes run 0.3.0 | It depends on a race, and on that release's [order of markers](tied-markers-never-converged.md) |
| Reads of the last second before a machine's crash | The test would have to crash the host ([crash-lost-audited-reads.md](crash-lost-audited-reads.md)) |
| A disabled account in a directory outage; an admin's access; the audit log's names, omitted sign-ins and repeated entries; a faulty worker's tokens before its audit; a merged person's private records; pairs of conditions without a score; a matter's fair share; a backup's wait after a fifth machine joins | By design, so no other result is specified. An outage must not sign the office out, a client without a key must not fill the log, and an audit before each token would double the work |
| A `background` request after its 503 | A node that is cut off cannot know the outcome. `tests/api/test_unsafe_retries.py` asserts that the reply says so |
| A predecessor that replaced its secret after the restore's inputs | It can reach no restored node, which is the case of the replaced majority's test |
| Missed clauses, greetings that end a selection, invented and miscopied values, passages without a shared word, false findings of `check` | Error rates of real models or on real contracts, which the manual measures |
| Lost leases and stalls; the pause on a falling link; memory with two machines off and in a backup | They depend on real machines' speed or on 200,000 records, and a test of seconds either misses them or fails under load |
| Small bodies and schemas beyond a small budget; a conversation past the 7-bit step | Derived from the code and the 8B model's table, and not reproduced |
| A bulk deletion after hung disks and a wrong clock; a turn's deletion after 100 others on Wi-Fi | Derived from the code, and not reproduced |
| The memory of a large table's edit | It needs 32,000 cells and minutes |
| The quotation check on a full budget | It needs a real model's answer about 2 MiB of text |
| Ordered changes on links that are all slow | It is the capacity of one Paxos sequence, and depends on real time. One queue for each node did not help ([new-slots-starved-a-slow-node.md](new-slots-starved-a-slow-node.md)) |
| Slow downloads on a full budget; a step of 0.3.0 that no result lists; the copies of a killed concurrent sync | Derived from the code, and not reproduced |
| A file that moves twice beside constant deletions; a verdict beside a stalled edit and a refused one, or a node of 0.3.0; reads beyond the audit log's reserve; a move that a survivor cannot complete | They are the limits of fixes, derived from the code ([archive-lacked-a-file-that-moved-twice.md](archive-lacked-a-file-that-moved-twice.md), [edit-removed-a-simultaneous-verdict.md](edit-removed-a-simultaneous-verdict.md), [full-disks-lose-audited-reads.md](full-disks-lose-audited-reads.md), [moves-in-a-restore.md](../moves-in-a-restore.md)). The backup's warning and the reserve's capacity have ordinary tests |
| A read beside the deletion of another copy; a batch's 503 | Derived from the code, and not reproduced ([read-failed-with-another-copy.md](read-failed-with-another-copy.md), [table-edit-was-refused-and-stored.md](table-edit-was-refused-and-stored.md)) |
| Memberships after a start from copies | It depends on how long the originals ran |
| A merge after the restore of an incomplete archive of 0.3.0 | Not written |
| Variants of a documents' issue that has a test: a mail's false charset warning, or its cut after a short line; covered Word text without LibreOffice or its fonts; a large label that touches its word; default tab stops; a left-to-right line with mostly Hebrew letters; a number between two directions; an RTF move that a reset ends; the page of a very full one-page PDF | Not written |
| 32 deletions of turns at once | It depends on the machine's speed |
| The delay before the steps of 0.3.0 are erased | A test of it would race with the erasure |
| The issue under "Tests" | It concerns the tests themselves |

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

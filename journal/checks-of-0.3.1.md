# Checks of release 0.3.1, and the runs that failed

Up to eight builds and test runs shared one 32-core host, at a load of 50 to 200. Each bug's own file has the failed runs of its fix.

## What independent testers found in the fixes

Six testers each read a group of fixes and tried them on the real programs. They found 39 bugs, of which about half were regressions from 0.3.0. All but three, which concern passage selection, were then fixed, two in part.
The worst were a `remove` that dropped a last copy, a restore that dropped a live file, a merge that ignored a revoked program key, and PDF labels that moved up a line.
Every group of fixes had at least two, although its own tests and scripts passed. The cases that a cluster of two releases needs were the most often missed. Their tests need `SEQSPLIT_RELEASED_BINARY`, and CI now builds that program.

They also found six changed tests that had become weaker. Three are strict again. In the others, "1.975,50 €" is completed only under the grammar rules of 0.3.0, a page test is given its expected page, and the German request searches a shorter text. The page test is strict again, and the German request ranks the whole contract, but requires no selection.

Two testers of the repairs found 12 more, of which at least seven were regressions. All 12 are fixed.

## The second series of tests and fixes

Three testers tried 89dd631f for an hour: load and faults, the operator's tools, and the clients. They found 30 bugs, of which six were regressions from 0.3.0. The worst stopped every node for good, after a merge and a join.
Each trigger failed again in the lead developer's rerun, and each control passed. All are fixed but two: a question over a matter omits unread files silently, and `doctor` misjudges a backup's age after a clock was ahead.

Three more testers then tried those fixes for 45 minutes, and found 29 bugs, nearly all regressions. Two incomplete fixes remain, in `sync` and in the merge of program keys, and so do four cases of numbers under a schema.
The repairs were run with the testers' scripts, but most had no 30 minutes of a new tester. No tester ran a table's wait for its memory.

Fixes that no tester tried on the real programs: wrong clocks in merges, survivors of 0.3.0, FUSE mounts, the choice of a standby, the conversion of wrong weights, and several of the page's.

The testers judged these changed tests weaker than their predecessors:

| Test | Difference |
|---|---|
| "1.975,50 €" | It checks the prompt and not the answer. The old inputs equal those in which a valid number must not be replaced |
| An edited follow-up | It is named in `uncertain_ids`, and not deleted |
| A trial's bulk deletion | It no longer covers a restore by 0.3.0, which is a known issue |
| The library after a removal and a join | It waits 30 s for a gap of 4 s, and does not bound that gap |

A weaker test of a PDF's single label was restored as an expected failure, and one of running tables got its earlier load back.

## The third series

Three testers tried 05111505 for an hour, and found 26 bugs: 7 under load and faults, 6 in the operator's tools and 13 in the clients. Three were regressions from 0.3.0: a very large table lost its verdicts, a slow upload reverted attributes,
and upgraded nodes omitted files during an upgrade. The token path had no violation, also in the three failures of 25 sessions with 12,000 tokens on shaped links. Each trigger failed again in the lead developer's rerun, and each control passed.
All have a fix. That of leading zeros, of negative amounts, of a cell's lines, of bullet levels, of quoted mail lines and of a large merge is partial, Word's text boxes and drawn lines only get a warning, and its tab stops are unchanged.

Three more testers tried those fixes for 45 minutes, and found 23 bugs, of which 18 were regressions. All were repaired but two small ones: `compare` lists an unchanged amount beside one that becomes a word, and a row that is removed and added again names erased steps.
The lead developer did not rerun these finds. The last repairs, and the fix of the directory's leak, had no tester.

Fixes that no tester tried on the real programs: cloned drives, audits of a faulty worker, the scores of follow-ups with real models, a bulk deletion after a restore by 0.3.0, a merge of a large registry, a merged audit period,
the 64 missed slots, `extract` after OCR is installed, and the page's Copy, confirmation and hand-over.

Second readers compared the tests that the second series had changed with their predecessors. The route walk's audit check, the German request, the trial's bulk deletion and the removal's gap were weaker, and are strict again. "1.975,50 €" checks an answer again.
Of this series' changes, `number_instruction_test.cc` is weaker by design, because an ambiguous number now gets both of its values. The expected failure of a large setting is no longer strict, because it passes in most runs.

## Failed runs

| Run | What failed | Cause |
|---|---|---|
| `scripts/test`, first | `test_every_link_has_its_file_and_heading` | A wrong anchor in the changelog |
| The same | `test_every_document_reaches_the_model_and_has_its_own_pages` read an empty export | Chromium creates an empty file before it renames the download. The test now waits for content, as the other tests of downloads do |
| Page tests and six OCR conversions, within two minutes | Their processes were killed | The host ran out of memory, under nine processes of the 8B model |
| The build of the main branch, for three minutes | A missing include | Two changes that each built alone |
| The bugs' scripts before 89dd631f: 125 of 136 | A keyed repeat after a file's deletion, a retried upload, and nine of `check`, `compare`, tables and `ask` | Bugs that were still open. They pass now |
| The scripts of earlier releases' bugs: 134 of 136 | One lacked the program of 331a16c. One takes a typed "[comment by ...]" in a text file for a comment | The second [fails by design](bugs/comment-became-contract-text.md) |
| The tests of two releases, by hand, 3 of 6 runs | A question was rarely split with a worker | [The test's model was too fast](bugs/mixed-release-test-was-rarely-split.md) |
| `.ci/run` on 0a790943, under load | `test_running_tables_stay_within_the_memory_bound`, and 5 of 62 repeats with two partial repairs | [A run did not wait for its memory](bugs/working-memory-was-not-reserved.md). Then 42 of 42 passed |
| The same | The set-up of `test_key_gets_no_second_response_after_the_loss_of_a_disk`: all four voters had a copy | Presumably a slow replica's substitute; it did not repeat in 16 runs. The test now takes the last of six responses that has three copies, with the same assertions, which another developer checked |
| The same | The teardown of `test_watch_that_starts_during_an_outage_waits_for_the_cluster` | The test did not end its watcher |
| `scripts/lint` | Two unformatted files, an import order, and `sizeof` of a string | Changes that landed without it. clang-tidy also crashed once, while its sources were being rebased |
| `test_every_clause_and_row_is_read_exactly[pdf]`, for 25 minutes | A clause number moved up a line | A regression of the fix of PDF labels |
| `test_backup_age.py`, in every run of one series | `doctor` gave no warning of a backup from the future | Another change had made that check dead code. Both were removed, and the case is a known issue |
| New tests before they landed | A session's clock offset, a FUSE mount's name, an empty log file, a stale page element, and others | Errors of the tests. Two were real: a 0.3.0 survivor's markers erased a table, and a merge's deferral missed chains |
| The script of a worker whose standby is its parent, twice | Its set-up | The starved worker owned too few sessions, so only the simulator shows that fix |
| Two timings of questions about a clause | Every request was refused | See [where the time goes](where-the-time-goes.md#runs-that-gave-no-table) |
| Both sanitizers on 05111505 | Reports of an unlocked mutex and of leaks | [Code that they could not see](bugs/sanitizers-reported-their-own-blind-spots.md) |
| AddressSanitizer on 2dbe1769 | A leak in the run with a directory. The other test passed, and so did both with ThreadSanitizer | [A real leak](bugs/directory-connections-leaked-memory.md) |
| The bugs' scripts on 05111505: 149 of 151 | A faulty worker was not excluded after three jobs, in 1 of 4 runs | Probably an audit that passed on the first layer alone, which was reproduced and fixed |
| The same | The script of a worker whose standby is its parent timed out | Without the bug it searches for 200 s, which was the run's limit. A copy with a smaller model fails on 0.3.0, and passes now |
| `test_survivor_knows_the_replacements_during_a_backup_hold`, once, and the test of an incomplete archive, 2 of 7 runs | A list just after a restore. The first one's output was lost | A 503 stayed cached for 2 s after the stores had returned. A first guess changed the readiness of `up`, and was undone |
| A setting of 500 KB at 0.5 Mbit/s, 3 of 18 runs | 503 | It stays a known issue |
| `test_identifier_with_a_leading_zero_keeps_its_digits` on e996a48a | 10001 for 7102 | The first version of that fix, which was narrowed |
| Three tests of the released library, twice | They ran a binary from before a rebase | They pass after a build |
| A first test of an abandoned batch, twice | It passed without its fix | The final one fails without it |
| clang-format, after the last repairs | One test file | It landed without the formatter |

`.ci/run` passed on 23976f89, under load. All 151 scripts of the bugs passed on 0b8c7402.

## Cost

With `random:tiny` on four nodes, in three alternating runs, the medians of 8a0513f2 and 89dd631f were 6.86 and 7.63 ms for a request of one token (ranges 6.22 to 7.20, and 6.64 to 7.87),
32.8 and 32.6 ms for a prompt of 2,520 characters, and 70.6 and 64.9 ms for 1,000 tokens. Later fixes were not timed.

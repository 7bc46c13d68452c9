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
Each trigger failed again in their rerun, and each control passed. All are fixed but two: a question over a matter omits unread files silently, and `doctor` misjudges a backup's age after a clock was ahead.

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
and upgraded nodes omitted files during an upgrade. The token path had no violation, also in the three failures of 25 sessions with 12,000 tokens on shaped links. Each trigger failed again in their rerun, and each control passed.
All have a fix. That of leading zeros, of negative amounts, of a cell's lines, of bullet levels, of quoted mail lines and of a large merge is partial, Word's text boxes and drawn lines only get a warning, and its tab stops are unchanged.

Three more testers tried those fixes for 45 minutes, and found 23 bugs, of which 18 were regressions. All were repaired but two small ones: `compare` lists an unchanged amount beside one that becomes a word, and a row that is removed and added again names erased steps.
These finds were not rerun. The last repairs, and the fix of the directory's leak, had no tester.

Fixes that no tester tried on the real programs: cloned drives, audits of a faulty worker, the scores of follow-ups with real models, a bulk deletion after a restore by 0.3.0, a merge of a large registry, a merged audit period,
the 64 missed slots, `extract` after OCR is installed, and the page's Copy, confirmation and hand-over.

Second readers compared the tests that the second series had changed with their predecessors. The route walk's audit check, the German request, the trial's bulk deletion and the removal's gap were weaker, and are strict again. "1.975,50 €" checks an answer again.
Of this series' changes, `number_instruction_test.cc` is weaker by design, because an ambiguous number now gets both of its values. The expected failure of a large setting is no longer strict, because it passes in most runs.

## The fourth series

Three testers tried 00dc368a for up to an hour, and found 30 bugs: 6 under load and faults, 17 in the operator's tools and 7 in the clients. The worst were a node that listed none of a matter's tables as complete, a merge that accepted an unrelated cluster,
a revived matter that confirmed uploads and stored none, and a `sync` that never deleted with a person's second key. A second run repeated 28 of the finds. In 27, the trigger failed and its control passed; that of the starved Wi-Fi node passed too.

22 have a fix. Eight are open, each with an expected failure: changes beside a cut link, a background response with a wrong token, a matter's expiry after a fast clock, audited reads with all disks full, a merge of a very large registry,
and three merges after copies, a sibling restore or a revoked account key. The first three had a fix, which was dropped or undone. Most of the testers' leads were real too, and nine of those are fixed.

Five more testers tried the fixes, for 7 to 20 minutes each, and found 21 bugs, of which 14 were regressions. One would have erased a new matter, and one would have failed a correct response; both changes are gone. Seven were repaired.
Five remain: `sync` keeps and names files in three more cases, "$500 DR ROE" is not confirmed, and a merge can empty the name of a purged person.

A second reader compared the removed lines of all 45 test files that had lost any between 8a0513f2 and 00dc368a, and testers those of later changes:

| Test | Difference |
|---|---|
| A returning majority exits | Its limit had grown from 12 to 30 s. It is 12 s again, and passed 10 of 10 runs under load |
| A Greek word under noise | It had vanished. It is back, and passes |
| The German request | A wait for the encoder in its set-up is 300 s instead of 30 s, like the other one in its file. That stays |
| The expiry of an audit entry without a cluster time | One assertion required the bug, and is reversed. No test now shows that an entry of 0.3.0 expires with its segment |
| The erasure of the steps of 0.3.0 | The expected failure required it at the deletion's reply, and would still fail. Its successor waits for it, and the delay is a known issue |

## The checks of 5c47e6ef

| Check | Result |
|---|---|
| An independent tester's record: 31 minutes, 108 faults, 37,841 calls | No confirmed data was lost. 2 of 1,590 records were wrong, both from injected faulty workers before their audit. The checker failed for 212 calls with a 503 or a timeout: 135 beside at least 22 simultaneous changes, 41 errors of its own, 22 from two bugs (a download at the loss of its holder, and a cancellation beside many changes), and 14 that are attributed to stalls at a load of up to 146 |
| `scripts/faults`: 32 minutes, 64 faults, 4.5 million tokens | No violation |
| 10,000 simulator seeds, and both sanitizers | They pass |
| The scripts of earlier releases' bugs | 135 of 136. The other fails by design |
| Two cores | All C++ tests pass, and the 48 Python files that the fourth series changed |

## The fifth series

Three testers tried 66cc0358 for an hour, and found 30 bugs: 9 under load and faults, 6 in the operator's tools and 15 in the clients. A second run repeated all, and each trigger failed while its control passed.
The worst were a paused replacement that erased a file's last version, a survivor that erases moved files, and search hits that lost their negation at a page break.
15 are fixed, seven in part, and two were wrong advice, which is corrected. Six are open with expected failures; two of those, the moved files and a column change between tabs and borders, only got a warning.

Five more testers tried the fixes for about 30 minutes each, and found 29 bugs, of which 20 were regressions, 16 of them in documents and search. Two fixes were reverted: the order of edits by epoch, and the move of a text box.
The other regressions were repaired, mostly by narrowing a rule. Three are left, at least in part, because the old bugs were worse: page 1 of a very full one-page PDF is not confirmed, a hit can end inside a list after a page break, and 9 of 750 generated PDFs lose a `|` in a narrow justified column.

| Changed test | Difference |
|---|---|
| `test_survivor_erases_no_replaced_file` | It runs the `sync` of 0.3.0. The expected failure had a file without a sync source, which is still erased, with a warning, and has no test |
| The reads with all disks full | Stricter about counts and kills. The documented 3 s are not tested |
| A read beside the deletion of another copy | Its deletion goes through the reader's node and is repeated after a 503. It still fails without the fix |
| New tests of columns, labels and page 1 | They were weakened with the rules that were withdrawn |

The 503 of a table's edit that is stored has no test in the repository. The unit test of a replaced file in an outage, and those of the audit log's reserve, were not seen failing.
All 151 scripts of the bugs passed on 5e0d65db. The tests of `.ci/run` passed on 275f0234, and its clang-tidy was stopped to free the CPUs for the final commit. The last series was not timed.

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
| 10,000 simulator seeds on 00dc368a | Seed 7775: a joined node was never restored | [An old bug](bugs/tied-markers-never-converged.md) |
| `scripts/faults` for 32 minutes on 00dc368a | No verdict after 9 minutes of checking, and a gap of "nan" | [Bugs of the checker](bugs/fault-run-left-records-unchecked.md) |
| Two runs of it for 4 minutes, at a load of over 100 | 503 for concurrent changes of matters, and one record that seemed lost | See the same entry |
| The repaired checker for 32 minutes, on the nodes of 00dc368a | Two `leak` findings, 59 to 69 open files, and nothing else in 66 faults and 6.0 million tokens | The driver killed a node during the idle samples before the load. That cause is inferred from the counts. A copy of the driver waits for "faults may start", and a second reader found it as strict |
| The scripts of two finds, in their rerun, and two test files | Their set-up | Copies of the programs lacked `link_relay` |
| The bugs' scripts on 5c47e6ef: 150 of 151 | One of three tables beside a file's deletion ended with 503, "Too few storage nodes are reachable" | Not found. The host's load was over 120, so a stalled node is the likely cause. The script then passed 10 of 10 runs on that commit and on 00dc368a |
| `mypy` on the main branch, for a minute | A missing annotation | It landed without the linter |
| Four new or changed tests before they landed | A wrong ID, a compared prediction, a new warning and a too sparse noise | Errors of the tests |
| AddressSanitizer on 5c47e6ef, first | A report in the cluster's run | The checkout changed during the build, which mixed two layouts of one struct. It passed after 13 objects were rebuilt |
| `.ci/run` on 66cc0358, and CI's own run | `test_log_has_the_entries_of_a_released_node_with_a_late_clock` | [A sleep that was too short](bugs/clock-offset-test-was-flaky.md) |
| The first of those | `test_leases_survive_saturated_slow_links_and_busy_cpus`: `/health` took over 2 s | Other jobs could use the one CPU to which it pins every node; that cause is inferred. It passed 5 of 5 runs on the idle host, and in CI |
| `.ci/run` on ca40649c, at a load of 40 to 100 | The same timeout, and nothing else | See [the experiment](#the-lease-tests-timeout) |
| `test_core_has_no_io_clock_or_threads`, for 26 minutes | A Boost header in the core | It landed without that test |
| Two new tests, 1 of 8 and 1 of 20 runs under load | An upload's conversion timed out, and a deletion beside 8 MiB got 503 | Starved CPUs. The first needs no conversion, and the second is smaller and repeats its deletion. Then 20 of 20 and 40 of 40 passed |
| New tests and scripts before they landed | A missing converter, a program that was being linked, a paused node that SIGHUP resumed, and a list item that was short enough to join the next sentence | Errors of the tests |
| clang-tidy on the changed files, three times | A string literal of two lines in a test's list | It landed before the linter had run |

On 5c47e6ef's code, `scripts/run` answered its question in a fresh clone. The archive and the installed Debian package each answered one with the checkout hidden.
`.ci/run` passed on 23976f89, under load. On 99e8131f its tests passed, and its clang-tidy was stopped for lack of CPUs. All 151 scripts of the bugs passed on 0b8c7402, and 134 of the 136 of earlier releases' bugs, with the same two exceptions.

### The lease test's timeout

`test_leases_survive_saturated_slow_links_and_busy_cpus` failed in two runs beside other jobs, because `/health` took over 2 s. It passed in CI on 66cc0358, and is unchanged.
Each node has its own session, and Linux divides a CPU between sessions first. A copy of the test measured each request, with more busy loops on the nodes' CPU:

| Busy loops | Requests | Slowest |
|---|---|---|
| 4 in the test's session, as in the test | 1,096 | 0.67 s, and 1.09 s after a lost SYN |
| 40 or 80 in that session | 400 | 0.65 s |
| 20 in sessions of their own | 102 | 0.68 s |
| 40 in sessions of their own | 34 | 2.14 s |

No node lost its lease in any of them. So other jobs on that CPU suffice for the timeout, but it is not shown that the two failed runs had so many.

## Cost

Four nodes of `seqsplit up --threads 4` ran on an otherwise idle 32-CPU AMD EPYC virtual machine. One client sent requests to one node, 40 ms apart. 8a0513f2 and ff385f6e alternated for three runs each.
A figure is the median of the runs' medians, with their range, in milliseconds. The fixes after ff385f6e were not timed.

| Request | Model | Count in a run | 0.3.0 | 0.3.1 |
|---|---|---|---|---|
| One token after a short prompt | `random:tiny` | 100 | 6.6 (6.0 to 6.7) | 7.1 (6.8 to 7.9) |
| One token after 2,521 tokens | `random:tiny` | 9 | 19.8 (19.2 to 21.3) | 23.6 (22.0 to 26.5) |
| Each further token | `random:tiny` | 7 | 0.077 (0.060 to 0.079) | 0.070 (0.068 to 0.107) |
| One token after a short prompt | 350M | 100 | 46.8 (43.3 to 48.3) | 46.1 (45.6 to 53.1) |
| One token after 3,290 tokens | 350M | 9 | 1,148 (1,054 to 1,193) | 1,209 (1,084 to 1,332) |
| Each further token | 350M | 7 | 10.0 (8.6 to 10.2) | 10.2 (8.2 to 11.3) |

Only the first two rows have ranges that do not overlap, so a first token costs about 0.5 to 4 ms more. `sync` [deletes about five times more slowly](bugs/deletion-lost-a-simultaneous-update.md).

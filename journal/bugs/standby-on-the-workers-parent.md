# One crash took a worker's session and its standby

**Found by** the workers tester: after the parent's crash, the stream paused for up to 4.5 s while its prompt was recomputed.

**Cause.** A worker loses its sessions with its parent, but the planner and the owner compared only machine IDs when they chose a standby.

**Fix.** Both rank the parent's machine last.

**What else it showed.** The parent's copy had given its audits their inputs. Without it, a repetition whose inputs an exclusion had erased kept its memory until its timeout, which failed `WorkerWithWrongResultsIsExcludedAndItsSpansAreErased`. An exclusion now drops those samples.

**Cost.** The copy crosses the parent's link twice.

**Test.** `test_no_single_crash_makes_a_workers_session_recompute_its_prompt`. The tester's script was run twice on a busy host, and both times the worker owned too few sessions for its check.

**Later runs.** The script timed out in a run with a limit of 200 s: without the bug, it searches for 200 s. In a further run the worker owned no session, because other programs had its two CPUs and the planner rightly avoided it.
With a smaller model, one CPU for the storage nodes and ten for the worker, the same check shows the fix on real nodes. Release 0.3.0 recomputed 2,611 prompt tokens after the crash, and this release chose the parent for none of the worker's 16 sessions.

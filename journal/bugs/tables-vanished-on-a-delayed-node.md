# A node with a delayed link omitted tables that were being edited

**Found by** the load tester. With 40 ms of delay and eight tables under continuous edits, a list had 0 of 8 tables and `is_complete: true`. With 25 ms, a read of an existing table got 404.

**Cause.** A version that is replaced during a list can be missing from it, with its successor, so a node repeats the list of the changed files. It stopped after ten passes, and returned that table as complete.
It listed one file in each round trip, so each pass had more changes than the last. And every deleted file caused another pass, so continuous edits always reached the tenth.

**Fix.** A table that can lack a successor is never returned: the tenth pass ends with 503. Two changes make that rare. Up to 16 files are listed at once, and a blob whose deletion was known before a pass causes no further one,
because its successor's line was known too.

**Rejected.** A whole list in every pass, as the tester proposed: it is no snapshot either, and takes a round trip for each 100 files.

**Cost.** Up to 15 threads while an owner's changed files are listed. In the tester's load, 185 of 185 lists were right and none was refused.

**Failed run.** The first version of the test passed without the fix, because its 30 edits ended before the tenth pass.

**Tests.** `FileTablesTest.TableHasAnObjectThatIsEditedDuringEachListOrIsRefused`. `ContinuousDeletionsOfOtherFilesCauseNoRefusal` guards the refusal, and passes without the fix.

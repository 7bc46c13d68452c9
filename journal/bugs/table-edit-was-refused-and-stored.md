# A table's edit or verdict got a plain 503, and was stored

**Found by** the tester of histories, with three of six machines off.

**Cause.** The node's cached list was still complete, so the write succeeded. The list after it was incomplete, and its error was returned unchanged, as in [an earlier bug](refusal-denied-a-stored-change.md).

**Fix.** Each 503 after the write of a table or a result says that it was made or can take effect.

**Cost.** None.

**Not fixed.** By reading, a batch's 503 does not say that its first files are attached.

**Test.** None in the repository: it needs six nodes, and depends on the age of a cached list. The finder's script was rerun.

# After joins with a node off, a complete list lacked files

**Found by** the operator tester, by reading. A test of the core then reproduced it.

**How it showed.** With one of three nodes off, a file has two copies. Two nodes join, the third returns, and both holders stop before a repair. The list of files is empty, and says that it is complete.

**Cause.** A list of five stores tolerates two missing ones, because a commit is then on three. A store that joined while a node was off counted as restored at once, although the smaller cluster's files had two copies.

**Fix.** A store whose join raises the number of copies waits for the repairs of all members but a single absent one.

**Failed attempt.** Exempting every unreachable member made the store restored as soon as both holders stopped.

**Cost.** If the fifth machine joins while another is off, lists of responses are incomplete, and backups wait, until those repairs end.

**Test.** `ListAwaitsTheThirdCopiesAfterJoinsWithANodeOff`.

# `restore` accepted an empty `records.db`

**Found by** the operator's tester, by reading the code. It also found that `doctor` recommended backups that cannot rejoin.

**Cause.** SQLite opens an empty file as a new database, which passes every check.

**Fix.** `restore` refuses a store that no node has written to. `doctor` and the manual say that only a current member's backup can be restored.

**Cost.** None.

**Tests.** `test_restore_refuses_an_empty_database`.

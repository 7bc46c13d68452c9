# `doctor` passed after a partial restore had lost records

**Found by** the operator tester.

**How it showed.** Three of six disks were lost. Two nodes joined again, and one was restored from an earlier backup. 40 of 509 records gave 404, and `doctor` passed.

**Cause.** `may_have_lost_records` counted only emptied stores. A backup lacks the later records too.

**Fix.** Stores from backups count as well. If all replaced stores are backups, only the nodes that kept theirs report it. So a restore of every store, whose
result the manual states, still passes.

**Cost.** After such a partial restore `doctor` fails until `doctor --accept-loss`, also if no record is missing. A copied data directory counts as a backup.

**Tests.** `test_doctor_fails_if_backups_replace_stores_of_a_record` and `test_doctor_passes_after_a_restore_of_every_store` in `tests/records/test_record_safety.py`.

The same tester saw `doctor` report one to three lost records after the restore of backups that were taken in turn under load. Every record from before
the first stop was readable, as promised. A later one can be in no backup, so the report stays, and the manual now describes it.

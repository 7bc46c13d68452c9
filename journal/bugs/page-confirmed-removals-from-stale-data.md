# Edit removed, without asking, the verdicts that a colleague gave while its form was open

**Found by** the tester of the clients: three verdicts between the click on Edit and the save of a reworded rule.

**Cause.** The page counted the verdicts that it had read at the click on Edit. A verdict does not change the table's revision, so there was no conflict either.

**Fix.** If an edit removes cells, the page reads the table at the save, and again after each confirmation, until no removed verdict is unconfirmed.

**The same mistake elsewhere.** The deletion of a matter named the file count from when Settings was opened. It now reads the matter again, and asks if that has more files. The page's other confirmations name their object by ID, or send `expected_revision` or `expected_rotation_count`.

**Limit.** A verdict between the page's last read and its write needed [a further fix](edit-removed-a-simultaneous-verdict.md).

**Cost.** One read of the table for an edit that removes cells, and one more for each confirmation.

**Tests.** `test_edit_asks_about_verdicts_from_after_its_form_or_dialog_opened` and `test_deletion_of_a_matter_asks_about_files_from_after_its_form_opened`. Both failed without the fix.

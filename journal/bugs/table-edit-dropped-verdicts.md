# Editing a table dropped verdicts, and offered a private table no files

**Found by** the clients tester.

**Symptom.** A full stop added to a rule removed that column's verdicts without a question. A reader could not add a matter's new file to their private table.

**Cause.** A column's ID is a hash of its text, and a verdict on another rule must not carry over; the editor did not say so. The editor also listed only the files of the table's owner.

**Fix.** The editor asks, with the number of verdicts. A private table's editor can select a matter, and the table stays private.

**Cost.** None.

**Tests.** The last two of `tests/web/test_web_page_table_editor.py`.

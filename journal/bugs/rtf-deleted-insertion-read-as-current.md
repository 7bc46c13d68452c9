# An RTF file's deleted insertion and the source of a move read as current

**Found by** the clients tester, with RTF that was written to the specification. No file from Word was available. Release 0.3.0 has it too.

**Symptom.** Text with `\deleted` and then `\revised` read as inserted. Text with `\mvf` read as unchanged.

**Cause.** LibreOffice keeps only a run's last revision, and ignores moves.

**Fix.** Before the import, `\revised` is dropped from deleted text, and `\mvf` becomes `\deleted`.

**A regression of the first version,** found by the tester of the fix. A move that a reset ends made the rest of the file deleted. Such a move is no longer rewritten, so its source reads as current, as before.

**Still open.** A deletion that `\deleted0` or `\plain` ends, instead of its group, continues to that group's end. An empty group before or after the reset did not end it. Closing a group there would also discard the formatting since the deletion's start, and was not built.

**Cost.** None known.

**Tests.** `test_rtf_deleted_insertion_and_source_of_a_move_are_deleted`, and the expected failure `test_rtf_deletion_ends_at_a_reset`.

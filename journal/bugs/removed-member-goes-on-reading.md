# A removed member went on copying and reading files

**Found by** the access tester. After the removal, a batch copied over 130 of 150 files, and a private review by sections read its file to the end.

**Cause.** A batch checked its sources once. A review's monitor knew only the header's matter, and its steps sent their text inline.

**Fix.** Every read adds the file's matter to [the request's set](../request-access.md), which the monitor and each commit check. A step opens its document's file.

**Tests.** `test_batch_of_copies_ends_with_the_access` and `test_removal_ends_a_private_review_by_sections` in `tests/library/test_lost_access.py`.

**Missed at first.** A tester of this fix found that a resumed private stream outlasted its person's removal. The resume of an unfinished record now opens the matters of its tags. A person who was removed before the resume keeps their private conversation, as for a follow-up. Test: `test_removal_ends_a_resumed_private_stream`.

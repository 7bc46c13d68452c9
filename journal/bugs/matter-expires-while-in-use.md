# A matter expired while people asked about it

**Found by** the access and library testers. A matter was erased 1.5 s after an answer about its file.

**Cause.** Follow-ups, searches of two matters, private reviews by sections and changes of members recorded no activity. A file in two matters renewed only the newer one.

**Fix.** [Opening a file](../request-access.md) renews each of the person's matters that has it. A follow-up renews the matters of its tags, a search each matter that it names, and a change of members its matter.

**Tests.** `test_every_kind_of_question_restarts_the_retention_period` in `tests/library/test_lost_access.py`.

**Missed at first.** A tester of this fix found that a search with `file_ids` and no `vector_store_ids` renewed nothing. It now renews each of the person's matters that has one of those files, through the same function as a question. Test: `test_search_that_names_a_file_restarts_the_retention_period_of_its_matters`.

# A passage's line was wrong in a message that the template trims

**Found by** the author of the fix for `previous_response_id`, which made an input item keep the leading blank lines that a template trims.

**Cause.** `line_index` was counted in what the template printed.

**Fix.** The trimmed lines are added. For a message that the template rewrites, the index is still that of the printed text.

**Test.** `test_line_index_counts_the_lines_that_the_template_trims` in `tests/answers/test_passages.py`.

# A question over a matter omitted words and files silently

**Found by** the clients tester.

**Symptom.** A question after a pasted mail of 110 words found nothing. The page did not say that a matter had a file without text, so "Which tenant pays most?" looked complete.

**Cause.** A query kept its first 64 distinct terms. Only a response header had the warning, and a stored response has no header.

**Fix.** The limit on terms is deleted; that of 2,000 bytes remains. The record's `file_search_call` has `unsearched_file_count`, and the page and its exports warn. The record has no names of those files, which would outlast their deletion.

**Cost.** The first stage takes time for each term, and a query of 2,000 bytes has about 150 to 700. That was not measured on a large matter. A record has one new field.

**Tests.** `test_question_after_many_distinct_words_is_searched`, `test_answer_over_a_matter_mentions_a_file_without_text`.

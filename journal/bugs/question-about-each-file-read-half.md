# A question about each file read half of them

**Symptom.** "Which law governs each of these contracts?" over six files was answered for three. Neither the answer nor the page named the others.

**Cause.** `file_search` took the best 8 passages of the matter, and one contract could have five of them.

**Fix.** With up to 8 files and no `max_num_results`, each file's best passage is added to those 8. The encoder compares at least four candidates of each file.
For any matter, the reply has the IDs of the searched files without a passage, the prompt has their count, and the page names them.

| Option | Why not |
|---|---|
| Spread the passages only for "each" or "which of" | A rule on words fails for other wordings and languages |
| Spread the same 8 passages over the files | A question about one contract of a large matter would lose its second and third passage |
| One passage for each file of any matter | About 130 tokens a file: 30 files would miss the deadline |
| Names in the record | They would outlast a file's deletion. The page reads them by ID |

**Cost.** Up to 7 more passages, which nearly doubles the prompt in the worst case, and up to 28 more embeddings. A question about one contract of a small matter also reads an unrelated passage of each other file; its effect on answers was not measured.

**Limit.** One passage can miss the clause. An answer about each file still needs a review table.

**Test.** `test_file_search_reads_each_file_of_a_small_matter_or_names_it`.

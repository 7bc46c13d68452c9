# A table's row did not say which file it was, or that the file had gone

**Found by** the reviews tester.

| What happened | Cause | Fix |
|---|---|---|
| After `sync` replaced a contract, its row kept "pass", in the export too | A file was looked up only for a missing cell | Every read of a review looks its files up, and warns of one that is gone |
| `Unit 1/lease.txt` to `Unit 3/lease.txt` were three rows, and three documents of a prompt, named "lease.txt" | Only the name was used | One function gives a file's label, from its path. Rows that still have one label get their IDs |
| **Edit** turned "year 1", a line break and "2" into "year 12", and read every cell again | An `<input>` drops line breaks, and a column's ID is a hash of its text | It shows a space, and an untouched input keeps the stored text |

**Cost.** The prompt of a file with a path changes, so its stored context is computed once more.

**Tests.** `tests/reviews/test_table_rows.py`.

## The same in `file_search`

The tester of the clients' fixes found that the model read "Unit 1/lease.txt" and "Unit 2/lease.txt" under one name, and that an answer which named one cited both.
The excerpts, the citations and the index now use the path. An answer with only the name still cites both. The cost: a file that moves to another directory is indexed again.
Tests: `tests/library/test_file_search_paths.py`.
The page's first version of this read `attributes` of every hit, which failed `test_citation_of_a_search_answer_has_the_page_of_its_hit`, whose hits have none.

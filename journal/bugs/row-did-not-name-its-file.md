# A table's row did not say which file it was, or that the file had gone

**Found by** the reviews tester.

| What happened | Cause | Fix |
|---|---|---|
| After `sync` replaced a contract, its row kept "pass", in the export too | A file was looked up only for a missing cell | Every read of a review looks its files up, and warns of one that is gone |
| `Unit 1/lease.txt` to `Unit 3/lease.txt` were three rows, and three documents of a prompt, named "lease.txt" | Only the name was used | One function gives a file's label, from its path. Rows that still have one label get their IDs |
| **Edit** turned "year 1", a line break and "2" into "year 12", and read every cell again | An `<input>` drops line breaks, and a column's ID is a hash of its text | It shows a space, and an untouched input keeps the stored text |

**Cost.** The prompt of a file with a path changes, so its stored context is computed once more.

**Limit.** The excerpts of `file_search` still have only the name.

**Tests.** `tests/reviews/test_table_rows.py`.

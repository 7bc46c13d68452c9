# Compare and Ask showed two files under one name

**Found by** the tester of clients.

**Symptom.** `signed/lease.txt` and `draft/lease.txt` were both "lease.txt", so nothing showed which was the old version.

**Cause.** The page used the `filename` of a file's text, and the list and the prompt use its path.

**Fix.** `GET /v1/files/ID/text` also returns that path as `label`, and the page shows it.

**Tests.** `test_compare_and_ask_name_files_by_their_paths`.

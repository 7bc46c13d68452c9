# A large table lost its cells and verdicts, and its reads exceeded the memory bound

**Found by** the load tester, with 1,000 rows and 32 columns that were reworded nine times.

**Symptom.** 2 of 9 confirmed verdicts remained, and no cell. Eight simultaneous reads of such a table took 835 MB, against a bound of 529 MB.

**Cause.** A write merged all files of results into one, with those of removed columns. The reader's limit of 2 million JSON values, which guards against uploads that 0.3.0 accepted, then ignored that file, and the next merge erased it. Results had no reservation.

**Fix.** The limit grows with a file's size, by one value for 8 bytes, which no file of results reaches. So a large file that is already stored opens again. A file of over 512 KiB is not merged again.
A read keeps only the results of current cells, and a verdict only its own. A read, an export and a run reserve 12 times the results' bytes.

**Rejected.** Dropping the results of removed columns in a merge would lose those of a concurrent edit, and the verdicts that return with a column's earlier text.

**Cost.** A large table has about one file for each 512 KiB of results. Its read can get 503 for memory.

**Still open.** The reply to an edit has no reservation, because the edit is already stored.

**Tests.** `StoredObjectTest`. The tester's two scripts take minutes, and are not in the repository; the reservation has no other test.

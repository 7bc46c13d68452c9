# `sync` stored Word's previous version, and two first syncs created two matters

**Found by** the clients tester.

| What happened | Cause | Fix |
|---|---|---|
| Word's leftover `~WRL0001.tmp` took the file's ID and stayed searchable | It counted as a move | `~*.tmp` is a hidden name |
| The page uploaded a directory's recycle bin | It had a shorter list of names | It has the same names, and a test compares the two |
| Two syncs at once each created the matter, and later runs failed | A list, and then a creation without a key | The creation has an `Idempotency-Key` from the name. If that returns a matter that has been renamed, the next key is used |

**Rejected.** Hiding every `*.tmp`. The sync deletes the stored files of a hidden name, and a directory can have that ending.

**Tests.** `test_previous_version_that_word_leaves_is_not_synced`, `test_page_and_sync_skip_the_same_files` and `test_concurrent_syncs_create_one_matter`.

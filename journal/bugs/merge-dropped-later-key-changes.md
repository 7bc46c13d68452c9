# A merge dropped a replacement program key, and an update of a key

**Found by** the tester of the access repairs, and from a lead of theirs.

| After the backup | Result of the merge | Cause |
|---|---|---|
| A program key was revoked, and another created | The second key did not exist | It reused the slot, which the merge emptied whenever the source had another hash there. A regression of the fix that lets a revocation outrank a confirmation |
| A program key was created, and `keys confirm` preceded the merge | The same | Only the confirmation of an account key marked program keys as unconfirmed, so a later one was dropped |
| `keys update`, and `keys confirm` preceded the merge | The deadline was the backup's | The confirmation rewrites the whole entry, which then outranks the old cluster's |

**Fix.** A restored slot takes the source's later value, not an empty one. A program key of an enabled account is merged as unconfirmed. A restored API key has a `source_version` as a slot does, which an update in the new cluster removes, and a later entry of the source replaces only its deadline. Source versions are compared without the cap of a restore, under which two later entries were equal.

**Rejected.** Writing a confirmation with the entry's version plus one. A merged purge keeps a person's newer records only because their confirmation has a version of the new cluster.

**What the tester of this fix found.** The replacement was still dropped if the new cluster had repeated the revocation. The emptied slot of a restored key now keeps its ID and `source_version`. At first a merge ranked such a slot by its own later version, so the new cluster's own backup erased the replacement again.

**Limit.** If both clusters have put a new key into one slot, the new cluster's stays.

**Test.** `test_merge_adds_the_changes_after_the_backup`.

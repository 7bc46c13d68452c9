# After a rotation, an upload with an earlier Idempotency-Key was confirmed and not stored

**Found by** the tester of histories, without a fault. The reply had the file of the earlier key, whose download got 404. Other bytes got 422. Release 0.3.0 ignores the header, and stores the file.

**Cause.** The digits by which a repeat finds its file depended only on the person and the header, although a new key opens none of the person's earlier uploads.

**Fix.** For an upload outside any matter, they also depend on the key's `first_readable_rotation`. That separates the locks of unfinished attempts too, which a filter of the search would not. A matter's files and batches are open to each of its members, and the search for a matter already covers only those that the key opens.

**Cost.** None. After a handover, a repeat of an upload from between the rotation and the handover stores a second file.

**Test.** `test_idempotency_key_from_before_a_rotation_stores_a_file_for_the_new_key`.

# A merge dropped a program key whose slot both clusters had used

**Found by** the tester of the access repairs. After a backup, the old cluster created key A and the restored one key B. The merge kept only B.

**Cause.** Both took the person's first free slot, and the later cluster's entry wins.

**Fix.** The names of the slots that a cluster fills contain its restore version, so no two clusters write the same one. The limit of 16 counts keys instead of slots.

**Rejected.** Moving the key to a free slot during the merge. A reused slot has no trace of the key that was revoked in it, so the merge would also bring back each key that the new cluster had revoked and replaced, and a repeated merge would need the key's earlier slot. A slot for each key: the registry never forgets a name, so one person could grow it without a bound.

**Cost.** Up to 16 more registry entries for each person and restore. After a merge a person can have over 16 keys, and creates none until they have fewer. A node of 0.3.0 accepts these keys, but still fills the first cluster's slots.

**Limit.** If a node of 0.3.0 has created the restored cluster's key, the old cluster's key in that slot is still dropped. That slot has no trace of a revocation, so the rejected move is the only remedy.

**Test.** `test_merge_keeps_the_later_program_keys_of_both_clusters`.

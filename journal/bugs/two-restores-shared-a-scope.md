# A key opened the records of another restore of the same backup

**Cause.** A rotation without a handover set `first_readable_rotation` to 1,000 for each restore. Two restores of one backup both chose 1,000, and a key opens the records with its own value.
Deleting a conversation also covered every greater value, whose records the key cannot read.

**Fix.** No counter can differ between two clusters that never met, so a restored cluster draws a random value of 31 bits. Only a key with the value 0 deletes in other scopes.

**Rejected.** Renumbering at the merge: the value is in each record's metadata, conversation hash and generation ID.

**Second cause.** Generation IDs held only 16 of the bits, so for one pair of keys in 64,536, "delete all" also covered the other key's records.
They now hold all 31, so a key deletes exactly the records that it opens. That leaves 29 random bits, and an ID that the catalog knows is drawn again.
The value cannot be in the generation's catalog entry instead, because a holder rebuilds a lost entry from the ID alone.

**Tests.** `test_key_without_a_handover_opens_no_record_of_another_restore`, `EmptyIdErasesNoRecordOfAScopeThatDiffersInOneBit`.

# A second merge dropped a program key

**Found by** the operator's tester. A merge brought a program key's revocation. The merge of a survivor then lacked the next key of that slot.

**Cause.** The first merge stored the source's empty value at the restored cluster's version, so the slot looked as if that cluster had emptied it.

**Fix.** The emptied slot keeps the version of the source's write, as it does after a revocation in the restored cluster.

**Cost.** None in speed or format.

**Test.** `test_second_merge_fills_the_slot_that_the_first_has_emptied`.

# `merge` erased an input that was named like its temporary directories

**Found by** the operator's tester, with a survivor's copy in `/var/tmp/seqsplit-merge-pc3`.

**Cause.** Every directory with that prefix counted as the remains of an interrupted merge.

**Fix.** The name must end in exactly the 16 hexadecimal digits that a merge generates.

**Test.** `test_merge_continues_after_its_node_is_killed`.

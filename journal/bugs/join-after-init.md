# `join` after a mistaken `init` joined nothing

**Found by** the operator's tester.

**How it showed.** `join` reported success, and the node stayed a cluster of its own.

**Cause.** `join` compared member lists, and that of a node that never ran is empty. The cluster ID was only in `records.db`.

**Fix.** The seed reports its cluster ID. `join` refuses a data directory with another one, and names what to move away. A member whose
known peers have all been replaced can now repeat `join`, which the old comparison refused.

**Cost.** None.

**Test.** `test_join_refuses_the_data_directory_of_a_mistaken_init`.

# An absent node undid the joins and removals that followed a restore

**Found by** the operator's tester.

**How it showed.** A laptop slept through a restore of all storage nodes, two joins and two removals. When it woke, the cluster took its membership, which had no majority left.

**Cause.** A restore moves the slot number back, and a node adopts any greater slot. The laptop had seen 40 admin changes that the backups lacked.

**Fix.** The first slot of a change of membership skips ahead to the Unix time in milliseconds, so it exceeds the slots of every earlier history. An epoch has 48 bits of slots in place of 32. Within one history,
safety needs only that slots grow, so the Spin models are unchanged.

**Rejected designs.** Ignoring the slots of `--lend-only` nodes leaves the same fault with a storage node that was off. Skipping at every slot would let any admin change on a lone restored node replace the
membership of a running cluster.

**What remains.** If the lost history's last change of membership has a later time, from a clock that was ahead, that history still prevails.

**Cost.** A few bytes in each status.

**Test.** `JoinAfterARestoreOutranksTheSlotsThatAnAbsentNodeBringsBack`.

# A proposer that missed many slots undid later changes

**Found by** the load tester, by reading. A test of the core then reproduced it.

**How it showed.** A node proposes an ordered change, the voters accept it, and their replies are lost. Another node completes it, and writes the same key 64 more times. The first node then proposes its change again, and undoes them. Library edits fill 64 slots within seconds.

**Cause.** A proposer recognises its chosen change by its ID among the configuration's last 64. It took an absent ID for a lost slot.

**Fix.** If its slot is over 64 slots old and the ID is absent, the change fails as unconfirmed.

**Rejected.** A longer list only moves the limit, travels in every quorum request, and is cut to 64 by nodes of 0.3.0.

**Cost.** Such a request gets a 503 which says that it can have taken effect.

**Test.** `ProposerThatMissesManySlotsDoesNotApplyItsChangeAgain`.

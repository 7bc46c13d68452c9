# Deletions that waited for a lock blocked reads

**Found by** the load tester, by reading.

**How it showed.** While eight deletions of one person waited for a lock, that person's lists and questions waited too. Sixteen, of two people, held all threads.

**Cause.** Deletions of tables, checklists and replaced files ran on the threads of reads, so that no upload on a full disk delays them. They have since taken locks.

**Fix.** They have a pool of their own.

**Cost.** Sixteen idle threads.

**Test.** `test_waiting_deletions_delay_no_read`.

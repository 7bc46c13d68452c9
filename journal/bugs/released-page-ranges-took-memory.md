# The page ranges that 0.3.0 stored took memory outside the budget

**Found by** the fixer of the memory bound. A text of a million pages has 2 MB, and release 0.3.0 stored 45 MB of ranges with it. Each read joined all parts, and reserved only the text's size.

**Cause.** The parser skipped the ranges, but only after they were in memory.

**Fix.** That release wrote the ranges first. They are now dropped after each part.

**Cost.** None. The parts are still fetched.

**Test.** `test_stored_ranges_take_no_memory`.

# A second restart stopped an open table

**Found by** the tester of reviews.

**Symptom.** In a rolling restart, the table stopped with "This node is leaving".

**Cause.** A review's stream never counted as progress, so the retry timeout ran from the first failure.

**Fix.** A new result counts, and so does a stream that stays open for 5 s, because one cell can take longer than a restart. A repeated result does not: each stream starts with the stored ones.

**Tests.** `test_table_continues_after_lost_streams_while_it_progresses`.

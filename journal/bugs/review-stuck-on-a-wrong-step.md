# A review could never pass a step with a wrong token

**Found by** the load tester. A node had a memory error during a step, and restarted. Each later run got 500 `data_corrupt`.

**Cause.** A step's `Idempotency-Key` derives from its request, so each run resumed the record that no node could continue. The same applied to one of another numerics version. A cancelled record's partial text became the step's result.

**Fix.** The run repeats such a step with a random key, at most twice.

**Rejected.** Numbered keys: a machine that stays faulty would use them up for all later runs. Deleting the record: `verify` needs it to name the fault.

**Test.** `test_step_whose_record_cannot_be_finished_is_made_again`, with a cancellation. The memory error was checked with the tester's script.

**Cost.** A repeated step has a random key, so a later run cannot reuse its record.

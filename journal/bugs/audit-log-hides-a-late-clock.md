# The audit log hid every entry of a node whose clock was reset

**Found by** the operator tester. With a clock three years behind, a node's download and deletion were in no query, and the log called itself complete.

**Cause.** A query applied the retention period to an entry's wall-clock time alone. The stores expire by both clocks.

**Fix.** An entry also stores the cluster time, and a query hides it only once the period has passed on both. An entry from a node's first second has no cluster time, and stays until its segment expires. The entry still shows its node's time.

**Tests.** `test_log_has_the_entries_of_a_node_whose_clock_was_reset` in `tests/operations/test_audit_log.py`, and `EntryExpiresOnlyIfItPrecedesBothTimes`. A first version of the former failed because it set a period below the minimum.

That test then lost its check of the expiry, as a tester noticed. It has it again, with the minimum period of a minute.

# An absent node undid changes that followed a restore

**Found by** the operator's tester, with a suspended `--lend-only` laptop.

**How it showed.** All storage nodes were restored, and an administrator then raised the accuracy floor and rotated a key. When the laptop
resumed, the floor of the lost time came back. The person had two valid keys, and one outlasted a purge.

**Cause.** Registry versions are cluster time, which a restore moves back, so the older write won. And a rotation could revoke only the keys that it saw.

**Fix.** A store that catches up without a quorum of voters, or enters a new epoch, adds the wall clock to all later registry versions.
A rotation, revocation or purge also writes which of the person's keys is valid, and authentication checks that for rotated keys.

**Rejected design.** Dropping the laptop's catalog would also drop revocations that only it still has.

**Cost.** One more registry read for each request with a rotated key. The order across a restore needs wall clocks that are right to within the time that the restore takes.

**Tests.** `WriteAfterARecoverySupersedesOneThatAnAbsentNodeBringsBack` and `test_suspended_laptop_undoes_no_change_that_follows_a_restore`.

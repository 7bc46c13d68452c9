# One failed check of the directory stopped every revocation

**Found by** the access tester. After the only admin left a group of the class `groupOfMembers`, that admin kept their rights, and a disabled account kept its keys. A replica that accepted the bind but failed each search had the same effect, and blocked sign-in.

**Cause.** The sync was all or nothing: an empty group counted as unreadable, and any failed search discarded every result. Failover covered only the connection and the bind.

**Fix.** Each account is decided by itself. A failed check leaves only that account, or the access that the unreadable group can have given, as it is, and `doctor` names it. Sign-in and the sync run their whole operation on one server after another, and the sync takes the result with the fewest problems.
An empty group is told from an unreadable one by a negated filter: a test of a hidden attribute is Undefined, and so is its negation (RFC 4511).

**Wrong guess.** That a group's class says whether it can be empty. Other servers and schemas allow an empty `groupOfNames`.

**Cost.** Up to two searches for each group in each check, and while a group is unreadable, every node syncs with every server.

**Tests.** In `tests/sign_in/test_directory_sync.py`: `test_last_member_of_a_group_loses_access`, `test_unreadable_group_keeps_its_members_and_stops_no_revocation`, `test_unreadable_admin_group_does_not_keep_a_removed_user` and `test_sign_in_and_sync_fail_over_from_a_faulty_replica`.

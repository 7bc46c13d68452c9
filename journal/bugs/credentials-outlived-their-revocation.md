# A program key made its own successor, and a restore revived revoked ones

**Found by** the access tester, and by a review of the restore.

| What happened | Cause | Fix |
|---|---|---|
| An admin's program key rotated its own person's key, and got a permanent key with their records | The rotation took any caller with the person's ID for the person | A program key cannot rotate or link its own person |
| `keys confirm` after a restore, or after a start from copies, enabled program keys and sessions that had been revoked since | It confirmed the account key, which they all name | That confirmation ends the sessions, and each program key then needs `keys confirm` with its own ID |
| A start from copies revived a revoked enrolment | Only API keys were disabled | The same step expires every enrolment, and `workers renew` confirms one |
| A purge left the names of program keys and the addresses of sessions | It did not empty the person's slots | It does, also in a merge |

The confirmation is the one step that a restore, a merge and a start from copies all need, so the rule is there.

**Rejected.** Dropping all program keys in a restore. Every program would need a new secret, also where nothing was revoked.

**Cost.** One command for each program key and enrolment after a restore or a move of most directories. The slots of people whom 0.3.0 purged are not emptied.

**Changed tests.** `test_all_directories_move_at_once_and_a_returning_original_is_set_aside` expected the worker back without a renewal, and `test_restore_and_merge_keep_people_but_enable_no_unconfirmed_key` a program key after `--all`. They now assert the expiry and the refusal first, and then confirm.

**Tests.** `test_program_key_cannot_create_another_key_of_its_person` and `tests/sign_in/test_restored_credentials.py`.

**What the tester of this fix found.** The confirmation rewrote the key's slot, so a later merge ranked the old cluster's revocation below it. A restored key now keeps the version of its source's entry, and a later entry of that source empties the slot (`test_merge_after_a_confirmation_revokes_the_key`).

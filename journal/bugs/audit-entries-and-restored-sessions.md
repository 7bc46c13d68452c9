# The audit log stored a key, and a restore revived a session

**Found by** an independent tester who followed the manual with slapd, and read every entry.

| Observation | Cause | Fix |
|---|---|---|
| `keys revoke` with the key in place of its ID got 404, and put the valid key into the log, where every admin could read it | A path's ID was copied as sent | The function that bounds each text of an entry also redacts keys |
| `settings.set_directory` had empty `urls`, `user_groups` and `admin_groups` | Only arrays of IDs were copied | These three are too |
| 13 of 18 `person.disable` entries were `unknown` | A query recognized an entry's final copy by its HTTP status, which a sync lacks, so the random order of the copies decided | An outcome also marks the final copy |
| A person who signed in before the next sync became an admin without a trace | The sign-in applied the role, so the sync found no change | `session.create` has the role and the username |
| A session that was signed out after the backup worked again after `keys confirm` | Sessions were merged like program keys | No restore or merge adds a session |

Program keys still come back, because their loss would stop programs that nobody watches.

**Cost.** One sign-in per person after a restore.

**Tests.** `tests/sign_in/test_audit_entries.py` and `test_restore_and_merge_keep_people_but_enable_no_unconfirmed_key`.

## The fault run

Five `random:tiny` nodes ran in network namespaces on three CPUs, with a sync interval of 2 s. Four clients signed in, created keys and revoked both on random nodes, and three used them.
Each fault lasted 9 s, and an account was disabled at its start: a 2-3 partition, a one-way one, one with a node on both sides, a pause, two kills, an emptied disk, a restart of all, and a paused slapd.

Of 4,386 requests with 648 credentials, none succeeded after a confirmed revocation, and none got 401 before a revocation was sent. No account became two people.
Each disabled account got 401 on every node 3 s after the recovery, and every node listed an entry for each of the 947 confirmed changes.
A second run after the fixes gave the same result, with 4,229 requests and 935 changes. Its nine accounts had 19 `person.disable` entries, because several nodes can sync at once.

# Disabled accounts kept their keys, and members could not sign in

**Found by** the access tester, with OpenLDAP and with Samba's domain controller.

| What happened | Cause | Fix |
|---|---|---|
| On a hardened Active Directory, a disabled account kept its keys, and `doctor` passed | An absent `userAccountControl` read as 0 | It is an error of that account's check and sign-in. `directory set` needs it of two accounts, because the service account always reads its own |
| `pwdEndTime` with a UTC offset ended access hours early or late | It was compared as text | It is parsed as a GeneralizedTime |
| `shadowExpire: 0` disabled nobody | An absent attribute also read as 0 | A present 0 is expired; -1 is not |
| Only the first `uid` matched `memberUid` | One value was read | Every value is searched |
| Domain Users inside the user group admitted nobody | The primary group was compared only with the configured group | The primary group is found by its SID, and its nested memberships count |

**Rejected.** `tokenGroups`. It needs another permission, and omits distribution groups, which work today.

**Cost.** On Active Directory, three searches for each group that an account is not in, instead of one. An account with `shadowExpire: 0`, which some systems use for "never", now loses its access.

**Tests.** `test_expiry_counts_offsets_and_day_zero`, `test_every_uid_matches_a_posix_group`, `test_nested_primary_group_and_unreadable_account_status` and `AccountStatusTest`. The Samba tests now enter a network namespace themselves, so `scripts/test` runs them.

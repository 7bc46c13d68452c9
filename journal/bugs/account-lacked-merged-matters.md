# An account lacked the matters of its merged person

**Found by** the tester of [the fix for an account with two people](merge-gave-an-account-two-people.md), from the code. It had no test.

**Cause.** The merge resolved an account only when the other person's key was valid and new to the cluster. That missed three cases, all without a warning.

| Case | Fix |
|---|---|
| A second merge adds a membership of a person whom the first has resolved | The revoked key's entry names the account. A later merge whose source still has the link copies the memberships that it adds |
| The source had revoked the account key, which only ends sessions. Both people then stayed linked | It is resolved like a valid key |
| The cluster itself has revoked, rotated or unlinked the other person | A warning names the person and the number of matters |

**Rejected.** Copying in the third case: what either side has revoked stays so. Copying all memberships in the first: after `keys rotate --hand-over-records`, somebody else can have joined matters as that person.

**Limit.** A removal of the account's own person from a matter takes precedence, also if an earlier merge has copied that removal.

**Cost.** The entry of such a revoked key has a new field, `merged_account_id`.

**Test.** `test_account_joins_the_merged_matters_of_its_other_person_or_has_a_warning`. Its first run failed in its set-up, because `keys revoke` takes the ID of a key and not of a person.

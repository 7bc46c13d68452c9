# A merge gave one account to two people

**Found by** the operator's tester. One cluster linked an account to a person, and a sign-in to the other created a second. After the merge the account opened only the second, and nothing listed the first one's matters as orphaned.

**Cause.** The merge compared keys, not accounts.

**Fix.** The person of the running cluster keeps the account, and joins the other's matters. The other's key is revoked and unlinked, and the merge names the command that opens their private data.

**Rejected.** Making them one person: each record's ID covers its owner. Preferring the linked person: it would sign out somebody who has worked in the new cluster for weeks, and hide that work.

**What the tester of this fix found.** A later merge removed the original membership, and its copy stayed. A copy now names its original and follows its merged changes, until somebody changes the copy. It also ends if a source has purged or unlinked that person. And a person whose sessions an admin had just revoked did not count as having the account; they now do.

**Cost.** A copied membership has a new field in the registry, which names its original.

**Limit.** The other person's private conversations and files need their own key, and their program keys end.

**Test.** `test_account_with_a_person_in_each_cluster_opens_the_matters_of_both`.

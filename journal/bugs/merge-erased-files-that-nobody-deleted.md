# A merge erased files that nobody had deleted

**Found by** the operator's tester, in two forms.

| How it showed | Cause | Fix |
|---|---|---|
| The old machines ran on unused, so a matter expired there. The merge erased its earlier files in the new cluster, which used it | An expiry wrote the same purge marker as a person's deletion | The marker's value states an expiry, and a merge omits it if a later cluster has used the matter. The markers that stores add for its records are not merged either |
| The old cluster replaced version A by B, and the new one B by A. The merge left neither | Each replacement was checked only against the inputs, in which its successor was whole | The node omits the markers that form a cycle with its own. A cycle within the inputs keeps all its versions, without the manifests that name a successor |

**Rejected.** A registry entry for the expiry: it would be merged without its purge, and then hide a person's later deletion. Omitting only the marker that closes a cycle: the version that remains can be one that the inputs lack.

**What the tester of this fix found.** A restore ignored a cycle even if one of its versions was deleted or replaced by a further one, and so listed a deleted file again. Such a cycle now applies (`FileIndexTest.CycleWithADeletionOrAFurtherVersionKeepsNoMember`).

**Limits.** If the running cluster has the expiry and the merged one has used the matter, the matter stays erased, because a purge is permanent; `tests/known_bugs/test_known_merges.py` has that expected failure. An expiry by a node of 0.3.0 still counts as a deletion. If one cluster replaces A by B and the other deletes B, neither stays, because each was deleted by somebody.

**Tests.** `test_merge_erases_no_file_that_nobody_deleted` and `FileIndexTest.OnlyTheReplacementsOnACycleAreIgnored`.

**Cost.** The purge markers of a matter that expires have the value "expiry", which 0.3.0 ignores.

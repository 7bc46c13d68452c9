# Three merges that order two histories wrongly

**Found by** the operator's tester. **Open.** [One fix for the first](merge-after-copies-reverted-edits.md) was built and reverted. Each design below was examined in the code, and none was built.

| How it shows | Cause | Why it is open |
|---|---|---|
| After a start from copies of all data directories, a merge of a later archive reverts the edits, verdicts and memberships since that start. Its deletion of a matter or a person covers the newer files too | The copies have the same restore version, and continue from their own revisions and cluster time | A new epoch would need a restore version. But the other epoch can still return and prevail, and every move of all directories would then refuse merges and cap versions as a restore does |
| After the merge of another restore of the same cluster, a merge of that cluster ignores its later changes, such as a member's removal | The sibling's restore version now caps the source's entries, below those that an archive brought without that cap | Restore versions form a list and not a tree. A cap at this cluster's own version would put the source's entries above the sibling's. So would ignoring the restore versions that a merge added, and the source's erasure of a matter would then hide the sibling's files in it |
| A merge ends a program key of the restored cluster, if the old cluster had ended that person's sessions | The key is bound to the account key that the old cluster revoked | Binding it to another account key would undo a revocation, and the source need not have a later one. The merge now names each such key |

**Tests.** Expected failures in `tests/known_bugs/test_known_merges.py`.

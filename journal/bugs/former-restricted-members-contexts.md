# A restricted person's contexts reached workers after they left a matter

**Found by** a review of [the earlier fix](restriction-missed-earlier-contexts.md), which named it as a limit. A revoked key of a restricted group had the same effect.

**Cause.** A matter kept its cache scope when its last restricted member left, and that scope was then allowed on workers.

**Fix.** A removal leaves an empty member entry. While such an entry, or a revoked key, is of a restricted person, the matter's plain scope stays off workers, and its new requests get a scope that no restricted person has written to.

**Rejected.** Keeping the whole matter off workers for good, which costs capacity for text that its members now send themselves.

**Cost.** The matter's files are read once more.

**Limit.** A purge erases a person's group, so only a restriction by ID outlasts it.

**Test.** `test_matter_does_not_reuse_the_contexts_of_a_former_restricted_member`.

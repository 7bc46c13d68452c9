# A private question and attachment entered the matter's cache

**Found by** the access tester. A colleague who sent the same bytes got 1,728 of 1,786 tokens as cached.

**Cause.** Three places chose the cache scope, and two saw only stored files. In a matter's scope, the whole prompt was shared.

**Fix.** One function chooses the scope from the owners of all files. In a matter's scope, [only the blocks of the leading stored files](../private-keys-in-a-matter-scope.md) are shared.

**Tests.** `test_private_text_is_cached_only_for_its_author` in `tests/library/test_file_contexts.py`.

**A regression of the first fix.** A tester found that a private question stalled until its deadline on a worker whose parent had 0.3.0, which replaces the private keys. While such a worker is connected, a new request now has the keys of 0.3.0, and so that release's leak. Keeping it off workers would refuse a request that needs their memory, and a private scope would lose the matter's restriction from workers. Only a request that was admitted before such a worker connected is planned without workers. Test: `tests/library/test_mixed_releases.py`.

**A weakened test.** To tolerate the planner's splits, the test had come to allow 64 cached tokens of a private text, and to repeat until a prompt was reused. It now drains one of its two nodes, and again requires 0 tokens and a reuse at the first attempt.

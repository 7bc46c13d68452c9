# A private question and attachment entered the matter's cache

**Found by** the access tester. A colleague who sent the same bytes got 1,728 of 1,786 tokens as cached.

**Cause.** Three places chose the cache scope, and two saw only stored files. In a matter's scope, the whole prompt was shared.

**Fix.** One function chooses the scope from the owners of all files. In a matter's scope, [only the blocks of the leading stored files](../private-keys-in-a-matter-scope.md) are shared.

**Tests.** `test_private_text_is_cached_only_for_its_author` in `tests/library/test_file_contexts.py`.

# A deletion erased every document with the same system prompt

**Found by** the API tester and the history tester. A colleague's `store: false` request took the cached tokens of an unrelated contract from 4,096 to 0.

**Cause.** The key of a document was that of its first 64 tokens.

**Fix.** The [document](../../docs/internals/span-files.md#owners) is the whole prompt without its end, and a deletion erases those that its prompt starts with.
A span stays while another document has all its tokens, so the spans of a long system prompt stay too. A key from the first
user message would have failed for a document in the system message, and for texts after a common instruction.

**Cost.** A text of under about a quarter of its prompt, or under 192 tokens, counts as a question on what precedes it. This first
left the spans of [later turns](erasure-missed-later-turns.md).

**Tests.** `test_deletion_erases_only_its_own_document` and `WorkerErasureTest`.

# A prefill kept the context of a deleted document

**Found by** the tester of the store's fixes. After a question on a lease, a prefill of that conversation with a second file, and the deletion of the only record,
a new question had 3,456 cached tokens of the lease. Release 0.2.0 erased them; the [narrower erasure](deletion-erases-other-documents.md) did not.

**Cause.** A longer prompt owns its spans until its own record is deleted, and a prefill has none.

**Fix.** A prefill's owner has the keys of its prompt's prefixes. The deletion of a stored record removes its person's prefills that start with its document.
A colleague's deletion and a `store: false` request do not, because the document of a short request is the common system prompt.

**Cost.** Deleting a short chat erases that person's prefills with the same long system prompt, if no question has used them yet.

**Still open.** A follow-up that is refused or abandoned before its first token has no record either, and its workers cannot tell. Treating every longer prompt as a
prefill would again erase all of a person's documents with one system prompt. Its spans expire after an hour.

**Tests.** `test_deletion_erases_a_prefill_that_extends_its_document` and `test_prefill_outlasts_other_deletions` in `tests/records/test_context_erasure.py`.
`test_deletion_erases_an_abandoned_follow_up` is expected to fail.

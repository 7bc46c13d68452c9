# A deletion left the context of later turns

**Found by** the storage tester. After the deletion of a conversation's only record, a follow-up that had been refused or abandoned kept its context cached for an hour.
A conversation that had grown by over an eighth also kept its spans and files after an early turn was deleted.

**Cause.** An erasure removed only the owners whose document was a prefix of the deleted prompt. Only prefills named their own prefixes.

**Fix.** Every owner and every file names its prompt's prefixes, and deleting a stored record removes its person's owners that start with its document. A prompt without a whole
block had no document, so it now has keys at steps of 8 tokens. A file of release 0.2.1 names no prefixes, and goes with any deletion of its person.
Erasing all of a person's contexts would be simpler, but one deletion would then cost every other document's cache.

**Cost.** The next question of such a conversation is computed again. Deleting a short prompt erases its person's contexts with the same system prompt, and under 16 tokens all of them.
An owner takes about 500 more bytes in messages and files.

**Tests.** `test_deletion_erases_an_abandoned_follow_up`, `test_deletion_of_an_early_turn_erases_the_grown_conversation` and `test_deletion_of_an_early_turn_erases_the_files_of_a_later_one`.

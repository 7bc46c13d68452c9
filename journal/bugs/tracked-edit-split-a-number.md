# A tracked edit split a number

Found by the clients tester. "$1 million", edited to "$150,000", read `$1 [deleted: million] [inserted: 50,000]`, and the model answered $50,000. "£" and "ü" also ended a word.

**Cause.** `WidenChanges` found words in the stored text, where a deleted space ends one, and knew only ASCII.

**Fix.** A word extends as far as it does in the stored, the accepted or the rejected text. It includes cased letters, any currency sign before a digit, and an apostrophe or no-break space between digits. It costs two more passes over a text with marks.

**Open.** A deletion without a marked insertion shows only the deleted characters: a struck "30" directly before a plain "90" was never "3090". For the same reason a deleted space alone joins no words.

**Tests.** `tests/documents/test_documents_edits.py`, with random replacements, and an expected failure in `tests/known_bugs/test_known_office_files.py`.

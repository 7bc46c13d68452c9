# A tracked edit split a number

Found by the clients tester. "$1 million", edited to "$150,000", read `$1 [deleted: million] [inserted: 50,000]`, and the model answered $50,000. "£" and "ü" also ended a word.

**Cause.** `WidenChanges` found words in the stored text, where a deleted space ends one, and knew only ASCII.

**Fix.** A word extends as far as it does in the stored, the accepted or the rejected text. It includes cased letters, any currency sign before a digit, and an apostrophe or no-break space between digits. It costs two more passes over a text with marks.

**Second fix.** "$150,000" with a deleted "5" still read `[deleted: 5] $10,000`, because the notation could not tell a tracked deletion from a strike-through, and a struck "30" directly before a plain "90" was never "3090".
Tracked deletions now have their own mark, and widen to the number that Word's original view shows. Widening every word was tried: a deleted "old" before an accepted "kept" became "oldkept", so letters at a word's edge stay separate.
A number also includes a space before three digits, "/", ":" or "-" between digits, and a trailing "%" or currency sign.

**Tests.** `tests/documents/test_documents_edits.py`, with random replacements.

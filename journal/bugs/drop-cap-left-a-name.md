# A drop cap left a name

**Found by** the second tester of the converters' fixes.

**Symptom.** "Spain", "Clark" and "LLOYD" read "S pain", "C lark" and "L LOYD".

**Cause.** The [rule for large labels](large-label-joined-its-text.md) separated a letter from any English word, unless the dictionary had both together. It lacks names.

**Fix.** That rule needs a gap of 0.45 em.

**Second fix.** A label with a narrower gap then joined its text: "B rent" read "Brent". No gap or dictionary separates that from "S pain", so the converter no longer guesses.
A letter before an English word joins it only if it touches it, or if both form a lower-case word of the dictionary or a word elsewhere on the page. Otherwise the text is `[large letter: B] rent`, which is true of both readings and needs no warning.

**Cost.** A name that occurs only as a drop cap on its page reads `[large letter: S] pain`.

**Failed attempt.** With a wider gap, joining the letter if the dictionary has the capitalised name also joined labels: "B rent is due" read "Brent is due", and "B RENT AND OTHER FEES" read "BRENT AND OTHER FEES", without a warning.

**Tests.** `test_drop_cap_starts_the_first_line`, `test_large_letter_joins_a_word_only_with_evidence`.

## A hanging indent

If the lines below the letter keep the indentation of its text, it no longer joins a word by the dictionary: the text is `[large letter: C] over`. It is not read as a label, because Word's drop cap in the margin has that drawing too.
A paragraph that ends beside the letter has no such line, and stays open. Test: `test_large_letter_before_a_hanging_indent_joins_no_word`.

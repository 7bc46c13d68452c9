# A drop cap left a name

**Found by** the second tester of the converters' fixes.

**Symptom.** "Spain", "Clark" and "LLOYD" read "S pain", "C lark" and "L LOYD".

**Cause.** The [rule for large labels](large-label-joined-its-text.md) separated a letter from any English word, unless the dictionary had both together. It lacks names.

**Fix.** That rule needs a gap of 0.45 em.

**Cost.** A label with a narrower gap joins its text.

**Failed attempt.** With a wider gap, joining the letter if the dictionary has the capitalised name also joined labels: "B rent is due" read "Brent is due", and "B RENT AND OTHER FEES" read "BRENT AND OTHER FEES", without a warning.

**Tests.** `test_drop_cap_starts_the_first_line`.

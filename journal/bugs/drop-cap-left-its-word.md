# A drop cap left its word

**Found by** the clients' tester.

**Symptom.** "No pets" read "o pets" and "15 days" read "5 days", and the initial joined a later line, without a warning.

**Cause.** Lines are grouped by baseline, and a drop cap has that of the second or third line.

**Fix.** A large single character moves to the top line beside it. A letter joins the next word, unless that is capitalized or the dictionary shows "A" or "I" to be a word. A digit joins only digits that touch it,
because a numbered step looks the same; with a gap it stays separate, with a warning.

Word stores the initial as a paragraph of its own, which now joins the next.

**Result.** Of 70 generated drop caps and numbered steps, 67 are exact and 3 have the warning. In 0.2.2, 13 were exact.

**Tests.** `test_drop_cap_starts_the_first_line` and `test_docx_drop_cap_starts_the_next_paragraph`.

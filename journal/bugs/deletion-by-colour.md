# A deletion that only its colour shows read as current

**Found by** the author of the PDF reader; see [pdf-layout.md](../pdf-layout.md).

**Symptom.** A red "30" before a blue "90" read "30 90 days", or "3090 days" without a space. Red headings, grey amounts, all coloured HTML, and tables of two columns of words with an empty cell had no warning.

**Cause.** Colour alone marked nothing. A font size other than the body's excused any colour, and the table warning needed digits.

**Fix.** Two adjacent numbers within a sentence are no current text, so the red one is marked as deleted, in PDF, Word files and HTML. The other cases get their warnings.

**Still open.** A red word can be a deletion, an insertion or emphasis, with the same bytes. Marking it would turn "Tenant may **not** sublet" into its opposite. A red heading without a replacement has [no warning](logos-and-colours-gave-warnings.md).

**Cost.** One of the 55 exported contracts gains the table warning.

**Tests.** The tests of colours and of two columns in `tests/documents/test_documents_appearance.py`; the open case is in `tests/known_bugs/test_known_documents.py`.

## Numbers in words

"Notice is thirty ninety days" is no current text either, so a red English number below 100 before another in a second colour is now deleted, unless both combine, as "twenty five" does.
Any red word before a blue one cannot be treated so: "may **not** *sublet*" has the same bytes with two emphasised words. Test: `test_red_number_word_before_its_replacement_is_deleted`.

A tester found that this deleted the count of "two five-year options". A number before one that a hyphen or a singular unit continues is now only warned about, in digits too, unless it follows "a" or "an", as no count does. Test: `test_red_count_before_a_colored_adjective_is_not_deleted`.

## Any red word before another colour

**Failed attempt.** Deleting each red lower-case word before one of another colour passed the expected failure. It also deleted the "twenty" of "twenty five" and the count of "two five-year options", which two tests forbid, and was undone.

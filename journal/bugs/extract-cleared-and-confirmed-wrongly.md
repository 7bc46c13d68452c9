# `extract` cleared right values, confirmed other dates, and rounded long integers

**Found by** the clients tester, the first row with granite-3.3-2b-instruct. Review cells share the code of the first three.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| "No parking is provided.", "nil" and "[***]" became empty, without a warning | A value that resembles a statement of absence stayed only inside a longer quote, in the same case | It stays if the quoted sentence has its words, or the document its symbols | `StatementOfTheDocumentIsNoAbsence` |
| "March 4, 2025" confirmed "April 3, 2025", and "5%" confirmed "-5%" | Each word was looked up alone, with a month as its number | Dates are compared as year, month and day, and numbers with their signs | `GivesNoPageForAnotherDateOrSign` |
| An account number of 20 digits became 4.08e+19, in exports too | The JSON library reads it as a double | It is read as a string of its digits | `tests/comparison/test_long_integers.py` |
| A directory named `work.in.progress` had no rows | Every name with that ending counted as a progress directory | Only one with `output.sha256` does | `tests/answers/test_extraction_file_names.py` |

**Cost.** A date whose year the passage states apart from it gets a warning.

**What the tester of this fix found.** Three consecutive numbers across a range's dash counted as a date, dates without a day or a year were not compared, and "–5%", "minus 5%" and "-USD 500" had no sign. The same test has those cases.

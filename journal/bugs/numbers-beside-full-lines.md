# Numbers beside full lines were left out as line numbers

**Found by** the tester of the document fixes.

**Symptom.** A list from 1 to 24 whose items fill their lines lost its numbers, with the warning about line numbers.

**Cause.** Twenty numbers that are drawn as one column needed no evidence that the lines beside them are prose.

**What the file cannot decide.** A list of 24 full lines in lower case, and a part of one long sentence with line numbers, are the same drawing. The tests had that drawing twice, with opposite expectations.

**Fix.** The numbers stay, each in the row of its line, with a warning. They are left out if a line ends with ".", ";" or ":", a wrapped line is short, or an adjacent page has line numbers.

**Failed attempt.** Requiring a sentence across lines kept the line numbers of five LibreOffice files, among them lists of clauses and of definitions.

**Cost.** A lone page of numbered prose without such a line keeps its numbers.

**Tests.** The tests of numbers in `tests/documents/test_documents_pdf_cells.py`.

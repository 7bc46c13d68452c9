# PDF files gave changed numbers, false deletions and wrong cells

**Found by** the documents tester, with 17 small files and the test files of pdfplumber.

| Symptom | Cause | Fix |
|---|---|---|
| "12.75" on a dotted line read "12 75" | The point counted as an overprinted copy of a dot | A row of dots or dashes with a value on it is removed first |
| A low form value read as deleted. A thick bar or a cross did not | Any thin horizontal rule counted, and nothing else | A line must be visible at the glyph, and end with its text or be drawn over its middle. Diagonals delete the text that fills their bounds |
| A checked box read as empty, and round ones vanished | A mark had to fit a square box | A mark belongs to the box with most of its points. Circles count once one has a mark. A list box gives its selection |
| A scan with a signing tag got no OCR | One invisible word counted as an OCR layer | A layer has 300 characters on four lines |
| Rows merged, and headings filled every cell or left theirs | Only rules divided cells | The order of drawing divides rows, and gaps at column boundaries divide headings. Vertical text joins its cell |
| A boxed form grew 100 times | Every short rule added a copy of each merged cell | Columns without text of their own are omitted, and copies are bounded |
| "re-lease" read "release" | The joined word is in the dictionary | A hyphen between two words stays, unless the document also divides other words |
| A guarantor's last line became a footer. Line numbers made a table | Position alone decided | A line inside the usual margin is body text if few pages have it or its amount varies. Line numbers are removed |

**Wrong guesses.** Circles as check boxes made a diagram's nodes "x₀" checked boxes, so a mark must be the only character in a circle.
Dropping invisible lines from the rules would lose the white borders of shaded tables, so strikes have their own list.

**What stays a warning.** A long line under a value that was drawn later can be a blank or a strike. Colour alone does not say which text
is deleted; red numbers and replaced headings now get that warning. So does an empty cell in two borderless columns of values.

**Cost.** A scanned page with a short OCR layer is recognized again, and counts towards the 300 pages. Of 55 exported contracts, five got
back a hyphen of their source, two got body lines back from a footer, and one got a new table warning.

**Tests.** `tests/documents/test_documents_pdf_drawing.py`; each failed before the fix.

# Losses and leaks after PDF rendering and table tags

**Method.** Generated PDFs from ReportLab, Chromium and LibreOffice were compared with their source text, release 0.2.4 and `pdftotext -layout`.

| Symptom | In 0.2.4 | Cause | Fix |
|---|---|---|---|
| A scan with a stamp and a misaligned OCR layer lost its line ends, or all text | No | Any paint on the page made blank paper count as a cover | With at least four words and 4% on blank paper, the page gets a new OCR |
| Words erased in a scan's pixels were read | Yes | Without paint, blank paper counted as misalignment | Fewer words on blank paper are left out |
| A hatched or crossed box did not hide an OCR layer | No | A cover had to have one colour | A rendering with magenta images shows where paths and annotations cover the scan |
| A watermark "VOID" at 5% opacity was dropped | No | One contrast threshold for all sizes | 5 of 255 from 30 points on, and otherwise 15 |
| Bold letters over an image of themselves were dropped, and each word was read twice | Twice | The probe changed few pixels, and OCR read the image | Such a probe is repeated in magenta. OCR words under the same real word are dropped |
| A path of 200,000 strokes took 758 MB | 194 MB | Splash expands the whole path | Batches of 1,000 subpaths: 264 MB. Progress is reported during a slow page, not only after it |
| A tagged row read "Invoice date: Due date:", and then both dates | No | Only amounts showed several rows in one cell | Any list beside as many lines keeps its printed lines |
| A value moved into the next column | No | An amount in the first row was paired with it as a heading | Amounts other than years count as values |
| A statement's credit joined its balance | Yes | A narrow gutter needed two adjacent full rows | Two numbers in separate text objects, with a gap but no space character, are two cells |
| "Money paid out Money paid in" headed both of its columns | Not checked | The same | A heading with one text object above each of its columns is divided |
| An `.mht` file lost white text | Yes | Chromium saves a variable's background as empty declarations | An empty `background-image` is an unknown image |
| A red sentence or unsigned red amount had no warning | No | It counted as emphasis | It has one: it can be a deleted clause, or a negative amount in a spreadsheet's format |

**Cost.** A misaligned layer costs the time of OCR, counts towards its 300 pages, and is read only in the installed languages. The page of 200,000 strokes takes 7 s instead of 0.6 s (one run on two shared cores).

**Failed attempts.** A new OCR for any word on blank paper discarded 2 of 10 correct layers of Tesseract, and lost a table of contents whose dot leaders the layer had as letters. Searching eight rows back for a narrow gutter made a line of prose a table row. A tight black box behind a black "I" resembles an image of that letter, so a neighbouring glyph must be on an image too.

A picture over a scan was [fixed later](picture-over-a-scan.md).

**Tests.** In `tests/documents/`: `test_documents_pdf_visibility.py`, `test_documents_pdf_cells.py`, `test_documents_pdf_tables.py`, `test_documents_cascade.py` and `test_documents_warnings.py`.

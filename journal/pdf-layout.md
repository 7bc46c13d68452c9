# Reading a PDF from its drawing

Problem: 23 small files were misread without a warning. Poppler's public C++ API gives text without
colours, lines or baselines, so "$5,000" with a footnote became "$5,0001", an X lost its column, and struck
or covered amounts read as current.

| Option | Result |
|---|---|
| Poppler's reading order or physical layout | Measured in [document-conversion.md](document-conversion.md): 118 and 2,205 lost word pairs. Neither sees drawing |
| MuPDF's structured text | AGPL. Not built |
| OCR of every page | Sees only what is visible, but takes 2.5 s of CPU a page against 2 ms, and misreads characters |
| An `OutputDev` on Poppler's core API, with layout rules of our own (chosen) | Has every glyph, path and image in paint order. The API is unstable, which Debian 12's fixed version makes tolerable. A 30-page file takes 128 ms instead of 49 ms, of which 32 ms is the loading of more libraries |

ICU restores the logical order of right-to-left text, and formats list numbers.

## What the seeded test found

`tests/documents/test_documents_generated.py` requires each clause and row verbatim and in order. With the 23 files
nearly all right, every one of its first 40 PDFs failed, and none of its DOCX files.

| Change | PDFs with a fault |
|---|---|
| A footnote's label can touch its first word; notes wait for the end of the paragraph | 25 of 40 |
| Notes in a second column; a table without rules inherits its columns across a page break | 13 of 40 |
| A superscript stays in the row of its word; equal gaps are justification; a lone heading row | 5 of 40 |
| Columns that are drawn row by row need a gutter of 2.5 median word gaps | 0 of 40, and 3 of 60 new seeds |
| Footnotes are linked in drawing order; a table's repeated heading is no running header | 0 of 100, and 0 of 60 new seeds |

The fourth fault was the worst: two justified lines whose stretched spaces lay above each other were read
as two columns, which reordered a clause. Geometry alone is ambiguous, so the order of drawing is the
stronger evidence: a producer that draws all of one side first has columns.

Two failures were the generator's. With tracked changes, LibreOffice 7.4 prints automatic numbers as
"1.[2.]", so the PDFs have typed numbers. A merged cell that crosses a page break looks empty, so ruled
tables stay on one page.

The first rule for tables without rules also fired on fixed-width prose with repeated spaces. Gaps that
space characters fill now need more evidence. On 55 contracts, differing word runs fell from 1,280 to 652;
in a sample of 45, most of the rest were real tables and signature blocks.

Six manuals from TeX and other producers were compared with `pdftotext`. That showed a large bracket between
two lines joining them into one interleaved row, as a signature would.
No PDF from Word and no scan of real paper was available.

## Deletions

Omitting them cannot answer "what changed?". One bracket around a whole deletion fails once a passage is
selected from its middle, so each sentence has its own. A change inside a number is widened to the
number, because `$[deleted: 5][inserted: 6],000` contains neither amount.

## What a drawing does not decide

Three kinds of page were still misread without a warning. The test files came from Chromium, LibreOffice, Matplotlib and ReportLab.

| Kind | Rejected | Chosen |
|---|---|---|
| Deletions shown by colour alone | Red means deleted. Red is also emphasis, and Word colours changes by author | A warning if colour sets off a sentence or words within one. Headings, labels, values after a colon, links and underlined text give none |
| Merged cells without borders | Repeating the cell above. An empty cell that means "none" has the same drawing | A warning, except in columns of check marks. With two columns it also fired on lists of definitions, so it needs three |
| Merged cells across a page break | Always repeating, for the same reason | A warning. The text is also repeated if the column has merged cells and no other empty one |
| Mathematics | A general parser of two-dimensional layout | Fractions beside text, the form of a contract's price formula, are rebuilt. Other stacked symbols give a warning |

An underlined, centred heading above a centred line has the geometry of a fraction. Text beside the bar, at the height of a minus
sign, tells them apart, so a fraction alone on its line only gives the warning.

None of the 23 small files got a new warning or another text. Of the 55 exported contracts, five got the table warning. The four
that were read had typed tables or lists with misplaced cells. Chromium prints `#999` as 27% grey, which counts as black.

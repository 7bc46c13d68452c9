# A source on its original PDF page

## Problem

A source opened only the converted text. A lawyer checks a clause in the signed original, with its layout, stamps and handwriting.
The stored text has page breaks but no coordinates, and it differs from the page: tables become Markdown, running heads are dropped, and comments are inserted.

## Options

Only the last was built, so the others have no figures.

| Option | Judgement |
|---|---|
| The browser's PDF viewer | No portable way to mark a passage. It would need frames in the page's content policy |
| pdf.js | A second PDF parser, for a counterparty's files, in the origin that holds the person's key. It downloads up to 32 MiB for one page, and finds no word in a scan |
| Store each word's position at conversion | Exact, and quick for scans, but every layout step would have to carry positions, and each stored file grows |
| **Render one page in the converter's sandbox, and align the passage with its words** | No new dependency or stored format. A scan needs OCR again |

## Design

`GET /v1/files/ID/pages/N` returns a JPEG and Poppler's word boxes. The page runs a repeated Smith-Waterman alignment of tokens, which tolerates notation,
hyphenation and another column order. If under half of the passage matches, it asks again with `ocr=true` while the image is already shown.
If that fails too, it says so and offers the text. Nothing is cached, so erasure has nothing more to reach.

## Measurements

Five CUAD contracts printed to PDF by LibreOffice (28 pages), and one of those pages as a scan skewed by 1.2°. Three nodes and Chromium shared two CPUs. One run.

| Quantity | Result |
|---|---|
| Request for a page | Median 156 ms, maximum 235 ms |
| The same with OCR | 7.2 s |
| Consecutive 80-word passages that were marked | 190 of 190; 183 with exactly their tokens |
| Alignment in the browser | At most 16 ms |

These are single-column pages. Tables and columns are covered only by small tests.

## What failed

The first version took OCR's boxes as they came. OCR straightens a page first, and 2° moves a word at the margin by about 8 points, most of a line.
The renderer now straightens the image itself and rotates the boxes back.

## Limits

A short passage that occurs twice on a page is marked at its first occurrence. A scan that lies sideways gets no marks. Other formats than PDF open as text.

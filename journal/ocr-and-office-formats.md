# OCR and other formats inside the sandbox

Problem: scans, mail, HTML, RTF, ODT and `.doc` were refused or read as raw text. Their readers must not
weaken the sandbox, which denies sockets, new processes and users' files.

## RTF, ODT and .doc

| Option | Result |
|---|---|
| A text extractor for each format | Each would need its own handling of clause numbers, merged cells and changes. Not built |
| `soffice --convert-to` | Needs `execve`, `fork` and a socket. Not built |
| LibreOfficeKit in the converter's process, writing DOCX (chosen) | Needs threads and one writable directory. It is loaded only for these files, and the DOCX reader does the rest |

Wrong guess: `libreoffice-writer-nogui` would do. It lacks `annotation.ui`, so LibreOfficeKit fails to load a
file with a comment. It also conflicts with a desktop's LibreOffice.

The directory is in `/dev/shm`. A parent process that parses nothing removes it, also after a crash or a
timeout. That parent reports crashes too, so output without a result now means a broken installation,
which used to be reported as a damaged file.

## OCR

Only what is not known already is rendered: pictures, paths and unmapped fonts. So a stamp or a filled-in
value stays exact. Leptonica finds and erases ruled lines, and Tesseract's words then take the same layout
analysis as a PDF's, which keeps the empty cells of a scanned table.

Wrong guess: only thin lines needed erasing. A bar of 5 points was read as "ee". At nice 10, one page took over
40 s on a host with a load of 90; OCR now runs at nice 4, just below the compute threads.

Wrong guess: Tesseract could treat each page as one block and leave columns to our layout analysis. It then
garbled the lines of two columns whose baselines differ. Its own segmentation now runs first, and a pass
as one block reads only the ink that is left. On a two-column page with tables, exact rows rose from 6 to 14
of 16. That second pass at first inserted 13 stray characters into 30 pages, five of them a "1": fragments of
letters outside their word's box. Short words that touch a known word are now ignored.

A page that is illegible is tried in the three other orientations, which costs nothing for upright pages.
Tesseract's orientation detection was not measured.

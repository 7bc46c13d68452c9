# Converting documents

## Order of a PDF's text

Problem: a contract's meaning depends on a clause number staying with its clause, and a table cell with
its row. Poppler offers three orders.

Method: the sample supply agreement as a DOCX with random hanging clause numbers and nine tables, exported
to PDF by LibreOffice, in one and in two columns. The score is how many of the DOCX's 7,354 distinct
pairs of adjacent words the extracted text lacks. Tokens are Granite's.

| Order | Lost pairs, one column | Tokens | Lost pairs, two columns |
|---|---|---|---|
| Physical layout (the C++ API's default) | 4 | 14,706 | 2,205 |
| Reading order (`pdftotext`'s default) | 118 | 13,790 | 218 |
| Content order | 4 | 13,779 | 125 |
| Content order, wrapped lines joined (chosen) | 4 | 12,985 | 125 |

The two-column file has a floor of its own: its narrow columns split words, and its tables run off the
page. Content order depends on the producer drawing text in order, as word processors do; only
LibreOffice and ReportLab were scored or tested. Text that was added to a page later, such as a filled-in
blank, comes at the end of that page.

Joining wrapped lines removes 5.8% of the tokens by itself. It joins only where the next line starts with
a lower-case word, so it cannot hide the start of a clause.

## Clause numbers in DOCX

Word stores a list's definition, not its numbers, so plain extraction loses every "12.3(a)" that the text
refers to. The converter evaluates the definitions. Against LibreOffice's text export, on ten files with
random formats, skipped levels, shared definitions and a restart, 2,210 of 2,210 paragraphs were equal.
Word itself was not available for comparison.

## Text encodings

A byte order mark states the encoding, and one `iconv` call decodes it. A Windows "ANSI" file does not
state its code page, and a wrong guess would silently change names and currency signs. Such a file is
refused with its first invalid line, and the caller can name the code page.

## A process for each file

Starting `seqsplit-convert` on a small text file takes about 30 ms, most of the 45 ms that a 30-page PDF
takes through the API. A resident process would save that, but could carry one person's document into
the next conversion. In Chromium, the time from the drop event to the start of prefill was 62 to 97 ms in
five runs, against a target of 500 ms, so each file gets a new process.

Limits on time and memory protect the node, but a parser exploit could still have read the record store
and returned it as the document's text. The process therefore also enters a seccomp allowlist and a
Landlock rule set. It keeps read access to `/usr`, because Poppler loads the character maps of CJK fonts
from there.

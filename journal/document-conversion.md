# Converting documents

The sections on order, redlines and filled-in values describe the first design (commit 331a16c), which
[pdf-layout.md](pdf-layout.md) replaces.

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

## Redlines

A DOCX whose deletions are struck through, by hand or by a comparison tool's character style, gave
"The rent is $5,0006,000 a month. Tenant may not sublet." for "The rent is $6,000 a month. Tenant may sublet."
Only tracked deletions had been left out. Struck text is now left out too, with a warning, and `strike` and `vanish`
are resolved through styles. A PDF draws a strike as a line, which text extraction does not see.

## Filled-in values of a PDF

In content order, a form gave its labels and then its values: "Tenant name:", "Monthly rent:", "Acme LLC",
"$6,000". Poppler's C++ API has no form fields, and has word positions only in reading order.

| Option | Result |
|---|---|
| Physical layout for such pages | Needs the same detection, and breaks columns (the first table). Not built |
| Move each value into its line | Equal labels, as in two signature blocks, could get each other's values. Not built |
| Repeat the words to the value's left before it (chosen) | Only adds text |

The check for false labels used eight contracts, exported by LibreOffice in one and in two columns with bold
lead-ins. A first rule, a colon before a change of font, labelled one line of a second column in those 16 files.
The value's font must now also not be that of the page's body. Only ReportLab's forms and overlays were tested as positives.

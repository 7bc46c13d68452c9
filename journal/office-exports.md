# Writing DOCX and XLSX

Answers, review tables and redlines end up in Word and Excel, and the page could only save HTML. No option was timed; privacy and fidelity decided.

| Option | Result |
|---|---|
| libxlsxwriter | Debian 12's 1.1.4 has no output buffer and writes through temporary files, which would put a document's text on a disk |
| LibreOffice | A process for each export, and Calc on every node |
| cmark-gfm on the node, for answers | A second Markdown parser. The page's subset exists because standard Markdown hides the asterisks of `120*80*15` |
| libzip and pugixml, which the converter already uses | Chosen. Both formats share one package writer, in memory. The page sends the paragraphs and tables that it rendered |

List markers are literal text, because Word would renumber an answer such as "12940.". The ZIP entries have a fixed date, so equal requests give equal bytes.

The first formatted copy kept the lists' `style` attributes, and Chromium reported violations of the page's content security policy. The clipboard's HTML now has none.

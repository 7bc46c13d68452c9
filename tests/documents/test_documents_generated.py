"""Seeded contracts, exported by LibreOffice: every clause and table row must be read exactly."""

import os
import random
import re

import pytest
from document_support import convert, export_with_libreoffice

SEEDS = range(int(os.environ.get("SEQSPLIT_DOCUMENT_SEED_COUNT", "8")))
HEADER = "DRAFT - NOT FOR SIGNATURE"
FILLER_WORDS = "the premises under this agreement including reasonable written notice of any"
RIGHT_TO_LEFT_SENTENCES = ["הפיקדון הוא {} שקלים בשנה.", "قيمة الإيجار {} درهم"]
NAMESPACES = " ".join(
    f'xmlns:{prefix}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"'
    for prefix, name in [
        ("fo", "xsl-fo-compatible"),
        *((name, name) for name in ("office", "style", "table", "text")),
    ]
)
TEMPLATE = """<?xml version="1.0" encoding="UTF-8"?>
<office:document {namespaces} xmlns:dc="http://purl.org/dc/elements/1.1/" office:version="1.3"
 office:mimetype="application/vnd.oasis.opendocument.text">
<office:styles>
 <style:default-style style:family="paragraph">
  <style:text-properties fo:font-family="{font}" fo:font-size="{font_size}pt"/>
 </style:default-style>
 <style:style style:name="Clause" style:family="paragraph">
  <style:paragraph-properties fo:text-align="{alignment}" fo:margin-top="6pt"
   fo:margin-bottom="6pt" fo:margin-left="28pt" fo:text-indent="-28pt"/></style:style>
 <style:style style:name="Note" style:family="paragraph">
  <style:text-properties fo:font-size="8pt"/></style:style>
 <style:style style:name="Value" style:family="paragraph">
  <style:paragraph-properties fo:text-align="{cell_alignment}"/></style:style>
 <style:style style:name="RightToLeft" style:family="paragraph">
  <style:paragraph-properties style:writing-mode="rl-tb" fo:text-align="end"/></style:style>
</office:styles>
<office:automatic-styles>
 <style:style style:name="Raised" style:family="text">
  <style:text-properties style:text-position="super 58%"/></style:style>
 <style:style style:name="Struck" style:family="text">
  <style:text-properties style:text-line-through-style="solid"/></style:style>
 <style:style style:name="Cell" style:family="table-cell">
  <style:table-cell-properties fo:border="{border}" fo:padding="6pt"/></style:style>
 <style:style style:name="Row" style:family="table-row">
  <style:table-row-properties fo:keep-together="always"/></style:style>
 <style:style style:name="Table" style:family="table">
  <style:table-properties style:may-break-between-rows="{may_break}"/></style:style>
 <text:list-style style:name="Clauses">
  <text:list-level-style-number text:level="1" style:num-format="1" style:num-suffix=".">
   <style:list-level-properties text:min-label-width="28pt"/>
  </text:list-level-style-number></text:list-style>
 <style:page-layout style:name="Page">
  <style:page-layout-properties fo:page-width="{page_width}in" fo:page-height="11in"
   fo:margin="0.7in"><style:columns fo:column-count="{column_count}" fo:column-gap="0.3in"/>
  </style:page-layout-properties>
  <style:header-style><style:header-footer-properties fo:margin-bottom="14pt"/></style:header-style>
  <style:footer-style><style:header-footer-properties fo:margin-top="14pt"/></style:footer-style>
 </style:page-layout>
</office:automatic-styles>
<office:master-styles><style:master-page style:name="Standard" style:page-layout-name="Page">
 <style:header><text:p>{header}</text:p></style:header>
 <style:footer><text:p>Page <text:page-number text:select-page="current"/></text:p></style:footer>
</style:master-page></office:master-styles>
<office:body><office:text><text:tracked-changes>{changes}</text:tracked-changes>
{body}</office:text></office:body></office:document>"""


class Contract:
    """A flat OpenDocument file, and the passages that its text must contain."""

    def __init__(self, seed, extension):
        self.random = random.Random(seed)
        # With tracked changes, LibreOffice 7.4 prints automatic numbers wrongly, as "1.[2.]".
        self.has_typed_numbers = extension == "pdf"
        self.has_rules = seed % 2 == 0
        self.body, self.changes, self.passages, self.footnotes = [], [], [], []
        for number in range(1, 31):
            self.add_clause(number)
            if self.random.random() < 0.2:
                self.add_table()
            elif self.random.random() < 0.1:
                sentence = self.random.choice(RIGHT_TO_LEFT_SENTENCES).format(100 * number)
                self.body.append(f'<text:p text:style-name="RightToLeft">{sentence}</text:p>')
                self.passages.append(sentence)
        column_count = 2 if seed % 4 >= 2 else 1
        self.xml = TEMPLATE.format(
            namespaces=NAMESPACES,
            header=HEADER,
            body="".join(self.body),
            changes="".join(self.changes),
            font=self.random.choice(["Liberation Serif", "Liberation Sans", "DejaVu Sans"]),
            font_size=self.random.choice([10, 11, 12]),
            alignment=self.random.choice(["start", "justify"]),
            cell_alignment=self.random.choice(["start", "center", "end"]),
            border="0.5pt solid #000000" if self.has_rules else "none",
            # A merged cell that continues on the next page looks like an empty one.
            may_break="false" if self.has_rules else "true",
            column_count=column_count,
            page_width=4 + 4.5 * column_count,
        )

    def draw_amount(self):
        return f"${self.random.randrange(100, 99_000):,}"

    def track_change(self, kind, text):
        change_id = f"change{len(self.changes)}"
        content = f"<text:p>{text}</text:p>" if kind == "deletion" else ""
        self.changes.append(
            f'<text:changed-region text:id="{change_id}"><text:{kind}><office:change-info>'
            "<dc:creator>Ana</dc:creator><dc:date>2030-01-01T00:00:00</dc:date>"
            f"</office:change-info>{content}</text:{kind}></text:changed-region>"
        )
        reference = f'text:change-id="{change_id}"'
        if kind == "deletion":
            return f"<text:change {reference}/>"
        return f"<text:change-start {reference}/>{text}<text:change-end {reference}/>"

    def draw_payment(self):
        """Returns the XML of an amount with a random feature, and its expected text."""
        amount, other = self.draw_amount(), self.draw_amount()
        match self.random.randrange(6):
            case 0:
                label = f"[{len(self.footnotes) + 1}]"
                note = f"Not above {other}."
                self.footnotes.append(f"{label} {note}")
                return (
                    f'{amount}<text:note text:note-class="footnote"><text:note-body>'
                    f'<text:p text:style-name="Note">{note}</text:p></text:note-body></text:note>'
                ), amount + label
            case 1:
                return f'{amount}<text:span text:style-name="Raised">77</text:span>', f"{amount}^77"
            case 2:
                xml = f'<text:span text:style-name="Struck">{other}</text:span> {amount}'
                return xml, f"[deleted: {other}] {amount}"
            case 3:
                xml = self.track_change("deletion", other) + self.track_change("insertion", amount)
                return xml, f"[deleted: {other}] [inserted: {amount}]"
        return amount, amount

    def add_clause(self, number):
        opening = f"Tenant {self.random.choice(['shall', 'shall not', 'may not'])} pay"
        filler = " ".join(self.random.choices(FILLER_WORDS.split(), k=self.random.randrange(1, 70)))
        ending = f"by March {self.random.randrange(1, 29)}, {2030 + number} for {filler}."
        payment_xml, payment_text = self.draw_payment()
        label = f"{number}.<text:tab/>" if self.has_typed_numbers else ""
        xml = f'<text:p text:style-name="Clause">{label}{opening} {payment_xml} {ending}</text:p>'
        if not self.has_typed_numbers:
            xml = (
                '<text:list text:style-name="Clauses" text:continue-numbering="true">'
                f"<text:list-item>{xml}</text:list-item></text:list>"
            )
        self.body.append(xml)
        self.passages.append(f"{number}. {opening} {payment_text} {ending}")

    def add_table(self):
        rows = [["Item", "Year 1", "Year 2", "Year 3"]]
        for name in self.random.sample(
            ["Rent", "Parking", "Taxes", "Snow and ice removal costs"], 3
        ):
            values = [self.draw_amount(), self.draw_amount(), self.random.choice(["", "X", "None"])]
            rows.append([name, *self.random.sample(values, 3)])
        spans, covered_cell = {}, None
        # Without rules, a reader cannot see which cells are merged.
        if self.has_rules:
            row, column = self.random.randrange(1, 3), self.random.randrange(1, 3)
            direction = self.random.choice(["rows", "columns"])
            covered_cell = (row + 1, column) if direction == "rows" else (row, column + 1)
            spans[row, column] = f'table:number-{direction}-spanned="2"'
            rows[covered_cell[0]][covered_cell[1]] = rows[row][column]
        self.body.append('<table:table table:style-name="Table">')
        self.body.append('<table:table-column table:number-columns-repeated="4"/>')
        for row, cells in enumerate(rows):
            self.body.append('<table:table-row table:style-name="Row">')
            for column, text in enumerate(cells):
                style = 'text:style-name="Value"' if column else ""
                span = spans.get((row, column), "")
                self.body.append(
                    "<table:covered-table-cell/>"
                    if (row, column) == covered_cell
                    else f'<table:table-cell table:style-name="Cell" {span}>'
                    f"<text:p {style}>{text}</text:p></table:table-cell>"
                )
            self.body.append("</table:table-row>")
            self.passages.append(f"| {' | '.join(cells)} |")
        self.body.append("</table:table>")


def find_misread_passages(contract, text):
    """Footnotes and the header can lie between any two passages. The passages must be in order."""
    text = " ".join(text.split())
    misread = [note for note in [*contract.footnotes, HEADER] if text.count(note) != 1]
    offset = 0
    for passage in contract.passages:
        match_offset = text.find(re.sub(" +", " ", passage), offset)
        if match_offset < 0:
            misread.append(passage)
        offset = max(offset, match_offset)
    return misread


@pytest.mark.parametrize("extension", ["pdf", "docx", "odt", "rtf", "doc"])
def test_every_clause_and_row_is_read_exactly(tmp_path, extension):
    seeds = SEEDS if extension in ("pdf", "docx") else SEEDS[::8]
    contracts = [Contract(seed, extension) for seed in seeds]
    paths = [tmp_path / f"{seed}.fodt" for seed in seeds]
    for contract, path in zip(contracts, paths, strict=True):
        path.write_text(contract.xml, encoding="utf-8")
    files = export_with_libreoffice(paths, extension)
    misread = [
        (seed, passage)
        for seed, contract, file_bytes in zip(seeds, contracts, files, strict=True)
        for passage in find_misread_passages(contract, convert(file_bytes)["text"])
    ]
    assert misread == []

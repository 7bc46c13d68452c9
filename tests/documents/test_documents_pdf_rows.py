"""Each value of a PDF's table follows its own label, and each page keeps its own title."""

import functools
import io
import itertools
import json

import pytest
from document_support import (
    build_docx,
    build_paragraph,
    convert,
    draw_pdf,
    encode_image,
    export_with_libreoffice,
    scan_first_page,
)
from local_cluster import run_seqsplit
from reportlab.platypus import SimpleDocTemplate, Table

from documents.test_documents_pdf_drawing import draw_lines, read_words

ROWS = [
    ("Term", ["24 months from the start date", "Renews for 12 months at a time"]),
    ("Notice", ["90 days for the Customer", "180 days for the Supplier", "None on default"]),
    ("Cap", ["$250,000", "$1,000,000", "$2,000,000", "$3,000,000"]),
    ("Deposit", ["Due on signature", "Repaid on delivery"]),
]


def assert_row_order(text, rows):
    label_offsets = [text.index(label) for label, _ in rows] + [len(text)]
    for (_, values), (begin, end) in zip(rows, itertools.pairwise(label_offsets), strict=True):
        assert all(value in text[begin:end] for value in values), text


def build_table(alignment, spacing_twips, has_rules, has_third_column):
    def build_cell(texts):
        spacing = f'<w:spacing w:before="{spacing_twips}" w:after="{spacing_twips}"/>'
        paragraphs = "".join(build_paragraph(text, properties=spacing) for text in texts)
        return f'<w:tc><w:tcPr><w:vAlign w:val="{alignment}"/></w:tcPr>{paragraphs}</w:tc>'

    rows = "".join(
        f"<w:tr>{build_cell([label])}{build_cell(values)}"
        f"{build_cell([label.upper()]) * has_third_column}</w:tr>"
        for label, values in ROWS
    )
    borders = '<w:insideH w:val="single" w:sz="4"/>' * has_rules
    widths = [2000, 4500] + [2000] * has_third_column
    grid = "".join(f'<w:gridCol w:w="{width}"/>' for width in widths)
    return (
        f'<w:tbl><w:tblPr><w:tblBorders>{borders}</w:tblBorders><w:tblLayout w:type="fixed"/>'
        f"</w:tblPr><w:tblGrid>{grid}</w:tblGrid>{rows}</w:tbl>"
    )


def test_values_follow_a_label_at_the_middle_or_bottom_of_its_row(tmp_path):
    cases = list(itertools.product(["center", "bottom"], [0, 120], [False, True], [False, True]))
    paths = [tmp_path / f"{index}.docx" for index in range(len(cases))]
    for path, case in zip(paths, cases, strict=True):
        path.write_bytes(build_docx(build_paragraph("Schedule") + build_table(*case)))
    for case, pdf_bytes in zip(cases, export_with_libreoffice(paths, "pdf"), strict=True):
        rows = [(label, values + [label.upper()] * case[-1]) for label, values in ROWS]
        assert_row_order(convert(pdf_bytes)["text"], rows)


@pytest.mark.parametrize("is_scan", [False, True])
def test_rules_delimit_the_rows_of_a_table_that_is_not_drawn_by_cell(is_scan):
    rows = [ROWS[0], ROWS[1], ROWS[3]]

    def paint(canvas):
        top, texts = 720, []
        canvas.line(60, top, 500, top)
        for label, values in rows:
            texts.append((72, top - 4 - 12 * len(values), label))
            texts += [(250, top - 16 - 24 * index, value) for index, value in enumerate(values)]
            top -= 24 * len(values)
            canvas.line(60, top, 500, top)
        for text in sorted(texts, key=lambda text: -text[1]):
            canvas.drawString(*text)

    pdf_bytes = draw_pdf(paint)
    file_bytes = encode_image(scan_first_page(pdf_bytes), "PNG") if is_scan else pdf_bytes
    assert_row_order(convert(file_bytes)["text"], rows)


def test_labels_that_are_drawn_as_a_column_stay_below_the_heading():
    def paint(canvas):
        draw_lines(canvas, ["", "Roof", "Windows"])
        draw_lines(canvas, ["Payer", "Landlord", "Tenant"], x=250)

    assert "| Roof | Landlord | | Windows | Tenant |" in read_words(paint)


def assert_printed_pairs(text, labels, values):
    lines = [" ".join(line.replace("|", " ").split()) for line in text.splitlines()]
    for label, value in zip(labels, values, strict=True):
        assert not value or f"{label} {value}" in lines, text


@pytest.mark.parametrize("has_rules", [False, True])
@pytest.mark.parametrize(
    ("heading", "labels", "values"),
    [
        ("Amount due per calendar month", ["Rent", "Service", "Tax"], ["$700", "$80", "$25"]),
        ("2025", ["Rent", "Service", "of which insurance"], ["$700", "$80", "$25"]),
        ("2025", ["Service", "of which insurance"], ["$80", "$25"]),
        ("2025", ["Costs", "Rent", "Service"], ["", "$700", "$80"]),
        ("2025", ["Costs", "Rent"], ["", "$700"]),
        ("For Acme Ltd", ["By:", "Name:"], ["", "Jane Roe"]),
        ("Per month", ["Rent"], ["$700"]),
    ],
)
def test_labels_below_a_column_heading_stay_beside_their_values(heading, labels, values, has_rules):
    def paint(canvas):
        canvas.drawString(72, 760, "Statement of account")
        for x, lines in [(72, ["", *labels]), (300, [heading, *values])]:
            for index, line in enumerate(lines):
                canvas.drawString(x, 700 - 14 * index, line)
        bottom = 694 - 14 * len(labels)
        canvas.drawString(72, bottom - 14, "Total")
        canvas.drawString(300, bottom - 14, "$805")
        for y in [714, bottom, bottom - 20] * has_rules:
            canvas.line(60, y, 500, y)

    assert_printed_pairs(convert(draw_pdf(paint))["text"], labels, values)


def test_signature_blocks_of_libreoffice_keep_their_lines(tmp_path):
    labels = ["Name:", "Title:", "Date:"]
    blocks = [["Jane Roe", "Director", "1 May 2026"], ["John Doe", "Partner", "2 May 2026"]]

    def build_row(values):
        cells = [["", *labels], ["For and on behalf of the party", *values]]
        return "".join(f"<w:tc>{''.join(map(build_paragraph, lines))}</w:tc>" for lines in cells)

    table = (
        '<w:tbl><w:tblPr><w:tblLayout w:type="fixed"/></w:tblPr><w:tblGrid><w:gridCol w:w="3000"/>'
        '<w:gridCol w:w="4500"/></w:tblGrid>'
        + "".join(f"<w:tr>{build_row(values)}</w:tr>" for values in blocks)
        + "</w:tbl>"
    )
    path = tmp_path / "signature.docx"
    path.write_bytes(build_docx(build_paragraph("Signatures") + table))
    text = convert(export_with_libreoffice([path], "pdf")[0])["text"]
    for values in blocks:
        assert_printed_pairs(text, labels, values)


@pytest.mark.parametrize("alignment", ["MIDDLE", "BOTTOM"])
@pytest.mark.parametrize(
    ("label", "has_rules"),
    [("Liability Cap", True), ("Liability\nCap", True), ("Liability for all\nclaims", False)],
)
def test_values_follow_a_label_of_one_or_two_lines(label, has_rules, alignment):
    rows = [ROWS[0], ROWS[3], (label, ROWS[2][1])]
    style = [("VALIGN", (0, 0), (-1, -1), alignment)]
    style += [("LINEBELOW", (0, 0), (-1, -1), 0.5, "black")] * has_rules
    cells = [[text, "\n".join(values)] for text, values in rows]
    output = io.BytesIO()
    SimpleDocTemplate(output).build([Table(cells, style=style, colWidths=[100, 200])])
    text = convert(output.getvalue())["text"]
    assert_row_order(text, [(text.split()[0], values) for text, values in rows])


def test_values_follow_a_short_label_at_the_bottom_of_the_last_row():
    rows = [("Notice period", ["90 days"]), ROWS[2]]
    cells = [[label, "\n".join(values)] for label, values in rows]
    output = io.BytesIO()
    SimpleDocTemplate(output).build([Table(cells, colWidths=[100, 200])])
    assert_row_order(convert(output.getvalue())["text"], rows)


def draw_cells(cells):
    """Draws the lines of each (x, top, lines) in `cells` before those of the next."""

    def paint(canvas):
        for x, top, lines in cells:
            for index, line in enumerate(lines):
                canvas.drawString(x, top - 14 * index, line)

    return draw_pdf(paint)


def convert_cells(cells):
    return convert(draw_cells(cells))


def scan_cells(cells):
    return convert(encode_image(scan_first_page(draw_cells(cells)), "PNG"))


FIRST_ROW = [(72, 700, ["Term"]), (170, 700, ["24 months"])]


def test_amount_above_a_label_of_two_lines_without_rules_follows_it():
    cells = [*FIRST_ROW, (72, 666, ["Liability", "Cap"]), (170, 680, ROWS[2][1])]
    assert_row_order(convert_cells(cells)["text"], [("Liability", ROWS[2][1])])


@pytest.mark.parametrize("heading", ["Per month", "2025", "$000"])
@pytest.mark.parametrize("last_lines", [[], ["All plus VAT"]])
def test_single_label_below_a_heading_keeps_its_amount(heading, last_lines):
    cells = [*FIRST_ROW, (72, 666, ["Rent"]), (170, 680, [heading, "$700", *last_lines])]
    document = convert_cells(cells)
    assert any("Rent" in line and "$700" in line for line in document["text"].splitlines())
    assert "without a label" in str(document["warnings"])


def convert_table(cells, style):
    output = io.BytesIO()
    SimpleDocTemplate(output).build([Table(cells, style=style, colWidths=140)])
    return convert(output.getvalue())["text"]


@pytest.mark.parametrize("labels", [["Rent"], ["Rent", "Service charge", "Insurance"]])
def test_centered_label_of_another_row_separates_no_label_from_its_amount(labels):
    amounts = ["$700", "$80", "$25"][: len(labels)]
    cells = [
        ["Tenant", "Jane Roe\n1 High Street\nLondon\nEngland"],
        ["\n".join(["", *labels]), "\n".join(["Per month", *amounts, "All plus VAT"])],
        ["Term", "One year"],
    ]
    style = [("VALIGN", (0, 0), (-1, -1), "TOP"), ("VALIGN", (0, 0), (-1, 0), "MIDDLE")]
    style += [(rule, (0, 0), (-1, -1), 0.5, "black") for rule in ["LINEABOVE", "LINEBELOW"]]
    lines = convert_table(cells, style).splitlines()
    assert "Tenant" in lines[0]
    for label, amount in zip(labels, amounts, strict=True):
        (line,) = (line for line in lines if label in line)
        assert [other for other in amounts if other in line] == [amount], lines


def test_amounts_of_two_columns_follow_a_centered_label_in_a_grid():
    rows = [("Lighting", ["$520", "$373"]), ("Waste", ["$303", "$726", "$762", "$903", "$920"])]
    cells = [["Lighting", "$520", "$373"], ["Waste", "$303\n$726\n$762", "$903\n$166\n$920"]]
    style = [("VALIGN", (0, 0), (-1, -1), "MIDDLE"), ("GRID", (0, 0), (-1, -1), 0.5, "black")]
    assert_row_order(convert_table([*cells, ["Heat", "$1", "$2"]], style), rows)


@pytest.mark.parametrize("label_y", [666, 652])
def test_rows_beside_a_merged_label_stay_apart_despite_narrow_gutters(label_y):
    cells = [(72, 694, ["Part A"]), (130, 694, ["Rent"]), (175, 694, ["$339"])]
    cells.append((72, label_y, ["Part B"]))
    for y, item, amount in [(680, "Heat", "$509"), (666, "Water", "$993"), (652, "Waste", "$381")]:
        cells += [(130, y, [item]), (175, y, [amount])]
    expected = "| Part B | Heat | $509 |\n|  | Water | $993 |\n|  | Waste | $381 |"
    assert convert_cells(cells)["text"].endswith(expected)


@pytest.mark.parametrize("column_count", [1, 2])
@pytest.mark.parametrize(("line_count", "is_scan"), [(2, False), (3, False), (2, True)])
def test_label_below_a_subtotal_keeps_its_amount(line_count, is_scan, column_count):
    def paint(canvas):
        y = 700
        for group_index, label in enumerate(["Costs", "Tax", "Paid"]):
            canvas.line(72, y, 500, y)
            for index in range(line_count):
                y -= 18
                canvas.drawString(72, y, label * (index == 1))
                for column in range(column_count):
                    canvas.drawRightString(
                        380 + 100 * column, y, f"${group_index + 4}{index}{column}"
                    )
            y -= 8
        canvas.line(72, y, 500, y)

    pdf_bytes = draw_pdf(paint)
    text = convert(encode_image(scan_first_page(pdf_bytes), "PNG") if is_scan else pdf_bytes)[
        "text"
    ]
    assert "| Tax | $510 |" in text


def test_label_at_the_bottom_of_a_scans_band_stays_beside_its_value():
    def paint(canvas):
        for x, y, text in [(72, 700, "Debtors"), (380, 700, "480"), (380, 670, "480")]:
            canvas.drawString(x, y, text)
        canvas.drawString(72, 652, "Creditors")
        canvas.drawString(380, 652, "none")
        for y in [716, 688, 640]:
            canvas.line(60, y, 500, y)

    text = convert(encode_image(scan_first_page(draw_pdf(paint)), "PNG"))["text"]
    assert "| Creditors | none |" in text


def test_label_beside_a_remark_has_the_amounts_above_it():
    cells = [(72, 700, ["Rent"]), (170, 700, ["$398"]), (270, 700, ["$855"]), (72, 666, ["Heat"])]
    cells += [(170, 680, ["$282", "plus VAT"]), (270, 680, ["$127", "plus VAT"])]
    assert convert_cells(cells)["text"].endswith("| Heat | $282 plus VAT | $127 plus VAT |")


@pytest.mark.parametrize("is_centered", [True, False])
def test_values_follow_their_labels_in_a_scan_without_rules(is_centered):
    rows = [ROWS[0], ROWS[1], ROWS[3]]

    def paint(canvas):
        canvas.drawString(72, 724, "The parties agree on the following terms of this lease.")
        top = 700
        for label, values in rows:
            canvas.drawString(72, top - 12 * (len(values) - 1) * is_centered, label)
            for value in values:
                canvas.drawString(250, top, value)
                top -= 24

    assert_row_order(convert(encode_image(scan_first_page(draw_pdf(paint)), "PNG"))["text"], rows)


PROSE = ["The tenant pays the charges in", "the table by the first day of", "each month."]
CHARGES = [["Rent", "Heat", "Water"], ["$900", "$80", "$20"]]


@pytest.mark.parametrize(("prose_x", "table_x"), [(72, 330), (330, 72)])
@pytest.mark.parametrize("read_cells", [convert_cells, scan_cells])
def test_prose_beside_a_table_is_not_interleaved(read_cells, prose_x, table_x):
    top = 695 if read_cells is scan_cells else 700  # Shared baselines are a scan's known issue.
    cells = [(table_x, top, CHARGES[0]), (table_x + 100, top, CHARGES[1])]
    text = read_cells([(prose_x, 700, PROSE), *cells])["text"]
    assert "| Rent | $900 |\n| Heat | $80 |\n| Water | $20 |" in text
    assert " ".join(PROSE) in " ".join(text.split())


def test_column_of_remarks_stays_in_its_rows():
    remarks = ["paid on the first day.", "billed by the supplier.", "shared with the office."]
    cells = [(72, 700, CHARGES[0]), (172, 700, CHARGES[1]), (330, 700, remarks)]
    assert "| Heat | $80 | billed by the supplier. |" in convert_cells(cells)["text"]


def test_wrapped_remarks_of_a_scan_stay_in_their_rows():
    remarks = ["It is paid by the tenant on", "the first day of each month."]
    remarks += ["It is billed by the supplier at", "the end of each quarter."]
    cells = [(72, 700, ["Rent", "", "Heat"]), (172, 700, ["$900", "", "$80"]), (330, 700, remarks)]
    document = scan_cells(cells)
    assert "| Heat | $80 | It is billed" in document["text"]
    assert "without a label" not in str(document["warnings"])


def test_remarks_in_lower_case_of_a_scan_stay_in_their_rows():
    remarks = [
        "Remarks",
        "due on the first day",
        "billed by the supplier.",
        "shared with the office",
    ]
    cells = [(72, 700, ["Item", *CHARGES[0]]), (172, 700, ["Amount", *CHARGES[1]])]
    assert "| Heat | $80 | billed by" in scan_cells([*cells, (330, 700, remarks)])["text"]


def test_remarks_of_a_scan_without_a_heading_stay_in_their_rows():
    remarks = ["Paid on the first of the month", "billed by the supplier at cost", "shared by all."]
    cells = [(72, 700, CHARGES[0]), (172, 700, CHARGES[1]), (330, 700, remarks)]
    assert "| Heat | $80 | billed by" in scan_cells(cells)["text"]


def test_scanned_title_page_keeps_its_lines():
    lines = ["LEASE AGREEMENT", "Between:", "Acme Holdings Ltd"]
    lines += ["And:", "Jane Roe", "Dated:", "First of May"]

    def paint(canvas):
        for index, line in enumerate(lines):
            if line.endswith(":"):
                canvas.drawString(72, 700 - 28 * index, line)
            else:
                canvas.drawCentredString(300, 700 - 28 * index, line)

    text = convert(encode_image(scan_first_page(draw_pdf(paint)), "PNG"))["text"]
    assert text.split() == " ".join(lines).split()


def read_notes(title_size, first_lines, line_count):
    def paint(canvas):
        first_line = first_lines[canvas.getPageNumber() - 1]
        canvas.setFontSize(title_size)
        canvas.drawString(200, 795, "PROMISSORY NOTE")
        canvas.setFontSize(12)
        draw_lines(canvas, [first_line] + ["Interest accrues daily."] * line_count, y=760)

    return convert(draw_pdf(*[paint] * len(first_lines)))["text"]


@pytest.mark.parametrize(
    ("title_size", "first_lines", "line_count"),
    [
        (16, ["Ann shall pay.", "Bob shall pay.", "Eve shall pay."], 45),
        (12, ["Ann shall pay.", "Bob shall pay.", "Eve shall pay."], 5),
        (12, ["Borrower Ann", "Borrower Bob", "Borrower Eve"], 45),
    ],
    ids=["large", "short pages", "same first word"],
)
def test_title_that_starts_each_page_stays_on_each(title_size, first_lines, line_count):
    pages = read_notes(title_size, first_lines, line_count).split("\f")
    assert [page.splitlines()[0] for page in pages] == ["PROMISSORY NOTE"] * 3


@pytest.mark.parametrize(
    ("title_size", "second_line"), [(9, "Bob shall pay."), (16, "and Bob shall pay.")]
)
def test_line_that_is_small_or_interrupts_a_sentence_is_a_header(title_size, second_line):
    text = read_notes(title_size, ["Ann shall pay.", second_line], 5)
    assert text.startswith("[header: PROMISSORY NOTE]")
    assert text.count("PROMISSORY") == 1


@pytest.mark.parametrize("header_size", [9, 10, 11, 16])
def test_running_header_of_full_pages_is_no_change(tmp_path, header_size):
    lines = [f"The Tenant shall keep part {index} in good repair." for index in range(180)]

    def paint(page_lines, canvas):
        canvas.setFont("Helvetica-Bold", header_size)
        canvas.drawString(72, 805, "CONFIDENTIAL DRAFT")
        canvas.setFont("Helvetica", 10)
        for index, line in enumerate(page_lines):
            canvas.drawString(72, 760 - 15 * index, line)

    paths = [tmp_path / "old.pdf", tmp_path / "new.pdf"]
    for path, line_count in zip(paths, [45, 43], strict=True):
        pages = [lines[index : index + line_count] for index in range(0, len(lines), line_count)]
        path.write_bytes(draw_pdf(*[functools.partial(paint, page) for page in pages]))
    assert json.loads(run_seqsplit("compare", "--json", *paths).stdout)["changes"] == []


@pytest.mark.parametrize("alignment", ["MIDDLE", "BOTTOM"])
@pytest.mark.parametrize("rule", [None, "LINEBELOW", "GRID"])
@pytest.mark.parametrize(
    "columns",
    [
        [["$758", "$802", "$505"], ["$831", "$378", "$203"]],
        [["$758", "$802", "$505"], ["For desks", "For lamps", "For doors"]],
        [["For pipes", "For pumps", "For tiles"], ["For desks", "For lamps", "For doors"]],
        [["$758", "$802"], ["$831", "$378", "$203", "$144"]],
    ],
    ids=["amounts", "amounts and text", "text", "taller last column"],
)
@pytest.mark.parametrize("row_index", [0, 1])
def test_values_of_several_columns_follow_their_label(row_index, columns, rule, alignment):
    rows = [("Rent", [["$11"], ["$12"]]), ("Heat", [["$13"], ["$14"]])]
    rows.insert(row_index, ("Repairs", columns))
    style = [("VALIGN", (0, 0), (-1, -1), alignment)]
    style += [(rule, (0, 0), (-1, -1), 0.5, "black")] * bool(rule)
    text = convert_table([[label, *map("\n".join, cells)] for label, cells in rows], style)
    assert_row_order(text, [(label, cells[0] + cells[1]) for label, cells in rows])

"""Text is omitted, marked or divided only where the file shows that a reader sees it so."""

import io
import zipfile

import pytest
from document_support import build_docx, build_paragraph, build_zip, convert, draw_pdf

from documents.test_documents_html import build_page, convert_to_lines
from documents.test_documents_mail import HEADER, build_part, run_converter
from documents.test_documents_office import WHITE, build_odt, build_table, wrap_run
from documents.test_documents_pdf import convert_paragraph, draw_rows
from documents.test_documents_pdf_drawing import CLAUSE, draw_lines, read_words
from documents.test_documents_visible_text import FULL_LINE

BOX_STYLE = "position: absolute; left: 0; width: 30em; height: 2em; background: white"
SENTENCE_LINES = ["The tenant shall " + FULL_LINE[:-20], FULL_LINE[:-3] + "fire."]


@pytest.mark.parametrize(("first_number", "row_count"), [(1, 6), (2027, 6), (1, 24), (101, 24)])
def test_pdf_numbers_beside_full_lines_of_lower_case_stay(first_number, row_count):
    numbers = [str(first_number + row) for row in range(row_count)]

    def paint(canvas):
        for row, number in enumerate(numbers):
            canvas.drawString(57, 700 - 20 * row, number)
            canvas.drawString(100, 700 - 20 * row, FULL_LINE)

    assert set(numbers) <= set(read_words(paint).split())


def test_pdf_numbers_at_the_bottom_of_rows_of_one_or_two_lines_stay():
    def paint(canvas):
        for row in range(0, 8, 2):
            y = 700 - 30 * row
            draw_lines(canvas, SENTENCE_LINES, x=100, y=y)
            canvas.drawString(100, y - 36, "Pay the rent.")
            draw_lines(canvas, [str(row + 1), str(row + 2)], x=57, y=y - 14, pitch=22)

    assert set("12345678") <= set(read_words(paint).split())


def test_pdf_line_numbers_of_prose_are_left_out_with_a_warning():
    def paint(canvas):
        draw_lines(canvas, SENTENCE_LINES * 4, x=100)
        draw_lines(canvas, map(str, range(41, 49)), x=46)

    document = convert(draw_pdf(paint))
    assert " ".join(document["text"].split()) == " ".join(SENTENCE_LINES * 4)
    assert document["warnings"] == ["Line numbers in the margin were left out on these pages: 1."]


@pytest.mark.parametrize(
    "draw_stroke",
    [
        lambda canvas: canvas.line(62, 697, 165, 711),
        lambda canvas: canvas.line(30, 704, 400, 704),
        lambda canvas: canvas.rect(70, 600, 85, 104),
        lambda canvas: canvas.bezier(70, 704, 95, 708, 120, 700.5, 155, 705),
        lambda canvas: canvas.line(72, 712, 150, 682),
    ],
    ids=["graph", "grid_line", "bar", "pen", "two_labels"],
)
def test_pdf_drawing_across_a_label_deletes_nothing(draw_stroke):
    def paint(canvas):
        draw_lines(canvas, ["Revenue 5,000", "Expense 4,000"])
        draw_stroke(canvas)

    assert read_words(paint) == "Revenue 5,000 Expense 4,000"


def test_pdf_sloping_strike_within_the_letters_deletes_them():
    def paint(canvas):
        canvas.drawString(72, 700, CLAUSE[0])
        canvas.line(71, 702, 74 + canvas.stringWidth(CLAUSE[0]), 706)

    assert read_words(paint) == f"[deleted: {CLAUSE[0]}]"


@pytest.mark.parametrize(
    ("rules", "texts", "expected_row"),
    [
        ([72, 150, 350], ["Rent", "Free", "see 4"], "| Rent | Free see 4 | Free see 4 |"),
        ([72, 150, 350], ["Rent", "€", "5,000"], "| Rent | € 5,000 | € 5,000 |"),
        ([72, 150, 350], ["Sum", "$5", "$6"], "| Sum | $5 | $6 |"),
        ([72, 350], ["Ana", "", "1 May"], "| Ana 1 May | Ana 1 May | Ana 1 May |"),
    ],
)
def test_pdf_merged_cell_is_divided_only_between_numbers(rules, texts, expected_row):
    def paint(canvas):
        for top, row_rules, row in [
            (715, [72, 150, 250, 350], ["Item", "2027", "2028"]),
            (695, rules, texts),
            (675, [72, 150, 250, 350], ["Tax", "$1", "$2"]),
        ]:
            canvas.grid(row_rules, [top, top - 20])
            for x, text in zip((76, 154, 310), row, strict=True):
                canvas.drawString(x, top - 15, text)

    assert convert(draw_pdf(paint))["text"].splitlines()[1] == expected_row


@pytest.mark.parametrize(("sentence_count", "row_count"), [(10, 40), (50, 6)])
def test_merged_cell_is_repeated_in_each_row(sentence_count, row_count):
    terms = "The tenant repairs the roof. " * sentence_count
    html = f"<table><tr><td rowspan={row_count}>{terms}<td>1" + "<tr><td>2" * (row_count - 1)
    value = ("", build_paragraph("1"))
    table = build_table(
        [('<vMerge val="restart"/>', build_paragraph(terms)), value],
        *[[("<vMerge/>", ""), value]] * (row_count - 1),
    )
    for file_bytes in (build_page("", html), build_docx(table)):
        assert convert(file_bytes)["text"].count("roof") == sentence_count * row_count


@pytest.mark.parametrize(
    "body",
    [
        r"\trowd\trcbpat2\cellx4000\pard\intbl{\cf1 Fee}\cell\row",
        r"\pard\shading10000\cfpat2{\cf1 Fee}\par",
        r"\pard{\shp{\*\shpinst\shpleft0\shptop0\shpright4000\shpbottom900\shpwr3\shpfblwtxt1"
        r"{\sp{\sn shapeType}{\sv 1}}{\sp{\sn fillColor}{\sv 8388608}}}}{\cf1 Fee}\par",
    ],
    ids=["row", "pattern", "shape"],
)
def test_rtf_white_text_on_a_dark_background_is_read(body):
    colors = r"{\colortbl;\red255\green255\blue255;\red0\green0\blue128;}"
    assert "Fee" in convert(rf"{{\rtf1\ansi{colors}\pard Lease\par{body}}}".encode())["text"]


@pytest.mark.parametrize(
    ("fill", "expected_text"),
    [
        (r"\cb1 ", "A"),
        (r"{\*\background{\shp{\*\shpinst{\sp{\sn fillColor}{\sv 16777215}}}}}", "A"),
        (r"\trowd\trcbpat2\cellx4000\pard\intbl\cell\row\pard ", "A"),
        (r"\cb2 ", "A Fee"),
    ],
    ids=["white", "white_page", "row", "dark"],
)
def test_rtf_white_text_is_left_out_beside_a_white_or_unrelated_fill(fill, expected_text):
    colors = r"{\colortbl;\red255\green255\blue255;\red0\green0\blue128;}"
    text = convert(rf"{{\rtf1{colors}{fill}A {{\cf1 Fee}}\par}}".encode())["text"]
    assert text.endswith(expected_text)


@pytest.mark.parametrize(("color", "expected_text"), [("#000080", "A B"), ("#ffffff", "A")])
def test_odt_white_text_is_left_out_only_on_white(color, expected_text):
    body = (
        '<text:p>A</text:p><text:section text:name="s" text:style-name="S">'
        '<text:p text:style-name="P">B</text:p></text:section>'
    )
    prefix = "urn:oasis:names:tc:opendocument:xmlns:"
    styles = (
        f'<office:automatic-styles xmlns:style="{prefix}style:1.0" '
        f'xmlns:fo="{prefix}xsl-fo-compatible:1.0">'
        '<style:style style:name="S" style:family="section">'
        f'<style:section-properties fo:background-color="{color}"/></style:style>'
        '<style:style style:name="P" style:family="paragraph">'
        '<style:text-properties fo:color="#ffffff"/></style:style></office:automatic-styles>'
    )
    with zipfile.ZipFile(io.BytesIO(build_odt(body))) as archive:
        entries = {name: archive.read(name).decode() for name in archive.namelist()}
    entries["content.xml"] = entries["content.xml"].replace(
        "<office:body>", styles + "<office:body>"
    )
    assert convert(build_zip(entries, zipfile.ZIP_STORED))["text"].split() == expected_text.split()


def test_docx_white_text_with_an_outline_or_over_a_page_shape_is_read():
    outlined = build_paragraph("A ", wrap_run("<t>Fee</t>", WHITE + "<outline/>"))
    assert convert(build_docx(outlined))["text"] == "A Fee"
    shape = '<drawing><anchor behindDoc="1"><extent cx="7000000" cy="9000000"/></anchor></drawing>'
    body = build_paragraph("A ", wrap_run("<t>Fee</t>", WHITE))
    body += '<sectPr><headerReference id="header"/></sectPr>'
    assert convert(build_docx(body, header=build_paragraph(wrap_run(shape))))["text"] == "A Fee"


@pytest.mark.parametrize(
    ("style_sheet", "body"),
    [
        ("p {position: relative} div {position: absolute; inset: 0; background: navy}", "<div>"),
        ("p {position: relative} img {position: absolute; z-index: -1}", "<img src=a.jpg>"),
        (
            "p::before {content: ''; position: absolute; inset: 0; background: navy; z-index: -1}",
            "",
        ),
        ("p {margin-top: -40px}", ""),
        ("p {box-shadow: inset 0 0 0 99px navy}", ""),
        ("p {border-image: linear-gradient(navy, navy) fill 0}", ""),
        ("p {display: none} @supports (display: grid) {p {display: grid; color: red}}", ""),
        ("", "<meta name=color-scheme content=dark>"),
        ("p {animation: darken 1s forwards} @keyframes darken {to {color: black}}", ""),
        ("p::first-line {color: black}", ""),
        ("div {height: 0} img {height: 9em}", "<div><img src=a.jpg></div>"),
        ("p {text-shadow: 0 0 2px black}", ""),
        ("p {-webkit-text-fill-color: black}", ""),
        ("@layer base {p {background: navy}}", ""),
        (":root {color-scheme: dark}", ""),
    ],
)
def test_html_white_text_with_another_paint_is_read(style_sheet, body):
    page = build_page("p {color: white}" + style_sheet, "A<p>Fee</p>" + body)
    assert convert_to_lines(page) == "A\nFee"


def test_html_table_in_quirks_mode_does_not_inherit_white():
    assert convert_to_lines(b"<html>A<div style='color: white'><table><tr><td>Fee") == "A\nFee"


@pytest.mark.parametrize(
    ("style_sheet", "expected_text"),
    [
        ("p {font-size: 1px; transform: scale(14)}", "A\nFee"),
        ("p {font-size: 1px; zoom: 1400%}", "A\nFee"),
        ("html {font-size: 400px} p {font-size: .04rem}", "A\nFee"),
        ("p {font-size: 1px; transform: scale(.9)}", "A"),
        ("@media (min-resolution: 2dppx), (min-width: calc(2000px)) {p {display: none}}", "A\nFee"),
    ],
)
def test_html_text_has_its_displayed_size(style_sheet, expected_text):
    assert convert_to_lines(build_page(style_sheet, "A<p>Fee")) == expected_text


@pytest.mark.parametrize(
    ("styles", "expected_text"),
    [
        (["top: 0", "top: 0"], "B"),
        (["top: 0; z-index: 1", "top: 0"], "A"),
        (["top: 4em", "top: 0"], "B A"),
        (["top: 0; left: 40em", "top: 0"], "B A"),
        (["top: 4em", "top: 0; left: 40em"], "A B"),
        (["top: 0", "top: 0; opacity: .5"], "A B"),
        (["top: 0", "top: 0; background: none"], "A B"),
        (["top: 0", "top: 0; width: 50%"], "A B"),
    ],
)
def test_html_positioned_boxes_are_read_as_displayed_with_a_warning(styles, expected_text):
    boxes = zip(styles, "AB", strict=True)
    body = "\n".join(f"<div style='{BOX_STYLE}; {style}'>{text}</div>" for style, text in boxes)
    document = convert(build_page("", body))
    assert document["text"].split() == expected_text.split()
    assert "positioned boxes" in str(document["warnings"])


@pytest.mark.parametrize(
    "body",
    [
        "<body link=white><table><tr><td bgcolor=#0000ee><a href=a>Fee</a></table>",
        "<div><template shadowrootmode=open>Fee</template><template>Tax</template></div>",
        "<style type=text/less>p {display: none}</style><p>Fee",
        "<noscript><style>p {display: none}</style></noscript><p>Fee",
        "<object data=a.pdf>Fee</object>",
        "<p hidden=until-found>Fee",
        "<div style='text-indent: -9999px'>Tax<p style='text-indent: 0'>Fee",
        "<div style='height: 0; overflow: hidden'>Tax<p style='position: absolute'>Fee</p>"
        "<div style='position: relative'><p style='position: absolute'>Tax",
        "<p style='display: contents; opacity: 0'>Fee",
        "<desc>Fee</desc><svg><desc>Tax</desc></svg>",
    ],
)
def test_html_element_that_a_browser_displays_is_read(body):
    assert convert_to_lines(build_page("", body)) == "Fee"


def test_typed_memo_with_a_date_of_receipt_keeps_its_lines():
    text = "From: Ana\nReceived: 3 March\nContent-Owner: Bo\nRent: $5,000\n\nThanks"
    assert convert(text.encode())["text"] == text


@pytest.mark.parametrize(("label", "text"), [("gb2312", "Привет 500"), ("latin1", "Hawaiʻi")])
def test_utf8_words_under_another_label_are_read(label, text):
    mail = HEADER + build_part(f"text/plain; charset={label}", text.encode())
    assert convert(mail)["text"].endswith(text)


def test_markdown_and_plain_filing_tables_stay_text():
    for text in (
        "<p>Lease</p>\n\nTerms:\n\n- Fee\n- Tax",
        "<TABLE>\n<S>  <C>\nRent   5\nFee    6\n</TABLE>\nEnd",
    ):
        assert convert(text.encode())["text"] == text


@pytest.mark.parametrize(
    ("encoding", "source", "expected_text"),
    [
        ("shift_jis", r"金額:\5,000-\8,000円", "金額:¥5,000-¥8,000円"),
        ("iso-2022-jp", r"金額 \500", "金額 ¥500"),
        ("euc-jp", r"金額 \500", "金額 ¥500"),
        ("euc-kr", r"금액 \500", "금액 ₩500"),
        ("shift_jis", r"¥5 C:\2027 契約\2027\a.txt", r"¥5 C:\2027 契約\2027\a.txt"),
    ],
)
def test_mail_has_its_currency_sign_and_its_paths(encoding, source, expected_text):
    mail = HEADER + build_part(f"text/plain; charset={encoding}", source.encode(encoding))
    assert convert(mail)["text"].endswith(expected_text)


@pytest.mark.parametrize(
    ("label", "encoding", "text"),
    [
        ("iso-8859-1", "windows-1251", "Срок аренды"),
        ("koi8-r", "windows-1251", "Срок Аренды"),
        ("windows-1251", "windows-1252", "Gebühr für Müller"),
        ("iso-8859-1", "windows-1253", "Μίσθωση ακινήτου"),
    ],
)
def test_wrong_charset_label_has_a_warning_and_yields_to_a_named_encoding(label, encoding, text):
    mail = HEADER + build_part(f"text/plain; charset={label}", text.encode(encoding))
    assert "charset label" in str(convert(mail)["warnings"])
    assert run_converter(mail, encoding) == {
        "text": f"From: ana@example.com\n\n{text}",
        "warnings": [],
    }
    assert not convert(mail.replace(label.encode(), encoding.encode()))["warnings"]


@pytest.mark.parametrize(
    ("media_type", "content"),
    [("text/plain", b"The fee is $12,500."), ("text/html", b"<html><p>Fee\r\n</html>")],
)
def test_truncated_mail_of_one_part_has_a_warning(media_type, content):
    mail = HEADER + build_part(media_type, content)
    assert not convert(mail)["warnings"]
    for removed_byte_count in (7, 9):
        assert "incomplete" in str(convert(mail[:-removed_byte_count])["warnings"])


@pytest.mark.parametrize("gap", [" ", ""])
def test_red_number_that_a_blue_one_replaces_is_deleted(gap):
    markup = f"Notice is <font color=red>30</font>{gap}<font color=blue>90</font> days."
    paragraph = build_paragraph(
        "Notice is ",
        wrap_run("<t>30</t>", '<color val="FF0000"/>'),
        gap,
        wrap_run("<t>90</t>", '<color val="0000FF"/>'),
        " days.",
    )
    for document in (
        convert_paragraph(markup),
        convert(build_docx(paragraph)),
        convert(build_page("", markup)),
    ):
        text = document["text"].replace("[inserted: 90]", "90")
        assert text.endswith("Notice is [deleted: 30] 90 days.")
        assert "color marks a deletion" in str(document["warnings"])


def test_replaced_heading_has_a_warning():
    markup = "<font size=18 color=gray>Sale</font> <font size=18 color=blue>Lease</font>"
    page = build_page("", f"<p>{CLAUSE[0]}<p>{markup}")
    for document in (convert_paragraph(markup), convert(page)):
        assert "color marks a deletion" in str(document["warnings"])


@pytest.mark.parametrize(
    "rows",
    [
        [("Duty", "Party"), ("Roof", "Landlord"), ("Walls", ""), ("Snow", "Tenant")],
        [("Party", "Duty"), ("Landlord", "Roof"), ("", "Walls"), ("Tenant", "Snow")],
    ],
)
def test_two_columns_of_words_with_an_empty_cell_have_a_warning(rows):
    assert "Merged" in str(convert(draw_pdf(lambda canvas: draw_rows(canvas, rows)))["warnings"])


@pytest.mark.parametrize("margin", [30, 57])
@pytest.mark.parametrize(
    ("template", "values"),
    [("Monthly rent: ${}", "99999"), ("Tenant: {}", "AAAAB"), ("Notice of {} days", "3633363")],
)
def test_pdf_first_body_line_that_pages_share_is_no_header(margin, template, values):
    lines = [template.format(value) for value in values]
    painters = [
        lambda canvas, line=line: draw_lines(canvas, [line, *CLAUSE], y=833 - margin, pitch=40)
        for line in lines
    ]
    text = read_words(*painters)
    assert all(text.count(line) == lines.count(line) for line in lines)


@pytest.mark.parametrize("divider_top", [713, 659])
def test_pdf_boxed_table_with_one_vertical_rule_keeps_its_columns(divider_top):
    rows = [["Item", "Hours", "Rate", "Sum"], ["Draft", "2", "", "100"]]
    rows += [["Review", "10", "30", "300"], ["Total", "", "", "400"]]

    def paint(canvas):
        draw_rows(canvas, rows, column_width=100)
        canvas.grid([50, 450], [713, 695, 659, 641])
        canvas.line(350, divider_top, 350, 641)

    assert read_words(paint).startswith(
        "| Item | Hours | Rate | Sum | | Draft | 2 | | 100 | | Review | 10 | 30 | 300 |"
    )


@pytest.mark.parametrize("spacing", [2, 5])
def test_pdf_letter_spacing_divides_no_number(spacing):
    def paint(canvas):
        text = "In 30 days or 5% of €2.50"
        for index, character in enumerate(text):
            x = 72 + canvas.stringWidth(text[:index]) + spacing * index
            canvas.drawString(x, 700, character)

    assert read_words(paint) == "In 30 days or 5% of €2.50"


def test_docx_text_under_a_black_highlight_is_left_out():
    run = wrap_run("<t>$900</t>", '<highlight val="black"/>')
    assert convert(build_docx(build_paragraph("Price:", run))) == {
        "text": "Price:",
        "warnings": ["Text that is hidden or white was left out."],
    }


@pytest.mark.parametrize("root", ["pkg:package", "w:wordDocument", "office:document"])
def test_flat_office_xml_is_refused_with_its_cause(root):
    reply = run_converter(f'<?xml version="1.0"?>\n<{root}>Rent</{root}>'.encode())
    assert "Save it as .docx" in reply.get("message", "")


def test_quoted_lines_of_an_html_mail_are_marked():
    body = b"<p>No.<blockquote type=cite><p>Pay $8<blockquote class=gmail_quote>Why?</blockquote>"
    mail = HEADER + build_part("text/html", body + b"</blockquote><blockquote>Clause")
    assert convert_to_lines(mail).endswith("No.\n> Pay $8\n> > Why?\nClause")


@pytest.mark.parametrize(
    ("text", "expected_text"), [("0", "A 0"), ("-500", "A -500"), ("-1-", "A")]
)
def test_pdf_value_in_the_margin_is_no_page_number(text, expected_text):
    assert read_words(lambda canvas: draw_lines(canvas, ["A", text], pitch=640)) == expected_text


def test_pdf_square_metres_are_no_footnote_reference():
    markup = "The shop has 80 m<super><font size=8>2</font></super> of floor."
    assert "80 m^2" in convert_paragraph(markup + "<br/><font size=8>2 keys exist.</font>")["text"]


@pytest.mark.parametrize(
    ("old", "new", "is_deleted"),
    [("thirty", "ninety", True), ("ten (10)", "sixty (60)", True), ("twenty", "five", False)],
)
def test_red_number_word_before_its_replacement_is_deleted(old, new, is_deleted):
    markup = f"Notice is <font color=red>{old}</font> <font color=blue>{new}</font> days."
    expected = " ".join(f"[deleted: {word}]" for word in old.split()) if is_deleted else old
    assert convert_paragraph(markup)["text"].endswith(f"Notice is {expected} {new} days.")


def test_rtf_white_text_is_read_only_on_its_own_background():
    colors = rb"{\colortbl;\red255\green255\blue255;\red0\green0\blue128;}"
    body = rb"{\cb2\cf1 Heading \cb1 Secret}{\cf1 Fee}{ Text}\par}"
    assert convert(rb"{\rtf1" + colors + body)["text"].split() == ["Heading", "Text"]


@pytest.mark.parametrize(
    ("fills", "expected"),
    [
        (["auto", "808080", "FFFFFF"], "| Roof | [shaded] |  |"),
        (["auto", "auto", "808080"], "| Roof |  | [shaded] |"),
        (["D9D9D9", "D9D9D9", "auto"], "| Roof |  |  |"),
        (["auto", "D9D9D9", "D9D9D9"], "| Roof |  |  |"),
        (["D9D9D9", "808080", "auto"], "| Roof | [shaded] |  |"),
        (["D9D9D9", "auto", "D9D9D9"], "| Roof |  | [shaded] |"),
    ],
)
def test_word_cell_that_only_its_fill_marks_is_shaded(fills, expected):
    cells = "".join(
        f'<w:tc><w:tcPr><w:shd w:fill="{fill}"/></w:tcPr>{build_paragraph(text)}</w:tc>'
        for text, fill in zip(["Roof", "", ""], fills, strict=True)
    )
    assert convert(build_docx(f"<w:tbl><w:tr>{cells}</w:tr></w:tbl>"))["text"] == expected


@pytest.mark.parametrize("background", [rb"\cb2", rb"\cb3", rb"\cb9"])
def test_rtf_background_hides_no_text(background):
    """macOS writes a transparent background as black, with an alpha in a second color table."""
    colors = rb"{\colortbl;\red0\green0\blue0;\red0\green0\blue0;\red90\green0\blue90;}"
    body = rb"%b \cf1 Rent \cf3 Fee\par}" % background
    assert convert(rb"{\rtf1" + colors + body)["text"].split() == ["Rent", "Fee"]

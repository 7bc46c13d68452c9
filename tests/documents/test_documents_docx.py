"""The text of DOCX files."""

import pytest
from api_support import build_pdf
from document_support import (
    build_docx,
    build_paragraph,
    build_run,
    convert,
    encode_image,
    scan_first_page,
)

SUPERSCRIPT = '<w:vertAlign w:val="superscript"/>'
SUBSCRIPT = '<w:vertAlign w:val="subscript"/>'


def build_styled_run(text, properties):
    return f"<w:r><w:rPr>{properties}</w:rPr><w:t>{text}</w:t></w:r>"


def build_field(instruction, form_data=""):
    return (
        f'<w:r><w:fldChar w:fldCharType="begin"><w:ffData>{form_data}</w:ffData></w:fldChar></w:r>'
        f"<w:r><w:instrText>{instruction}</w:instrText></w:r>"
        '<w:r><w:fldChar w:fldCharType="end"/></w:r>'
    )


def build_math(name, **arguments):
    content = "".join(
        f"<{key}>{value if value.startswith('<') else build_run(value)}</{key}>"
        for key, value in arguments.items()
    )
    return f"<{name}>{content}</{name}>"


def build_change(kind, text):
    return f"<w:{kind}>{build_run(text)}</w:{kind}>"


def build_list_properties(list_id, level_index):
    return f'<w:numPr><w:ilvl w:val="{level_index}"/><w:numId w:val="{list_id}"/></w:numPr>'


def build_level(index, number_format, text, extra=""):
    return (
        f'<w:lvl w:ilvl="{index}"><w:start w:val="1"/><w:numFmt w:val="{number_format}"/>'
        f'<w:lvlText w:val="{text}"/>{extra}</w:lvl>'
    )


NUMBERING = f"""
<w:abstractNum w:abstractNumId="7">
  {build_level(0, "upperRoman", "Article %1", '<w:pStyle w:val="Heading1"/>')}
  {build_level(1, "decimalZero", "%1.%2", '<w:pStyle w:val="Heading2"/><w:isLgl/>')}
  {build_level(2, "lowerLetter", "(%3)")}
  {build_level(3, "lowerRoman", "(%4)", '<w:lvlRestart w:val="0"/>')}
</w:abstractNum>
<w:num w:numId="1"><w:abstractNumId w:val="7"/></w:num>
<w:num w:numId="2"><w:abstractNumId w:val="7"/>
  <w:lvlOverride w:ilvl="0"><w:startOverride w:val="9"/></w:lvlOverride></w:num>
"""
STYLES = """
<w:style w:styleId="Heading1"><w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>
<w:style w:styleId="Heading2"><w:basedOn w:val="Heading1"/></w:style>
<w:style w:styleId="Cycle"><w:basedOn w:val="Cycle"/></w:style>
"""


def test_docx_has_clause_numbers():
    heading1, heading2 = '<w:pStyle w:val="Heading1"/>', '<w:pStyle w:val="Heading2"/>'
    cases = [
        (heading1, "Article I "),
        (heading2, "1.01 "),
        (build_list_properties(1, 2), "(a) "),
        (build_list_properties(1, 3), "(i) "),
        (build_list_properties(1, 2), "(b) "),
        (heading1 + build_list_properties(0, 0), ""),
        ('<w:pStyle w:val="Cycle"/>', ""),
        (heading1, "Article II "),
        (heading2, "2.01 "),
        (build_list_properties(1, 2), "(a) "),
        (build_list_properties(1, 3), "(ii) "),
        (build_list_properties(2, 0), "Article IX "),
        (build_list_properties(2, 0), "Article X "),
    ]
    body = "".join(build_paragraph("x", properties=properties) for properties, _ in cases)
    text = convert(build_docx(body, numbering=NUMBERING, styles=STYLES))["text"]
    assert text.splitlines() == [label + "x" for _, label in cases]


def test_docx_marks_tracked_changes():
    numbered = build_list_properties(1, 2)
    deleted_run = "<w:del><w:r><w:delText>30</w:delText></w:r></w:del>"
    body = "".join(
        [
            build_paragraph("Pay in ", deleted_run, f"<w:ins>{build_run('60')}</w:ins>", " days"),
            build_paragraph(deleted_run, properties=numbered + "<w:rPr><w:del/></w:rPr>"),
            build_paragraph("Joined", properties="<w:rPr><w:del/></w:rPr>"),
            build_paragraph(" ", "clause", properties=numbered),
            build_paragraph(f"<w:moveFrom>{build_run('old')}</w:moveFrom>", "kept"),
            build_paragraph("<w:r><w:rPr><w:vanish/></w:rPr><w:t>hidden</w:t></w:r>", "shown"),
            build_paragraph("<w:r><w:instrText>REF _a</w:instrText></w:r>", "4.2"),
        ]
    )
    text = convert(build_docx(body, numbering=NUMBERING))["text"]
    assert text.splitlines() == [
        "Pay in [deleted: 30] [inserted: 60] days",
        "[deleted: 30]",
        "(a) Joined clause",
        "[deleted: old] kept",
        "shown",
        "4.2",
    ]


def test_docx_marks_struck_text_and_omits_hidden_text_through_styles():
    styles = (
        '<w:style w:styleId="Struck"><w:rPr><w:strike/></w:rPr></w:style>'
        '<w:style w:styleId="Deletion"><w:basedOn w:val="Struck"/></w:style>'
        '<w:style w:styleId="Note"><w:rPr><w:vanish/></w:rPr></w:style>'
    )
    deletion = '<w:rStyle w:val="Deletion"/>'
    body = build_paragraph(
        "$",
        build_styled_run("5", "<w:strike/>"),
        build_styled_run("4", "<w:dstrike/>"),
        build_styled_run("3", deletion),
        build_styled_run("6", deletion + '<w:strike w:val="0"/>'),
    ) + build_paragraph("Would accept $2", properties='<w:pStyle w:val="Note"/>')
    document = convert(build_docx(body, styles=styles))
    assert document["text"] == "[deleted: 543] $6"
    assert "hidden" in document["warnings"][0]
    assert "struck through" in document["warnings"][1]


def test_docx_has_tables_notes_and_text_boxes():
    def build_row(*texts, properties=""):
        cells = "".join(f"<w:tc>{build_paragraph(text)}</w:tc>" for text in texts)
        return f"<w:tr><w:trPr>{properties}</w:trPr>{cells}</w:tr>"

    rows = build_row("Item", "Fee") + build_row("Old", "1", properties="<w:del/>")
    box = f"<w:txbxContent>{build_paragraph('Boxed')}</w:txbxContent>"
    alternatives = f"<mc:Choice>{box}</mc:Choice><mc:Fallback>{box}</mc:Fallback>"
    body = (
        build_paragraph("Fees", '<w:r><w:footnoteReference w:id="5"/></w:r>')
        + f"<w:tbl>{rows}{build_row('', '2')}</w:tbl>"
        + build_paragraph(
            "See", f"<w:r><mc:AlternateContent>{alternatives}</mc:AlternateContent></w:r>"
        )
    )
    footnotes = f'<w:footnote w:id="5">{build_paragraph("Before tax.")}</w:footnote>'
    lines = convert(build_docx(body, footnotes=footnotes))["text"].splitlines()
    expected = [
        "Fees[1]",
        "| Item | Fee |",
        "| [deleted: Old] | [deleted: 1] |",
        "|  | 2 |",
        "See",
        "Boxed",
        "[1] Before tax.",
    ]
    assert [line for line in lines if line] == expected


def test_docx_has_check_boxes():
    box = '<w:checkBox><w:default w:val="1"/><w:checked w:val="0"/></w:checkBox>'
    field = f"<w:r><w:fldChar><w:ffData>{box}</w:ffData></w:fldChar></w:r>"
    symbol = '<w:r><w:sym w:font="Wingdings" w:char="F0FE"/></w:r>'
    body = build_paragraph(field, " Monthly ", symbol, " Yearly")
    assert convert(build_docx(body))["text"] == "☐ Monthly ☒ Yearly"


DROP_DOWN = '<ddList><result val="1"/><listEntry val="may"/><listEntry val="may not"/></ddList>'


@pytest.mark.parametrize(
    ("runs", "expected"),
    [
        (["$700", build_styled_run("3", SUPERSCRIPT)], "$700^3"),
        (
            ["1", build_styled_run("st", SUPERSCRIPT), " CO", build_styled_run("2", SUBSCRIPT)],
            "1st CO_2",
        ),
        (
            ["4", build_styled_run("3", SUPERSCRIPT), "/", build_styled_run("8", SUBSCRIPT), "%"],
            "4 3/8%",
        ),
        (["3", build_math("f", num="1", den="4")], "3 1/4"),
        (["2", build_math("f", num="a-b", den="c")], "2((a-b)/c)"),
        ([build_math("sSup", e=build_math("d", e="1+r"), sup="n-1")], "(1+r)^(n-1)"),
        ([build_math("rad", deg="3", e="27")], "27^(1/3)"),
        (["Due", build_styled_run(" never", '<w:color w:val="FFFFFF"/>')], "Due"),
        ([build_styled_run("Due", '<w:color w:val="FFFFFF"/><w:shd w:fill="000000"/>')], "Due"),
        (["Buyer ", build_field("FORMDROPDOWN", DROP_DOWN)], "Buyer may not"),
        ([build_field(r"LISTNUM NumberDefault \l 5"), " "] * 2, "(a) (b)"),
        ([build_field(r"LISTNUM LegalDefault \l 2 \s 4")], "1.4."),
        ([build_field("AUTONUMLGL"), " "] * 2, "1. 2."),
        ([build_styled_run("³ 5 m", '<w:rFonts w:ascii="Symbol"/>')], "≥ 5 µ"),
        (['<w:r><w:sym w:font="Wingdings 2" w:char="0052"/></w:r>'], "☒"),
        (
            ["$", build_change("del", "5"), build_change("ins", "6"), ",000."],
            "[deleted: $5,000] [inserted: $6,000].",
        ),
        ([build_change("del", "No pets. No signs.")], "[deleted: No pets.] [deleted: No signs.]"),
    ],
)
def test_docx_paragraph_reads_as_displayed(runs, expected):
    assert convert(build_docx(build_paragraph(*runs)))["text"] == expected


@pytest.mark.parametrize(
    ("number_format", "template", "expected"),
    [
        ("russianUpper", "%1)", "Ч)"),
        ("chineseCounting", "第%1条", "第二十三条"),
        ("ordinalText", "%1", "Twenty-third"),
        ("ordinal", "%1", "23rd"),
        ("hebrew1", "%1.", "כג."),
        ("bullet", "☒", "☒"),
    ],
)
def test_docx_list_has_its_number_format(number_format, template, expected):
    numbering = (
        f'<abstractNum abstractNumId="0">{build_level(0, number_format, template)}</abstractNum>'
        '<num numId="1"><abstractNumId val="0"/></num>'
    )
    body = build_paragraph("x", properties=build_list_properties(1, 0)) * 23
    assert convert(build_docx(body, numbering=numbering))["text"].endswith(f"\n{expected} x")


def test_docx_has_its_header_comment_and_diagram():
    body = build_paragraph("Net 90", '<w:r><w:commentReference w:id="4"/></w:r>')
    body += build_paragraph('<w:r><relIds dm="diagramData"/></w:r>')
    body += '<sectPr><headerReference type="default" id="header"/></sectPr>'
    field = '<w:fldSimple w:instr="{}"><w:r><w:t>{}</w:t></w:r></w:fldSimple>'
    page, page_count = field.format("PAGE", 1), field.format("NUMPAGES", 3)
    file_bytes = build_docx(
        body,
        header=build_paragraph("DRAFT Page ", page, " of ", page_count),
        comments=f'<comment id="4" author="Ana">{build_paragraph("Too long")}</comment>',
        diagramData=f"<ptLst><pt><t>{build_paragraph('Holding')}</t></pt></ptLst>",
    )
    assert convert(file_bytes)["text"].splitlines() == [
        "[header: DRAFT]",
        "Net 90 [comment by Ana: Too long]",
        "[diagram: Holding]",
    ]


def test_docx_pasted_scan_is_read_and_an_embedded_sheet_is_named():
    image = encode_image(scan_first_page(build_pdf(["The fee is $7,250."])), "PNG")
    body = build_paragraph('<blip embed="image"/>', '<OLEObject ProgID="Excel.Sheet.12"/>')
    document = convert(build_docx(body, image=image))
    assert document["text"] == "The fee is $7,250.\n[not read: Excel.Sheet.12]"
    assert "OCR" in document["warnings"][0]
    assert "Excel.Sheet.12" in document["warnings"][1]


def test_docx_counts_each_page_break_once():
    rendered_break = "<w:r><w:lastRenderedPageBreak/></w:r>"
    cell = f"<w:tc>{build_paragraph(rendered_break, 'four')}</w:tc>"
    body = build_paragraph("one ", rendered_break, "two", '<w:r><w:br w:type="page"/></w:r>')
    body += build_paragraph(rendered_break, "three") + f"<w:tbl><w:tr>{cell * 2}</w:tr></w:tbl>"
    pages = convert(build_docx(body))["text"].split("\f")
    assert [page.strip() for page in pages] == ["one", "two", "three", "| four | four |"]


def test_color_within_a_sentence_gives_a_warning_and_that_of_a_heading_none():
    red_run = '<w:r><w:rPr><w:color w:val="C00000"/></w:rPr><w:t>Pets</w:t></w:r>'
    assert (
        convert(build_docx(build_paragraph(red_run) + build_paragraph("None.")))["warnings"] == []
    )
    [warning] = convert(build_docx(build_paragraph("We allow ", red_run, " Signs.")))["warnings"]
    assert "color marks a deletion" in warning


@pytest.mark.parametrize(
    ("template", "expected_text"),
    [
        ("<AlternateContent><Choice>{}</Choice><Choice>{}</Choice></AlternateContent>", "1"),
        ('<f><fPr><type val="noBar"/></fPr><num>{}</num><den>{}</den></f>', "1; 2"),
        ('<phant><phantPr><show val="0"/></phantPr><e>{}</e></phant>{}', "2"),
    ],
)
def test_second_choice_stack_and_phantom_read_as_displayed(template, expected_text):
    content = template.format(build_run("1"), build_run("2"))
    assert convert(build_docx(build_paragraph(content)))["text"] == expected_text

"""Floating shapes in front of the text of Word, ODT and RTF files."""

import pytest
from document_support import build_docx, build_paragraph, convert, export_flat_odt

WHITE_BOX = '<wsp><spPr><solidFill><srgbClr val="FFFFFF"/></solidFill></spPr></wsp>'
PICTURE = '<pic><blip embed="image"/></pic>'


def has_cover_warning(file_bytes):
    return any("may cover text" in warning for warning in convert(file_bytes)["warnings"])


def build_anchor(content, wrap="wrapNone", is_behind=False, left_emu=0, height_emu=200_000):
    return (
        f'<drawing><anchor behindDoc="{is_behind:d}"><positionH relativeFrom="column">'
        f'<posOffset>{left_emu}</posOffset></positionH><positionV relativeFrom="paragraph">'
        f'<posOffset>0</posOffset></positionV><extent cx="2000000" cy="{height_emu}"/>'
        f"<{wrap}/>{content}</anchor></drawing>"
    )


@pytest.mark.parametrize("extension", ["docx", "doc", "odt"])
def test_box_over_text_gives_a_warning(tmp_path, extension):
    body = (
        '<text:p><draw:rect draw:style-name="white" text:anchor-type="paragraph" svg:x="0in" '
        'svg:y="0in" svg:width="3in" svg:height="0.22in"><text:p>The price is $40,000.</text:p>'
        "</draw:rect>The price is $95,000.</text:p>"
    )
    assert has_cover_warning(export_flat_odt(tmp_path, body, extension))


@pytest.mark.parametrize(
    ("shape", "can_cover"),
    [
        (build_anchor(WHITE_BOX), True),
        (build_anchor('<wsp><spPr/><style><fillRef idx="1"/></style></wsp>'), True),
        (build_anchor(PICTURE), True),
        ('<pict><rect style="position:absolute;z-index:1" fillcolor="black"/></pict>', True),
        ('<pict><rect style="position:absolute;z-index:1" filled="f"/></pict>', False),
        ('<pict><line style="position:absolute;z-index:1"/></pict>', False),
        (build_anchor("<wsp><spPr><noFill/></spPr></wsp>"), False),
        (build_anchor(WHITE_BOX, wrap="wrapSquare"), False),
        (build_anchor(WHITE_BOX, is_behind=True), False),
        (build_anchor(WHITE_BOX, height_emu=12_700), False),
        (build_anchor(PICTURE, left_emu=4_000_000), False),
    ],
)
def test_only_a_shape_that_can_cover_text_gives_a_warning(shape, can_cover):
    body = build_paragraph(f"<w:r>{shape}</w:r>", "The price is $95,000.")
    assert has_cover_warning(build_docx(body)) == can_cover


def test_box_over_empty_paragraphs_gives_no_warning():
    body = build_paragraph(f"<w:r>{build_anchor(WHITE_BOX)}</w:r>") + build_paragraph()
    assert not has_cover_warning(build_docx(body + build_paragraph("The price is $95,000.")))


def test_rtf_box_over_text_gives_a_warning():
    """LibreOffice's export to RTF would wrap the text around the box."""
    box = rb"\shpleft0\shptop0\shpright4319\shpbottom315\shpwr3\shpbxcolumn\shpbypara\shpfblwtxt0"
    box += rb"{\sp{\sn shapeType}{\sv 1}}{\sp{\sn fillColor}{\sv 16777215}}"
    assert has_cover_warning(
        rb"{\rtf1 Offer\par{\shp{\*\shpinst" + box + rb"}}The price is $95,000.\par}"
    )


@pytest.mark.parametrize("extension", ["docx", "doc", "odt"])
def test_only_the_covered_occurrence_of_a_text_is_omitted(tmp_path, extension):
    body = (
        "<text:p>The cap is $95,000 a year.</text:p>"
        '<text:p><draw:rect draw:style-name="white" text:anchor-type="paragraph" svg:x="0in" '
        'svg:y="0in" svg:width="3in" svg:height="0.2in"><text:p>The price is $40,000.</text:p>'
        "</draw:rect>The price is $95,000 a year.</text:p><text:p>The term is fixed.</text:p>"
    )
    document = convert(export_flat_odt(tmp_path, body, extension))
    expected_text = "The cap is $95,000 a year. The price is $40,000. The term is fixed."
    assert document["text"].split() == expected_text.split()
    assert "were left out" in str(document["warnings"])


def test_rtf_text_under_a_box_is_omitted():
    box = rb"\shpleft0\shptop0\shpright1400\shpbottom280\shpwr3\shpbxcolumn\shpbypara\shpfblwtxt0"
    box += rb"{\sp{\sn shapeType}{\sv 1}}{\sp{\sn fillColor}{\sv 0}}"
    rtf = rb"{\rtf1\tx2000 {\shp{\*\shpinst" + box + rb"}}{\caps net} $950\tab is the price.\par}"
    assert convert(rtf)["text"].strip() == "is the price."


def test_box_elsewhere_removes_neither_embossed_nor_clipped_text():
    box = rb"\shpleft5000\shptop0\shpright7000\shpbottom280\shpwr3\shpbxcolumn\shpbypara"
    box += rb"\shpfblwtxt0{\sp{\sn shapeType}{\sv 1}}{\sp{\sn fillColor}{\sv 0}}"
    row = rb"\trowd\trrh-330\cellx1500\intbl Monthly service charge of $7,700\cell\row\pard "
    rtf = rb"{\rtf1 " + row + rb"{\shp{\*\shpinst" + box + rb"}}Signed by {\embo Acme}\par}"
    document = convert(rtf)
    assert "Monthly service charge of $7,700" in document["text"]
    assert "Signed by Acme" in document["text"]


RECITAL = "The tenant shall pay the rent of $4,100 on the first day of each month. " * 12


def build_rtf_with_box(font_name, origin, top_twips, empty_paragraph_count, is_anchor_empty):
    """Returns RECITAL, which has 9 lines in Times New Roman, and a box of 60 points."""
    box = rf"{{\shp{{\*\shpinst\shpleft0\shptop{top_twips}\shpright8600\shpwr3\shpfblwtxt0"
    box += rf"\shpbottom{top_twips + 1200}\shpbxcolumn\shpby{origin}"
    box += r"{\sp{\sn shapeType}{\sv 1}}{\sp{\sn fillColor}{\sv 0}}}}"
    body = rf"{RECITAL}\par {box}" if is_anchor_empty else rf"{box}{RECITAL}\par "
    body += r"\par " * empty_paragraph_count
    return rf"{{\rtf1{{\fonttbl{{\f0 {font_name};}}}}\f0 {body}Signed.\par}}".encode()


@pytest.mark.parametrize(
    "layout", [("page", 4300, 6, True), ("para", 2860, 6, False), ("page", 4300, 0, False)]
)
def test_substitute_font_moves_no_text_under_a_box(layout):
    document = convert(build_rtf_with_box("Missing Font", *layout))
    assert document["text"].split() == [*RECITAL.split(), "Signed."]


@pytest.mark.parametrize(
    ("font_name", "origin", "top_twips", "empty_paragraph_count"),
    [
        ("Times New Roman", "page", 2000, 6),
        ("Missing Font", "para", 0, 6),
        ("Missing Font", "page", 2000, 1),
        ("Missing Font", "page", 2000, 6),
    ],
)
def test_covered_text_before_empty_paragraphs_is_omitted(
    font_name, origin, top_twips, empty_paragraph_count
):
    rtf = build_rtf_with_box(font_name, origin, top_twips, empty_paragraph_count, False)
    assert convert(rtf)["text"].count("$4,100") < 10


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("The price of the whole lot is $95,000", "The price of the whole lot is $95,000"),
        (r"The price is\tab $95,000", "The price is"),
    ],
    ids=["visible", "covered after a tab"],
)
def test_substitute_font_moves_no_text_under_a_box_beside_it(line, expected):
    """The first line is 178 points wide in Times New Roman, and the box starts at 185."""
    box = rb"\shpleft3700\shptop0\shpright6000\shpbottom300\shpwr3\shpbxcolumn\shpbypara"
    box += rb"\shpfblwtxt0{\sp{\sn shapeType}{\sv 1}}{\sp{\sn fillColor}{\sv 0}}"
    header = rb"{\rtf1{\fonttbl{\f0 Missing Font;}}\f0\tx3800 "
    rtf = header + rb"{\shp{\*\shpinst" + box + b"}}" + line.encode() + rb"\par}"
    assert convert(rtf)["text"].strip() == expected


def build_text_box(text, top_points):
    style = f"position:absolute;margin-left:100pt;margin-top:{top_points}pt"
    content = f"<textbox><w:txbxContent>{build_paragraph(text)}</w:txbxContent></textbox>"
    return f'<w:r><w:pict><shape filled="f" style="{style}">{content}</shape></w:pict></w:r>'


def convert_form(*boxes):
    return convert(build_docx(build_paragraph("Rent:", *boxes) + build_paragraph("Deposit:")))


@pytest.mark.parametrize(("tops", "has_warning"), [([0], False), ([14], True), ([14, 0], True)])
def test_text_box_that_can_belong_to_another_label_gives_a_warning(tops, has_warning):
    document = convert_form(*(build_text_box("$900", top) for top in tops))
    assert ("Text boxes" in str(document["warnings"])) == has_warning


def convert_clause_with_line(top_points):
    line = f'<w:r><w:pict><line from="0,{top_points}pt" to="180pt,{top_points}pt"/></w:pict></w:r>'
    return convert(build_docx(build_paragraph("The Tenant may sublet.", line)))


@pytest.mark.parametrize(("top_points", "has_warning"), [(0, False), (6, True), (13, False)])
def test_line_through_a_paragraph_gives_a_warning(top_points, has_warning):
    assert bool(convert_clause_with_line(top_points)["warnings"]) == has_warning


def test_substitute_font_moves_no_text_across_a_page_break():
    box = r"{\shp{\*\shpinst\shpleft0\shptop1400\shpright8600\shpbottom1750\shpwr3\shpfblwtxt0"
    box += r"\shpbxcolumn\shpbypage{\sp{\sn shapeType}{\sv 1}}{\sp{\sn fillColor}{\sv 0}}}}"
    body = rf"{RECITAL}\par\page {box}The price is $95,000.\par Signed."
    text = convert(rf"{{\rtf1{{\fonttbl{{\f0 Missing Font;}}}}\f0 {body}}}".encode())["text"]
    assert text.split() == [*RECITAL.split(), "Signed."]

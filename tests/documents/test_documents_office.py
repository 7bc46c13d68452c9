"""The displayed numbers, fields and hidden content of DOCX, RTF, .doc and ODT files."""

import io
import re
import zipfile

import pytest
from document_support import (
    build_docx,
    build_paragraph,
    build_zip,
    convert,
    export_with_libreoffice,
)
from PIL import Image, ImageDraw, ImageFont

WHITE = '<w:color w:val="FFFFFF"/>'
LIST_ITEM = '<w:numPr><w:ilvl w:val="0"/><w:numId w:val="1"/></w:numPr>'
NUMBERING = (
    '<abstractNum abstractNumId="0"><lvl ilvl="0"><start val="1"/><numFmt val="decimal"/>'
    '<lvlText val="%1."/></lvl></abstractNum><num numId="1"><abstractNumId val="0"/></num>'
)


def read_words(file_bytes):
    return " ".join(convert(file_bytes)["text"].split())


def wrap_run(content, properties=""):
    return f"<w:r><w:rPr>{properties}</w:rPr>{content}</w:r>"


def build_field(instruction, result=None):
    parts = ['<fldChar fldCharType="begin"/>', f"<instrText>{instruction}</instrText>"]
    if result:
        parts += ['<fldChar fldCharType="separate"/>', f"<t>{result}</t>"]
    return "".join(map(wrap_run, [*parts, '<fldChar fldCharType="end"/>']))


def build_table(*rows):
    """Each cell is a pair of its properties and its paragraphs."""
    cells = ["".join(f"<tc><tcPr>{cell[0]}</tcPr>{cell[1]}</tc>" for cell in row) for row in rows]
    return "<tbl>" + "".join(f"<tr>{row}</tr>" for row in cells) + "</tbl>"


def build_note(note_id, text):
    return f'<footnote id="{note_id}">{build_paragraph(text)}</footnote>'


@pytest.mark.parametrize(
    ("prefix", "instruction", "expected_text"),
    [
        ("pays ", r"EQ \f(3,8)", "pays 3/8"),
        ("2", r"eq \F(1;2) \* MERGEFORMAT", "2 1/2"),
        ("", r"EQ \f(A+B,\r(,C))", "((A+B)/(C^(1/2)))"),
        ("10", r"EQ \s\up6(3)", "10^3"),
        ("", r'SYMBOL 163 \f "Arial"', "£"),
        ("", r"SYMBOL 128", "€"),
        ("", r'SYMBOL 163 \f "Symbol" \s 10', "≤"),
        ("", "MACROBUTTON NoMacro 30 days", "30 days"),
    ],
)
def test_docx_field_without_a_stored_result_is_computed(prefix, instruction, expected_text):
    assert (
        read_words(build_docx(build_paragraph(prefix, build_field(instruction)))) == expected_text
    )


def test_docx_numbers_neither_merged_continuations_nor_hidden_paragraphs():
    item = build_paragraph(properties=LIST_ITEM)
    body = build_table([('<vMerge val="restart"/>', item)], [("<vMerge/>", item)], [("", item)])
    body += build_paragraph(properties=LIST_ITEM + "<rPr><vanish/></rPr>")
    body += build_paragraph("Rent", properties=LIST_ITEM)
    assert read_words(build_docx(body, numbering=NUMBERING)) == "| 1. | | 1. | | 2. | 4. Rent"


def test_docx_omits_text_in_the_color_of_its_background():
    def build_cell(text, properties, fill):
        return f'<shd val="clear" fill="{fill}"/>', build_paragraph(
            wrap_run(f"<t>{text}</t>", properties)
        )

    logo = (
        '<drawing><anchor behindDoc="1"><positionV relativeFrom="paragraph"/>'
        '<extent cx="400000" cy="400000"/></anchor></drawing>'
    )
    body = build_paragraph(wrap_run(logo), wrap_run("<t>Title</t>", WHITE)) + "<p/>" * 6
    body += build_paragraph("Rent", wrap_run("<t>waived</t>", WHITE))
    body += build_table(
        [
            build_cell("a", WHITE, "auto"),
            build_cell("b", WHITE, "1F3864"),
            build_cell("c", '<color val="1F3864"/>', "1F3864"),
            build_cell("d", '<rStyle val="Pale"/>', "FFFFFF"),
        ]
    )
    styles = '<style styleId="Pale"><rPr><color val="FEFEFE"/></rPr></style>'
    assert read_words(build_docx(body, styles=styles)) == "Title Rent | | b | | |"


def test_docx_omits_the_note_of_a_hidden_reference():
    body = build_paragraph("Rent", wrap_run('<footnoteReference id="2"/>', "<vanish/>"))
    assert read_words(build_docx(body, footnotes=build_note(2, "Accept $400."))) == "Rent"


def test_docx_footnotes_restart_in_each_section():
    section = '<sectPr><footnotePr><numRestart val="eachSect"/></footnotePr></sectPr>'
    body = build_paragraph("Lease", wrap_run('<footnoteReference id="2"/>'), properties=section)
    body += build_paragraph("Annex", wrap_run('<footnoteReference id="3"/>')) + section
    file_bytes = build_docx(body, footnotes=build_note(2, "First.") + build_note(3, "Second."))
    assert read_words(file_bytes) == "Lease[1] [1] First. Annex[1] [1] Second."


def test_docx_text_box_and_comment_do_not_split_a_number():
    box = wrap_run(f"<txbxContent>{build_paragraph('Boxed')}</txbxContent>")
    comment = wrap_run('<commentReference id="1"/>')
    body = build_paragraph("Pay $12", comment, ",5", box, "00 now.")
    comments = f'<comment id="1">{build_paragraph("Why?")}</comment>'
    assert (
        read_words(build_docx(body, comments=comments)) == "Pay $12,500 [comment: Why?] now. Boxed"
    )


def test_docx_page_with_only_a_picture_is_counted():
    body = build_paragraph("one", wrap_run('<br type="page"/>'))
    body += build_paragraph(wrap_run("<drawing><inline/></drawing>"))
    body += build_paragraph(wrap_run("<lastRenderedPageBreak/><t>three</t>"))
    assert convert(build_docx(body))["text"].split("\f")[2:] == ["three"]


def test_docx_inherited_header_loses_only_its_page_fields():
    header = build_paragraph("Book 412, Page 88") + build_paragraph(
        "Page ", build_field("PAGE", "1"), " of ", build_field("NUMPAGES", "3")
    )
    section = '<sectPr><headerReference type="first" id="header"/></sectPr>'
    body = build_paragraph("Deed", properties=section) + "<sectPr><titlePg/></sectPr>"
    assert read_words(build_docx(body, header=header)) == "[header: Book 412, Page 88] Deed"


def test_docx_long_merged_cell_is_not_multiplied():
    terms = "The tenant repairs the roof. " * 200
    body = build_table([('<gridSpan val="60"/>', build_paragraph(terms))])
    assert read_words(build_docx(body)).count("roof") == 200


def build_rtf(body, second_level_flags=r"\levellegal1"):
    levels = (
        r"{\listlevel\levelnfc1\leveljc1\levelstartat1{\leveltext\'02\'00.;}{\levelnumbers\'01;}}"
        rf"{{\listlevel\levelnfc0\leveljc0\levelstartat1{second_level_flags}"
        r"{\leveltext\'03\'00.\'01;}{\levelnumbers\'01\'03;}}"
    )
    return (
        r"{\rtf1\ansi\deff0{\fonttbl{\f0\fnil Calibri;}{\f1\fcharset2 Symbol;}}"
        rf"{{\*\listtable{{\list{levels}\listid1}}}}"
        rf"{{\*\listoverridetable{{\listoverride\listid1\listoverridecount0\ls1}}}}{body}}}"
    ).encode()


def build_rtf_field(instruction, result):
    return rf"{{\field{{\*\fldinst {instruction}}}{{\fldrslt {result}}}}}"


RTF_CLAUSES = "".join(
    rf"\pard\ls1\ilvl{level_index} {text}\par "
    for level_index, text in zip((0, 1, 0, 1), "ABCD", strict=True)
)
RTF_FIELDS = (
    build_rtf_field(r"PAGEREF _Toc1 \\h", "7")
    + r" {\*\bkmkstart _Toc1}Cap{\*\bkmkend _Toc1} in "
    + build_rtf_field(r"REF _Ref1 \\r \\h", "14.2")
    + " of "
    + build_rtf_field("FILENAME", "lease.rtf")
    + " on "
    + build_rtf_field("DATE", "3 May 2019")
)


@pytest.mark.parametrize(
    ("file_bytes", "expected_text"),
    [
        (build_rtf(RTF_CLAUSES), "I. A 1.1 B II. C 2.1 D"),
        (build_rtf(RTF_CLAUSES, r"\levelnorestart1"), "I. A I.1 B II. C II.2 D"),
        (build_rtf(RTF_FIELDS), "7 Cap in 14.2 of lease.rtf on 3 May 2019"),
        (
            build_rtf(
                r"\pard{\pntext 1.\tab}{\*\pn\pnlvlbody\pnstart1\pndec{\pntxta.}}Rent\par"
                r"\pard{\pntext a)\tab}{\*\pn\pnlvlbody\pnstart1\pnlcltr{\pntxta)}}Start\par"
                r"{\pntext b)\tab}End\par"
                r"\pard{\pntext\f1\'B7\tab}{\*\pn\pnlvlblt\pnf1{\pntxtb\'B7}}Pets\par"
            ),
            "1. Rent a) Start b) End • Pets",
        ),
        (
            build_rtf(
                r"\trowd\cellx2000\cellx4000{\listtext\pard\plain\intbl 4.7\tab}"
                r"\pard\intbl\ls1\ilvl1 Fee\cell\pard\intbl $5\cell\row"
            ),
            "| 4.7 Fee | $5 |",
        ),
        (
            build_rtf(
                build_rtf_field("AUTONUM", "") + " Pay " + build_rtf_field(r"EQ \\f(3,8)", "")
            ),
            "1. Pay 3/8",
        ),
    ],
    ids=["legal", "no_restart", "fields", "wordpad", "label_in_cell", "computed_fields"],
)
def test_rtf_has_its_displayed_numbers(file_bytes, expected_text):
    assert read_words(file_bytes) == expected_text


def test_doc_has_legal_numbering_and_stored_field_results(tmp_path):
    path = tmp_path / "lease.rtf"
    path.write_bytes(
        build_rtf(RTF_CLAUSES + r"\pard " + build_rtf_field("FILENAME", "x") + r"\par")
    )
    [file_bytes] = export_with_libreoffice([path], "doc")
    # LibreOffice writes no fLegal bit. This is the start of the second level's LVLF.
    file_bytes, count = re.subn(rb"(\x01\0\0\0\0)\0(\x01\x03\0{7})", b"\\1\x04\\2", file_bytes)
    assert count == 1
    assert read_words(file_bytes) == "I. A 1.1 B II. C 2.1 D lease.rtf"


def build_odt(body):
    prefix = "urn:oasis:names:tc:opendocument:xmlns:"
    media_type = "application/vnd.oasis.opendocument.text"
    content = (
        f'<office:document-content xmlns:office="{prefix}office:1.0" xmlns:text="{prefix}text:1.0" '
        'xmlns:ooow="http://openoffice.org/2004/writer" office:version="1.2">'
        f"<office:body><office:text>{body}</office:text></office:body></office:document-content>"
    )
    manifest = (
        f'<m:manifest xmlns:m="{prefix}manifest:1.0" m:version="1.2">'
        f'<m:file-entry m:full-path="/" m:media-type="{media_type}"/>'
        '<m:file-entry m:full-path="content.xml" m:media-type="text/xml"/></m:manifest>'
    )
    entries = {"mimetype": media_type, "content.xml": content, "META-INF/manifest.xml": manifest}
    return build_zip(entries, zipfile.ZIP_STORED)


def test_odt_omits_hidden_content_and_keeps_displayed_fields():
    hidden = 'text:condition="ooow:Pets==0" text:is-hidden="true"'
    document = convert(
        build_odt(
            '<text:section text:name="a" text:display="none"><text:p>a</text:p></text:section>'
            f'<text:section text:name="b" text:display="condition" {hidden}>'
            "<text:p>b</text:p></text:section>"
            f"<text:p>c<text:hidden-paragraph {hidden}/></text:p>"
            f'<text:p>May <text:hidden-text {hidden} text:string-value="d">d</text:hidden-text>'
            '<text:hidden-text text:condition="ooow:0" text:string-value="not">not'
            "</text:hidden-text>"
            ' pay <text:conditional-text text:condition="ooow:1" text:string-value-if-true="$5" '
            'text:string-value-if-false="$9" text:current-value="true">$5</text:conditional-text>'
            " by <text:date>3 May 2019</text:date></text:p>"
        )
    )
    assert document["text"] == "May not pay $5 by 3 May 2019"
    assert document["warnings"] == ["Text that is hidden or white was left out."]


def test_odt_conditions_without_a_stored_state_are_evaluated():
    body = (
        '<text:variable-decls><text:variable-decl office:value-type="float" text:name="v"/>'
        '</text:variable-decls><text:p>Plan <text:variable-set text:name="v" '
        'office:value-type="float" office:value="1">1</text:variable-set></text:p>'
    )
    for value in (1, 2):
        condition = f'text:condition="ooow:V == {value} AND NOT (v &gt; 5)"'
        body += (
            f'<text:section text:name="s{value}" text:display="condition" {condition}>'
            f"<text:p>section{value}</text:p></text:section>"
            f"<text:p><text:hidden-paragraph {condition}/>paragraph{value}</text:p>"
            f'<text:p><text:hidden-text {condition} text:string-value="text{value}"/></text:p>'
        )
    assert read_words(build_odt(body)) == "Plan 1 section2 paragraph2 text2"


def test_truncated_tiff_gives_a_warning():
    page = Image.new("L", (900, 200), 255)
    ImageDraw.Draw(page).text((50, 50), "The rent is due.", font=ImageFont.load_default(30))
    output = io.BytesIO()
    page.save(output, "TIFF", save_all=True, append_images=[page], compression="tiff_lzw")
    file_bytes = output.getvalue()
    assert "incomplete" not in str(convert(file_bytes)["warnings"])
    assert "incomplete" in str(convert(file_bytes[: len(file_bytes) * 3 // 4])["warnings"])


@pytest.mark.parametrize(("kind", "expected_text"), [("drop", "15 days"), ("none", "1\n5 days")])
def test_docx_drop_cap_starts_the_next_paragraph(kind, expected_text):
    initial = build_paragraph("1", properties=f'<framePr dropCap="{kind}" lines="3"/>')
    assert convert(build_docx(initial + build_paragraph("5 days")))["text"] == expected_text


def test_rtf_deleted_insertion_and_source_of_a_move_are_deleted() -> None:
    deletion, insertion = r"\deleted\revauthdel1 ", r"\revised\revauth1 "
    runs = [
        f"{{{deletion}{insertion}not}}",
        f"{{{insertion}{deletion}not}}",
        f"{{{deletion}{{{insertion}not}}}}",
        r"{\mvf\mvauth1 not}",
        rf"{{{deletion}\mvf\mvauth1 not}}",
    ]
    body = "".join(rf"May {run} sublet {{{insertion}it}} now.\par " for run in runs)
    text = convert(rf"{{\rtf1{{\*\revtbl{{Unknown;}}{{Ana;}}}}{body}}}".encode())["text"]
    assert text.splitlines() == ["May [deleted: not] sublet [inserted: it] now."] * len(runs)


@pytest.mark.parametrize("reset", [r"\mvf0", r"\pard\plain"])
def test_rtf_text_after_the_reset_of_a_move_is_current(reset: str) -> None:
    text = convert(rf"{{\rtf1\mvf No pets.\par{reset} Rent is $500.\par}}".encode())["text"]
    assert text.splitlines()[-1] == "Rent is $500."

"""The known issues that give the model a wrong text."""

import pytest
from comparison.test_page_layout import compare_contents
from document_support import build_docx, build_paragraph, convert, draw_pdf, export_with_libreoffice
from documents.test_documents_cell_lines import build_docx_row
from documents.test_documents_html import build_page
from documents.test_documents_mail import HEADER, build_part
from documents.test_documents_pdf import convert_paragraph
from documents.test_documents_pdf_ambiguity import convert_options
from documents.test_documents_pdf_cells import build_gapped_row_pdf, draw_wave
from documents.test_documents_pdf_direction import MIXED_LINE, MIXED_VISUAL_LINE, draw_visual_lines
from documents.test_documents_pdf_drawing import CLAUSE, draw_lines
from documents.test_documents_pdf_layout import (
    draw_drop_cap,
    draw_tick_between_lines,
    export_watermarks,
)
from documents.test_documents_pdf_rows import CHARGES, PROSE, convert_cells, scan_cells
from documents.test_documents_pdf_scans import (
    draw_clauses_and_word,
    draw_scribble,
    read_scribbled_word,
    read_searchable_scan,
    scan_clauses_and_word,
)
from documents.test_documents_shapes import (
    WHITE_BOX,
    build_anchor,
    build_text_box,
    convert_clause_with_line,
    convert_form,
)
from documents.test_documents_tab_stops import HEADING, build_tabbed_line
from known_issues import check_known_issue, mark_known_issue


@mark_known_issue("a color does not show whether it marks a deletion or an insertion")
def test_deletion_shown_only_by_color_is_marked():
    reply = convert_paragraph(
        "Rent is due <font color=red>monthly</font> <font color=blue>weekly</font> in cash."
    )
    assert "weekly in cash" in reply["text"]
    check_known_issue("[deleted: monthly]" in reply["text"], reply["text"])


@mark_known_issue("without tags, a merged cell with a gap has the drawing of two cells")
def test_pdf_merged_cell_with_a_label_and_an_amount_is_not_divided():
    text = convert(build_gapped_row_pdf())["text"]
    assert text.startswith("| Item | 2027 | 2028 |")
    check_known_issue(text.endswith("| Rent | Net 500 | Net 500 |"), text)


@mark_known_issue("a line far past both ends of a text resembles the line of a chart")
def test_pdf_text_under_a_much_longer_line_is_deleted():
    def paint(canvas):
        canvas.drawString(120, 700, "Parking $500")
        canvas.line(72, 704, 250, 704)

    document = convert(draw_pdf(paint))
    assert document["warnings"]
    check_known_issue("[deleted:" in document["text"], document["text"])


@mark_known_issue("the converter does not compute the coordinates of text")
def test_html_white_text_is_left_out_despite_a_distant_picture():
    style_sheet = "img {position: absolute; top: 9em; z-index: -1}"
    document = convert(build_page("p {color: white}" + style_sheet, "A<p>Fee</p><img src=a.png>"))
    assert "colour of its background" in str(document["warnings"])
    check_known_issue("Fee" not in document["text"], document["text"])


@mark_known_issue("a pattern that LibreOffice drops counts as a background of the whole file")
def test_rtf_white_text_is_left_out_despite_a_fill_elsewhere():
    colors = rb"{\colortbl;\red255\green255\blue255;\red0\green0\blue128;}"
    document = convert(rb"{\rtf1" + colors + rb"{\chshdng5000\chcfpat2 A} {\cf1 Fee}\par}")
    assert document["warnings"]
    check_known_issue(document["text"] == "A", document["text"])


@mark_known_issue("the bytes are also those of a correct mail")
@pytest.mark.parametrize(
    "part",
    [
        build_part("text/plain", b"The fee is $500.\r\nIt is waived in May.")[:-22],
        build_part("text/plain; charset=iso-8859-1", "Celkem: 500 Kč.".encode("iso-8859-2")),
    ],
    ids=["cut after a sentence", "other Latin code page"],
)
def test_damaged_mail_has_a_warning(part):
    reply = convert(HEADER + part)
    check_known_issue(reply["warnings"], reply["text"])


@mark_known_issue("the bytes are also those of a cut mail")
def test_complete_mail_without_a_full_stop_has_no_warning():
    reply = convert(HEADER + build_part("text/plain", b"Please find the invoice attached"))
    check_known_issue(not reply["warnings"], reply["warnings"])


@mark_known_issue("a tick that is in no line of text can be part of a chart")
def test_pdf_tick_between_two_lines_is_read():
    text = convert(draw_pdf(draw_tick_between_lines))["text"]
    check_known_issue("✓" in text, text)


@mark_known_issue("a scribble resembles connected letters, and OCR cannot verify Arabic")
def test_scribbled_arabic_word_is_omitted_from_an_ocr_layer():
    scan = scan_clauses_and_word("مستأجر")
    draw_scribble(scan, 126)
    text = read_searchable_scan(scan, draw_clauses_and_word, word="مستأجر")
    assert text.startswith(CLAUSE[0])
    check_known_issue(text.endswith("[illegible]"), text)


@mark_known_issue("a number that Tesseract cannot read can also be an obscured one")
def test_number_in_unusual_digits_keeps_the_text_of_its_ocr_layer():
    text = read_searchable_scan(scan_clauses_and_word("➈➇➆"), draw_clauses_and_word, word="9876")
    assert text.startswith(CLAUSE[0])
    check_known_issue("9876" in text, text)


@mark_known_issue("OCR is uncertain about stretched small letters")
def test_pdf_watermark_in_lower_case_is_read(tmp_path):
    document = convert(export_watermarks(tmp_path, [("Do not copy", 45)])[0])
    assert "Do not copy" in document["text"] or "watermark" in str(document["warnings"])
    check_known_issue("Do not copy" in document["text"], document["text"])


@mark_known_issue("covered text is found only under a shape that LibreOffice draws")
def test_docx_text_under_a_box_that_libreoffice_omits_is_omitted():
    body = build_paragraph(f"<w:r>{build_anchor(WHITE_BOX)}</w:r>", "$95,000")
    document = convert(build_docx(build_paragraph("The price is") + body))
    check_known_issue("95,000" not in document["text"], document["text"])


@mark_known_issue("a label with a narrow gap has the drawing of a drop cap")
def test_pdf_large_label_with_a_narrow_gap_stays_separate():
    def paint(canvas):
        canvas.setFontSize(36)
        canvas.drawString(72, 686, "C")
        canvas.setFontSize(12)
        canvas.drawString(101, 700, "over ten days after the first day")
        canvas.drawString(101, 686, "of each month of the term.")

    document = convert(draw_pdf(paint))
    assert "large letter" in str(document["warnings"])
    check_known_issue(document["text"].startswith("C over"), document["text"])


@mark_known_issue("the names above two signature blocks have the same drawing")
def test_pdf_caption_of_other_words_precedes_both_signature_blocks():
    def paint(canvas):
        draw_lines(canvas, ["Estate of Ann Roe,", "Deceased.", "", "By: Ann", "Date: May 1"], x=72)
        draw_lines(canvas, ["File 24-1234", "STIPULATION", "", "By: Bob", "Date: May 2"], x=330)

    text = convert(draw_pdf(paint))["text"]
    check_known_issue(text.index("STIPULATION") < text.index("By: Ann"), text)


@mark_known_issue("a drop cap has the drawing of a label with a narrow gap")
def test_pdf_name_with_a_drop_cap_is_joined():
    pdf = draw_pdf(lambda canvas: draw_drop_cap(canvas, "C", "lark pays the rent.", gap=3))
    text = convert(pdf)["text"]
    check_known_issue(text.startswith("Clark"), text)


@mark_known_issue("a label of two capitalized lines has the drawing of two rows below a heading")
def test_text_above_a_label_of_two_lines_in_a_pdf_follows_it():
    cells = [(72, 700, ["Term"]), (170, 700, ["24 months"]), (72, 666, ["Notice", "Address"])]
    document = convert_cells([*cells, (170, 680, ["Jane Roe", "1 High Street", "London"])])
    assert "without a label" in str(document["warnings"])
    text = document["text"]
    check_known_issue(text.index("Notice") < text.index("Jane Roe"), text)


@mark_known_issue("a signature across a name has the same drawing")
def test_capitalized_words_under_a_wavy_line_are_deleted():
    def paint(canvas):
        canvas.drawString(72, 700, "Late Fees")
        draw_wave(canvas, [9] * 6)

    document = convert(draw_pdf(paint))
    assert document["warnings"]
    check_known_issue("[deleted:" in document["text"], document["text"])


@mark_known_issue("text that is hidden from a reader has the same contrast")
def test_text_of_five_percent_opacity_is_read():
    def paint(canvas):
        draw_lines(canvas, CLAUSE)
        canvas.setFillGray(0, alpha=0.05)
        canvas.drawString(100, 300, "VOID")

    document = convert(draw_pdf(paint))
    check_known_issue("VOID" in document["text"], document["warnings"])


@mark_known_issue("a label below a heading has the drawing of one at the bottom of its row")
def test_single_label_of_a_pdf_stays_below_its_column_heading():
    def paint(canvas):
        cells = [(72, 700, "Term"), (170, 700, "24 months"), (72, 656, "Rent")]
        for x, y, text in [*cells, (170, 670, "Per month"), (170, 656, "$700")]:
            canvas.drawString(x, y, text)

    text = convert(draw_pdf(paint))["text"]
    check_known_issue(text.index("Per month") < text.index("Rent"), text)


@mark_known_issue("a label at the bottom of its row has the pixels of one below a subtotal")
def test_amount_above_its_label_in_a_scan_follows_it():
    cells = [(72, 700, ["Rent", "", "Heat"]), (250, 700, ["$900", "$80", "$20"])]
    document = scan_cells(cells)
    assert "without a label" in str(document["warnings"])
    check_known_issue(document["text"].index("Heat") < document["text"].index("$80"), document)


@mark_known_issue("a Word file has no coordinates of its text")
def test_value_in_a_text_box_follows_the_label_beside_it():
    text = convert_form(build_text_box("$900", 14), build_text_box("$500", 0))["text"]
    check_known_issue(text.split() == ["Rent:", "$500", "Deposit:", "$900"], text)


@mark_known_issue("a Word file has no coordinates of its text")
def test_word_text_under_a_drawn_line_is_deleted():
    text = convert_clause_with_line(6)["text"]
    check_known_issue("[deleted:" in text, text)


@mark_known_issue("the lines of a cell can also be one address or sentence")
def test_lines_of_text_in_two_cells_stay_paired():
    text = convert(build_docx_row([["Roof", "Doors"], ["Landlord", "Tenant"]]))["text"]
    check_known_issue(text.index("Landlord") < text.index("Doors"), text)


@mark_known_issue("a column of remarks has the same pixels")
def test_scanned_sentences_that_end_with_the_rows_of_a_table_are_not_interleaved():
    lines = [
        "The tenant pays these charges.",
        "They are due in advance.",
        "Interest accrues daily.",
    ]
    cells = [
        (72, 700, lines),
        (330, 700, ["Rent", "Heat", "Water"]),
        (430, 700, ["$900", "$80", "$20"]),
    ]
    text = scan_cells(cells)["text"]
    assert "| Heat | $80 |" in text
    check_known_issue(" ".join(lines) in " ".join(text.split()), text)


@mark_known_issue("a column of remarks has the same pixels")
def test_scanned_prose_on_the_baselines_of_a_table_is_not_interleaved():
    text = scan_cells([(72, 700, PROSE), (330, 700, CHARGES[0]), (430, 700, CHARGES[1])])["text"]
    assert "| Heat | $80 |" in text
    check_known_issue(" ".join(PROSE) in " ".join(text.split()), text)


@mark_known_issue("the converter does not measure the width of a Word file's text")
def test_tab_after_a_label_that_passes_a_stop_skips_that_column():
    row = build_tabbed_line("Doors, windows and all of their frames\tX", [3000, 5000, 7000])
    text = convert(build_docx(HEADING + row))["text"]
    assert "frames\t" in text
    check_known_issue(text.endswith("frames\t\tX"), text)


@mark_known_issue("a list without nested bullets has the text of a PDF's list with them")
def test_first_nested_bullet_is_a_change(tmp_path):
    files = [f"<html><ul><li>For a fee:{tag}<li>Parking".encode() for tag in ("", "<ul>")]
    changes = compare_contents(tmp_path, *files)
    check_known_issue(changes, changes)


@mark_known_issue("the text has no notation for a circle")
def test_circled_option_differs_from_the_other():
    texts = [
        convert_options(lambda canvas, x=x: canvas.ellipse(x, 694, x + 30, 714))["text"]
        for x in (126, 161)
    ]
    check_known_issue(texts[0] != texts[1], texts)


@mark_known_issue("OCR verifies no script without its language, and no word of two letters")
@pytest.mark.parametrize(("printed_word", "layer_word"), [("Пётр", "Иван"), ("Ed", "Al")])
def test_retyped_word_is_omitted_from_an_ocr_layer(printed_word, layer_word):
    scan = scan_clauses_and_word(printed_word)
    text = read_searchable_scan(scan, draw_clauses_and_word, word=layer_word)
    assert text.startswith(CLAUSE[0])
    check_known_issue(not text.endswith(layer_word), text)


@mark_known_issue("the word has the ink of print, or OCR reads it through the scribble")
def test_short_scribbled_word_is_omitted_from_an_ocr_layer():
    word = read_scribbled_word("Ray")
    check_known_issue(word == "[illegible]", word)


@mark_known_issue("only a bullet is a parent, since a text file indents any list below a number")
def test_bullet_that_leaves_a_numbered_item_is_a_change(tmp_path):
    files = [
        f"<html><ol><li>For a fee:<ul><li>Cleaning{tags}<li>Parking".encode()
        for tags in ("", "</ul></ol><ul>")
    ]
    changes = compare_contents(tmp_path, *files)
    check_known_issue(changes, changes)


@mark_known_issue("an English line between two Hebrew words is drawn the same")
def test_hebrew_line_with_more_latin_letters_in_visual_order_keeps_its_order():
    text = convert(draw_visual_lines([MIXED_VISUAL_LINE]))["text"]
    assert sorted(text.split()) == sorted(MIXED_LINE.split())
    check_known_issue(text == MIXED_LINE, text)


@mark_known_issue("LibreOffice ends an RTF deletion only with its group")
@pytest.mark.parametrize("reset", [r"\deleted0", r"\plain"])
def test_rtf_deletion_ends_at_a_reset(reset: str) -> None:
    text = convert(rf"{{\rtf1 May \deleted not{reset}  sublet.\par}}".encode())["text"]
    assert text.startswith("May [deleted: not")
    check_known_issue(text.endswith("] sublet."), text)


@mark_known_issue("a row with one gap, as wide as the prose beside it, equals a justified line")
def test_table_in_a_narrow_justified_column_keeps_its_cells(tmp_path):
    sentence = "The parties shall bear the costs of the premises as the following table shows. "
    prose = build_paragraph(2 * sentence, properties='<w:jc w:val="both"/>')
    tab_stops = '<w:tabs><w:tab w:val="right" w:pos="3400"/></w:tabs>'
    rows = [("Description ", "Amount"), ("Telecommunications ", "6,293.00"), ("Heating ", "$50")]
    table = "".join(
        build_paragraph(label, "<w:r><w:tab/></w:r>", value, properties=tab_stops)
        for label, value in rows
    )
    section = '<w:sectPr><w:pgSz w:w="5400" w:h="15840"/><w:pgMar w:left="1000" w:right="1000" '
    section += 'w:top="1440" w:bottom="1440"/></w:sectPr>'
    (path := tmp_path / "lease.docx").write_bytes(build_docx(prose + table + prose + section))
    text = convert(export_with_libreoffice([path], "pdf")[0])["text"]
    check_known_issue("| Description | Amount |" in text, text)

"""Pagination and the style of bullets add no change to a comparison."""

from pathlib import Path

import pytest
from document_support import build_docx, build_paragraph, convert, draw_pdf
from documents.test_documents_cell_lines import build_bullet_docx, build_docx_row

from comparison.test_comparison import compare_files

LINES = [f"The Supplier shall perform task {index} with care." for index in range(60)]


def compare_contents(directory, *contents):
    paths = [directory / name for name in ("old", "new")]
    for path, content in zip(paths, contents, strict=True):
        path.write_bytes(content)
    return compare_files(*paths)["changes"]


def build_pages(line_count, margin_format, margin_y, first_number=1):
    def paint(canvas):
        page_index = canvas.getPageNumber() - 1
        text = canvas.beginText(60, 720)
        text.textLines(LINES[page_index * line_count :][:line_count])
        canvas.drawText(text)
        if page_index + first_number > 0:
            canvas.drawString(250, margin_y, margin_format.format(page_index + first_number))

    return draw_pdf(*[paint] * 3)


@pytest.mark.parametrize(
    "margin_format, margin_y, first_number",
    [
        ("Supply Agreement {}", 30, 1),
        ("Supply Agreement - {}", 30, 1),
        ("Supply Agreement | {}", 30, 0),
        ("A-{}", 30, 1),
        ("{} | Confidential", 810, 1),
        ("Seite {} von 3", 30, 1),
    ],
)
def test_margin_line_with_a_page_number_is_no_change(
    tmp_path, margin_format, margin_y, first_number
):
    files = [build_pages(count, margin_format, margin_y, first_number) for count in (20, 23)]
    assert compare_contents(tmp_path, *files) == []


@pytest.mark.parametrize(
    "margin_format, margin_y, first_number",
    [
        ("Exhibit A-{}", 760, 1),
        ("Exhibit A-{}", 810, 1),
        ("Rent Statement for Apartment {}", 810, 1),
        ("Plaintiff's Exhibit {}", 30, 1),
        ("Purchase order - {}", 30, 1041),
    ],
)
def test_rising_number_of_a_title_is_kept(margin_format, margin_y, first_number):
    text = convert(build_pages(20, margin_format, margin_y, first_number))["text"]
    assert all(margin_format.format(first_number + index) in text for index in range(3))


def test_large_title_keeps_its_number_after_a_dash():
    def paint(canvas):
        page_number = canvas.getPageNumber()
        for index in range(3):
            canvas.drawString(60, 700 - 14 * index, LINES[3 * page_number + index])
        canvas.setFontSize(18)
        canvas.drawString(60, 800, f"Apartment - {page_number}")

    text = convert(draw_pdf(*[paint] * 3))["text"]
    assert all(f"Apartment - {number}" in text for number in (1, 2, 3))


def test_letter_is_a_bullet_only_before_a_tab(tmp_path):
    def paint(canvas):
        for y, line in [(700, "Rent is due."), (686, "Tax is due.")]:
            canvas.drawString(90, y, "o")
            canvas.drawString(108, y, line)
        canvas.drawString(72, 650, "o bien el arrendador.")

    text = "• Rent is due.\n• Tax is due.\no bien el arrendador."
    assert compare_contents(tmp_path, text.encode(), draw_pdf(paint)) == []


def test_change_in_a_long_docx_without_page_breaks_has_no_page(tmp_path):
    filler = "".join(build_paragraph(f"Each party bears cost {index}.") for index in range(200))
    files = [build_docx(filler + build_paragraph(f"The fee is ${fee}.")) for fee in (50, 90)]
    [change] = compare_contents(tmp_path, *files)
    assert (change["old_page"], change["new_page"]) == (None, None)


@pytest.mark.parametrize("labels", ["mnop", "xo"])
def test_letter_among_other_labels_is_no_bullet(labels):
    def paint(canvas):
        for index, label in enumerate(labels):
            canvas.drawString(72, 700 - 16 * index, label)
            canvas.drawString(100, 700 - 16 * index, f"Payment plan {index + 1}")

    assert "•" not in convert(draw_pdf(paint))["text"]


def build_option_list(bullets, font, separator=""):
    """Returns a DOCX with one list item for each of `bullets`."""
    definitions = instances = body = ""
    for index, (bullet, text) in enumerate(zip(bullets, ["Tenant", "Landlord"], strict=True), 1):
        definitions += (
            f'<w:abstractNum w:abstractNumId="{index}"><w:lvl w:ilvl="0"><w:numFmt w:val="bullet"/>'
            f'<w:lvlText w:val="{bullet}"/><w:rPr><w:rFonts w:ascii="{font}"/></w:rPr></w:lvl>'
            "</w:abstractNum>"
        )
        instances += f'<w:num w:numId="{index}"><w:abstractNumId w:val="{index}"/></w:num>'
        properties = f'<w:numPr><w:ilvl w:val="0"/><w:numId w:val="{index}"/></w:numPr>'
        body += build_paragraph(text, properties=properties) + separator
    return build_docx(body, numbering=definitions + instances)


@pytest.mark.parametrize(
    "bullets, font, change_count",
    [("\uf0a4\uf0a1", "Wingdings", 2), ("+-", "Arial", 2), ("●◦", "Arial", 2), ("-▪", "Arial", 0)],
)
def test_swapped_bullets_are_changes_if_they_state_a_choice(tmp_path, bullets, font, change_count):
    files = [build_option_list(order, font) for order in (bullets, bullets[::-1])]
    assert len(compare_contents(tmp_path, *files)) == change_count


def test_bullet_of_a_distant_list_states_no_choice(tmp_path):
    prose = 10 * build_paragraph("It is agreed.")
    files = [build_option_list(bullets, "Arial", prose) for bullets in ("○○", "○●")]
    assert compare_contents(tmp_path, *files) == []


def test_bullet_that_changes_its_level_is_a_change(tmp_path):
    files = [
        f"<html><ul><li>For a fee:<ul><li>Cleaning{items}</ul></html>".encode()
        for items in ("</ul><li>Parking", "<li>Parking</ul>")
    ]
    [change] = compare_contents(tmp_path, *files)
    assert change["new_text"] + change["text_after"] == "• (level 2) Parking"


def test_file_that_starts_with_a_nested_bullet_equals_its_html(tmp_path: Path) -> None:
    docx = build_bullet_docx("  • Rent\n  • Heat\n• Fees\n  • Tax")
    html = b"<html><ul><li>Rent<li>Heat<li>Fees<ul><li>Tax"
    assert compare_contents(tmp_path, docx, html) == []


def test_amount_that_becomes_a_word_is_the_only_change(tmp_path):
    files = [build_docx_row([["Rent", "Heat"], ["$900", value]]) for value in ("$50", "Included")]
    changes = [(item["old_text"], item["new_text"]) for item in compare_contents(tmp_path, *files)]
    assert changes == [("$50", "Included")]

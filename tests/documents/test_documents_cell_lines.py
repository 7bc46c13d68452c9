"""The lines of a table's cell, and the levels of a list, keep their meaning."""

import pytest
from document_support import build_docx, build_paragraph, convert

from documents.test_documents_docx import build_level, build_list_properties

ITEMS = ["Rent", "Cleaning", "Parking"]
LONG_ITEM = "Cleaning of the common parts and the windows"


def build_docx_row(cells):
    row = "".join(f"<w:tc>{''.join(map(build_paragraph, lines))}</w:tc>" for lines in cells)
    return build_docx(f"<w:tbl><w:tr>{row}</w:tr></w:tbl>")


def build_html_row(cells):
    row = "".join(f"<td>{'<br>'.join(lines)}<br>" for lines in cells)
    return f"<html><table><tr>{row}</table></html>".encode()


def build_html_row_of_paragraphs(cells):
    row = "".join(
        "<td>\n" + "".join(f"<p>{line or '&nbsp;'}</p>\n" for line in lines) for lines in cells
    )
    return f"<html><table><tr>{row}</table></html>".encode()


@pytest.mark.parametrize(
    "build_row", [build_docx_row, build_html_row, build_html_row_of_paragraphs]
)
@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([ITEMS, ["$500", "", "$70"]], "| Rent | $500 |\n| Cleaning |  |\n| Parking | $70 |"),
        ([ITEMS, ["$500", "$70", ""]], "| Rent | $500 |\n| Cleaning | $70 |\n| Parking |  |"),
        ([ITEMS, ["", "$500", "$70"]], "| Rent |  |\n| Cleaning | $500 |\n| Parking | $70 |"),
        ([ITEMS, ["$500", "$70"]], "| Rent Cleaning Parking | $500 $70 |"),
        ([["Rent"], ["$500", "", "$70"]], "| Rent | $500; ; $70 |"),
        ([["Rent", "(monthly)"], ["$5", "$7"]], "| Rent (monthly) | $5 $7 |"),
        ([["Acme", "Limited"], ["5 shares", "25%"]], "| Acme Limited | 5 shares 25% |"),
        ([["Rent", LONG_ITEM], ["$5", "$7"]], f"| Rent | $5 |\n| {LONG_ITEM} | $7 |"),
        ([[LONG_ITEM, "Heat", "Gas"], ["$5", "", "$7"]], f"| {LONG_ITEM} Heat Gas | $5; ; $7 |"),
        ([["Desks"], ["12", "150"]], "| Desks | 12; 150 |"),
        ([["Service", "charge"], ["$5", "$7"]], "| Service charge | $5 $7 |"),
        (
            [ITEMS, ["Jane Roe", "1 High Street", "90210"]],
            "| Rent Cleaning Parking | Jane Roe 1 High Street 90210 |",
        ),
    ],
)
def test_amounts_in_the_lines_of_a_cell_stay_with_their_items(build_row, cells, expected):
    assert convert(build_row(cells))["text"] == expected


def test_deleted_amount_has_no_row_of_its_own():
    cells = [["Base", "Rent"], ["<del>$900</del>", "<ins>$950</ins>"]]
    assert "$950" in convert(build_html_row(cells))["text"].splitlines()[0]


def test_edited_amount_keeps_the_row_of_its_item():
    cells = [["Rent", "Heat"], ["$900", "<del>$50</del><ins>$60</ins>"]]
    assert convert(build_html_row(cells))["text"].startswith("| Rent | $900 |\n| Heat |")


def build_bullet_docx(text: str) -> bytes:
    """Each line of `text` is a bullet with two spaces for each level."""
    levels = "".join(build_level(index, "bullet", "•") for index in range(3))
    numbering = f'<w:abstractNum w:abstractNumId="1">{levels}</w:abstractNum>'
    numbering += '<w:num w:numId="1"><w:abstractNumId w:val="1"/></w:num>'
    body = "".join(
        build_paragraph(
            line.lstrip(" •"), properties=build_list_properties(1, line.index("•") // 2)
        )
        for line in text.splitlines()
    )
    return build_docx(body, numbering=numbering)


def test_first_line_keeps_only_the_indentation_of_a_bullet() -> None:
    expected = "  • Rent\n  • Heat\n• Fees"
    assert convert(build_bullet_docx(expected))["text"] == expected
    assert convert(b"\n \n  - Rent\n  - Heat")["text"] == "  - Rent\n  - Heat"
    assert convert(b"\n  -5 degrees")["text"] == "-5 degrees"


def test_html_list_between_the_items_of_another_is_indented() -> None:
    html = b"<html><ul><li>For a fee:</li> <ul> <li>Cleaning</li> </ul> <li>Parking</li></ul>"
    assert convert(html)["text"] == "• For a fee:\n  • Cleaning\n• Parking"


def test_nested_bullets_are_indented():
    expected = "• Heating\n• For a fee:\n  • Cleaning\n    • Weekly\n• Parking"
    assert convert(build_bullet_docx(expected))["text"] == expected
    html = "<ul><li>Heating<li>For a fee:<ul><li>Cleaning<ul><li>Weekly</ul></ul><li>Parking</ul>"
    assert convert(f"<html>{html}</html>".encode())["text"] == expected

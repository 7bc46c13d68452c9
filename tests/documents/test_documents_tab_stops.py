"""A Word paragraph's tab stops decide the column of its values."""

import pytest
from document_support import build_docx, build_paragraph, convert


def build_tabbed_line(text, positions, attributes=""):
    stops = "".join(f'<w:tab w:val="left" w:pos="{twips}" {attributes}/>' for twips in positions)
    runs = [run for cell in text.split("\t") for run in ("<w:r><w:tab/></w:r>", cell)]
    return build_paragraph(*runs[1:], properties=f"<w:tabs>{stops}</w:tabs>")


HEADING = build_tabbed_line("Part\tLandlord\tTenant\tBank", [3000, 5000, 7000])


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        (build_tabbed_line("Doors\tX", [3000]), "Doors\tX"),
        (build_tabbed_line("Doors\tX", [5040]), "Doors\t\tX"),
        (build_tabbed_line("Doors\tX\tY", [3000, 7000]), "Doors\tX\t\tY"),
        (build_tabbed_line("Doors\tX", [3000, 5000, 7000]), "Doors\tX"),
        (build_tabbed_line("Doors\tX", [6000]), "Doors\tX"),
        (build_tabbed_line("Doors\t9", [7000], 'w:leader="dot"'), "Doors\t9"),
        (build_paragraph("Notes") + build_tabbed_line("Doors\tX", [7000]), "Doors\tX"),
    ],
    ids=["first", "second", "gap", "unused stops", "no column", "leader", "after prose"],
)
def test_tab_that_skips_a_column_leaves_it_empty(body, expected):
    assert convert(build_docx(HEADING + body))["text"].splitlines()[-1] == expected


@pytest.mark.parametrize("is_above", [False, True])
@pytest.mark.parametrize("positions", [[2000, 4500, 7400], [360, 4500, 7000], [1000, 4500, 8000]])
def test_line_with_other_stops_moves_no_value_from_its_heading(positions, is_above):
    ledger = build_tabbed_line("Item\tDebit\tCredit", [4500, 7000])
    ledger += build_tabbed_line("Rent\t$900", [4500])
    other_line = build_tabbed_line("A\tB\tC\tD", positions)
    text = convert(build_docx(other_line + ledger if is_above else ledger + other_line))["text"]
    heading, row = (line.split("\t") for line in text.splitlines() if "A\t" not in line)
    assert heading[row.index("$900")] == "Debit"


def test_cleared_stop_of_a_style_is_skipped():
    stops = "".join(f'<w:tab w:val="left" w:pos="{twips}"/>' for twips in (3000, 5000))
    styles = f'<w:style w:styleId="row"><w:pPr><w:tabs>{stops}</w:tabs></w:pPr></w:style>'
    properties = '<w:pStyle w:val="row"/><w:tabs><w:tab w:val="clear" w:pos="3000"/></w:tabs>'
    row = build_paragraph("Doors", "<w:r><w:tab/></w:r>", "X", properties=properties)
    assert convert(build_docx(HEADING + row, styles=styles))["text"].endswith("Doors\t\tX")

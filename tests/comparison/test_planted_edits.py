"""Plants one edit in each generated contract, and expects it as a change of meaning."""

import random

import pytest
from document_support import build_docx, build_paragraph, build_run, export_with_libreoffice

from comparison.test_comparison import compare_files

TITLES = ["Rent", "Term", "Law", "Notices", "Repairs", "Insurance", "Taxes", "Signs"]
SENTENCES = [
    "Hourly rate: {} USD.",
    "Licensed users: {}. Further users cost extra.",
    "The prices of Schedule {} apply.",
    "Interest accrues under Section {} of the Loan Agreement.",
    "Notice takes {} days.",
]
PAGE_BREAK = "<w:r><w:lastRenderedPageBreak/></w:r>"


def build_contract(extension, sentence, section_index, has_new_section, fee_column, has_break):
    lines = [f"{title}. The clause on {title.lower()} binds both parties." for title in TITLES]
    lines[section_index] += f" {sentence}"
    if has_new_section:
        lines.insert(1, "Audit. The Buyer may inspect the books.")
    lines = [f"{number}. {line}" for number, line in enumerate(lines, 1)]
    rows = [["Item", "Landlord", "Tenant"], ["Roof\fwork" if has_break else "Roof work", "", ""]]
    rows += [["Water", "$40", "$50"]]
    rows[1][fee_column] = "$7,700"
    if extension == "txt":
        return "\n".join([*lines, *(f"| {' | '.join(row)} |" for row in rows)]).encode()

    def build_cell(text):
        runs = PAGE_BREAK.join(map(build_run, text.replace("\f", " \f").split("\f")))
        return f"<w:tc>{build_paragraph(runs)}</w:tc>"

    sides = ["top", "left", "bottom", "right", "insideH", "insideV"]
    borders = "".join(f'<w:{side} w:val="single" w:sz="4"/>' for side in sides)
    table = "".join(f"<w:tr>{''.join(map(build_cell, row))}</w:tr>" for row in rows)
    table = f"<w:tbl><w:tblPr><w:tblBorders>{borders}</w:tblBorders></w:tblPr>{table}</w:tbl>"
    return build_docx("".join(map(build_paragraph, lines)) + table)


@pytest.mark.parametrize("extension", ["txt", "docx", "pdf"])
def test_every_planted_edit_is_a_change_of_meaning(tmp_path, extension):
    generator = random.Random(1)
    cases = []
    for index in range(18):
        value, section_index = generator.randint(2, 8), generator.randrange(len(TITLES))
        moves_fee = index % 6 == len(SENTENCES)
        sentence = "" if moves_fee else SENTENCES[index % 6]
        paths = [tmp_path / f"{index}-{name}.docx" for name in ("old", "new")]
        for is_new, path in enumerate(paths):
            has_new_section, has_break = is_new and index >= 6, generator.random() < 0.5
            layout = [section_index, has_new_section, 1 + (is_new and moves_fee), has_break]
            path.write_bytes(build_contract(extension, sentence.format(value + is_new), *layout))
        cases.append((paths, "$7,700" if moves_fee else str(value + 1)))
    if extension == "pdf":
        export_with_libreoffice([path for paths, _ in cases for path in paths], "pdf")
        cases = [([path.with_suffix(".pdf") for path in paths], text) for paths, text in cases]
    for paths, expected in cases:
        changes = compare_files(*paths)["changes"]
        new_texts = [
            item["new_text"].strip("| ")
            for item in changes
            if item["type"] in ("replaced", "inserted") and "Audit" not in item["new_text"]
        ]
        assert new_texts == [expected], changes

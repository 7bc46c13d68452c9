"""Plants one edit in each generated contract, and expects it as a change of meaning."""

import copy
import random
import re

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


def build_table(rows):
    def build_cell(text):
        runs = PAGE_BREAK.join(map(build_run, text.replace("\f", " \f").split("\f")))
        return f"<w:tc>{build_paragraph(runs)}</w:tc>"

    sides = ["top", "left", "bottom", "right", "insideH", "insideV"]
    borders = "".join(f'<w:{side} w:val="single" w:sz="4"/>' for side in sides)
    table = "".join(f"<w:tr>{''.join(map(build_cell, row))}</w:tr>" for row in rows)
    return f"<w:tbl><w:tblPr><w:tblBorders>{borders}</w:tblBorders></w:tblPr>{table}</w:tbl>"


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
    return build_docx("".join(map(build_paragraph, lines)) + build_table(rows))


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


SUBJECTS = ["The Tenant", "The Landlord", "The Agent", "Each guarantor"]
ACTIONS = ["insure", "inspect", "repair", "clean", "paint", "secure", "light", "heat"]
AREAS = ["roof", "cellar", "garden", "lobby", "stairs", "garage", "lift", "terrace"]
# Each has the text that it replaces in a clause, its replacement, and the expected change.
CLAUSE_EDITS = [
    (" shall ", " shall not ", ("inserted", "", "not")),
    (" promptly ", " ", ("deleted", "promptly", "")),
    (" shall ", " may ", ("replaced", "shall", "may")),
    ("Premises", "premises", ("replaced", "Premises", "premises")),
    (", and ", " and ", ("deleted", ",", "")),
    ("30 days", "45 days", ("replaced", "30", "45")),
]
EDIT_KINDS = [*CLAUSE_EDITS, "cell", "row", "clause", "move"]


def build_paginated_contract(extension, clauses, rows, break_offsets):
    """The page of a clause ends at the first space after its entry in `break_offsets`."""
    lines = []
    for index, clause in enumerate(clauses):
        offset = clause.find(" ", break_offsets.get(index, len(clause)))
        text = clause if offset < 0 else f"{clause[:offset]} \f{clause[offset + 1 :]}"
        lines.append(f"{index + 1}. {text}")
    if extension == "txt":
        return "\n".join([*lines, *(f"| {' | '.join(row)} |" for row in rows)]).encode()
    page_break = '<w:r><w:br w:type="page"/></w:r>' if extension == "pdf" else PAGE_BREAK
    body = "".join(
        build_paragraph(page_break.join(map(build_run, line.split("\f")))) for line in lines
    )
    return build_docx(body + build_table(rows))


def apply_edit(generator, kind, clauses, rows):
    """Edits `clauses` or `rows`. Returns the expected change, and the index of the clause."""
    index = generator.randrange(2, len(clauses))
    if kind == "cell":
        row = generator.choice(rows[1:])
        expected, row[1] = ("replaced", row[1], "$7,700"), "$7,700"
    elif kind == "row":
        row = rows.pop(generator.randrange(1, len(rows)))
        expected = ("deleted", " ".join(row), "")
    elif kind == "clause":
        expected = ("deleted", clauses.pop(index), "")
    elif kind == "move":
        index = generator.randrange(2, 4)
        clauses.append(clauses.pop(index))
        expected = ("moved", clauses[-1], clauses[-1])
    else:
        clauses[index], expected = clauses[index].replace(*kind[:2], 1), kind[2]
    return expected, index


def remove_layout(text):
    return re.sub(r"^\d+\. ", "", " ".join(text.replace("|", " ").split()))


@pytest.mark.parametrize("extension", ["txt", "docx", "pdf"])
def test_each_kind_of_edit_is_listed_beside_page_breaks_and_renumbering(tmp_path, extension):
    generator = random.Random(2)
    new_clause = "Audit. An accountant of the bank can read all books once a year."
    cases = []
    for case_index, kind in enumerate(2 * EDIT_KINDS):
        actions, areas = (generator.sample(words, len(words)) for words in (ACTIONS, AREAS))
        clauses = [
            f"{title}. {generator.choice(SUBJECTS)} shall promptly {action} the {area} of the "
            f"Premises, and {action} its {area} doors again within 30 days of {title.lower()} day."
            for title, action, area in zip(TITLES, actions, areas, strict=True)
        ]
        rows = [["Item", "Fee"], *([area, f"${10 + n}"] for n, area in enumerate(areas[:4]))]
        old_version = (clauses.copy(), copy.deepcopy(rows))
        expected, edited_index = apply_edit(generator, kind, clauses, rows)
        expected_changes = [expected]
        if case_index >= len(EDIT_KINDS):
            clauses.insert(1, new_clause)
            expected_changes.insert(0, ("inserted", "", new_clause))
        paths = [tmp_path / f"{case_index}-{name}.docx" for name in ("old", "new")]
        for path, version in zip(paths, [old_version, (clauses, rows)], strict=True):
            offsets = {edited_index + step: generator.randrange(10, 100) for step in (0, 1)}
            path.write_bytes(build_paginated_contract(extension, *version, offsets))
        cases.append((paths, expected_changes))
    if extension == "pdf":
        export_with_libreoffice([path for paths, _ in cases for path in paths], "pdf")
        cases = [([path.with_suffix(".pdf") for path in paths], text) for paths, text in cases]
    for paths, expected_changes in cases:
        changes = [
            (item["type"], remove_layout(item["old_text"]), remove_layout(item["new_text"]))
            for item in compare_files(*paths)["changes"]
            if item["type"] != "renumbered"
        ]
        assert changes == expected_changes, paths

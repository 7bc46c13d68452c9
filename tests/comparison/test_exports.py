"""POST /v1/exports and the page's buttons write files that LibreOffice opens."""

import csv
import io
import itertools
import json
import random
import re
from xml.etree import ElementTree

import pytest
from document_support import build_annotated_docx, convert, export_with_libreoffice
from local_cluster import wait_until

FORMULAS = ["=1+1", "+1+1", "-1+1", "@SUM(A1)", '=HYPERLINK("#A1","x")']
TEXTS = [*FORMULAS, "007", "4.10", "<b>&amp;", "_x0041_", " a\nb ", "Zürich 契約 😀"]
ROWS = [["Text", "Value"], *([text, index] for index, text in enumerate(TEXTS))]
ANSWER = (
    "## Fees\n\nThe fee is **not** *due* on 120*80*3 units.\n\n7. First\n12940.\n\n"
    "| Clause | Fee |\n|---|---|\n| 4.10 | 250 |\n| =1+1 | [***] |"
)
# A random model cannot write a table, so the text of its answer is replaced.
REPLACE_ANSWER_SCRIPT = """
const { Turn } = await import("/assets/turn.js");
const { appendText } = Turn.prototype;
const [answer] = arguments;
Turn.prototype.appendText = function () {
  if (!this.answer) appendText.call(this, answer);
};
"""
READ_CLIPBOARD_SCRIPT = """
const readHtml = async ([item]) => (await item.getType("text/html")).text();
return navigator.clipboard.read().then(readHtml).catch(() => null);
"""


def export_file(cluster, directory, **body):
    path = directory / f"export.{body['format']}"
    with cluster.nodes[0].open_url("/v1/exports", body) as response:
        assert response.status == 200, response.read()
        path.write_bytes(response.read())
    return path


def read_sheet(path):
    """Returns the rows of a workbook as LibreOffice displays them, and its cells' attributes."""
    root = ElementTree.fromstring(export_with_libreoffice([path], "fods")[0])
    for space in root.iterfind(".//{*}s"):
        space.text = " "
    rows = [
        ["\n".join("".join(line.itertext()) for line in cell) for cell in row]
        for row in root.iterfind(".//{*}table-row")
    ]
    attributes = [item for cell in root.iterfind(".//{*}table-cell") for item in cell.items()]
    return rows, {(name.partition("}")[2], value) for name, value in attributes}


def test_workbook_keeps_text_as_text(cluster, tmp_path):
    last_row = [None, 2.5, True, ["a"], 12345678901234567, "a\0b\fc", *range(30)]
    path = export_file(cluster, tmp_path, format="xlsx", rows=[*ROWS, last_row])
    rows, attributes = read_sheet(path)
    assert [row[:2] for row in rows[:-1]] == [[text, str(value)] for text, value in ROWS]
    assert rows[-1][:6] == ["", "2.5", "TRUE", '["a"]', "12345678901234567", "a b c"]
    assert rows[-1][6:36] == [str(index) for index in range(30)]
    assert {value for name, value in attributes if name == "formula"} <= {"of:=TRUE()"}
    assert ("value", "2.5") in attributes


def test_csv_has_no_formula(cluster, tmp_path):
    path = export_file(cluster, tmp_path, format="csv", rows=[FORMULAS, [-1, None, 'a"b']])
    rows = list(csv.reader(io.StringIO(path.read_text("utf-8-sig"))))
    assert rows == [[f"'{formula}" for formula in FORMULAS], ["-1", "", 'a"b']]


def test_word_table_opens_and_is_reproducible(cluster, tmp_path):
    body = {"format": "docx", "rows": [["Name", "Fee"], ["<A&B>", 5], ["=1+1"]]}
    first_bytes = export_file(cluster, tmp_path, **body).read_bytes()
    path = export_file(cluster, tmp_path, **body)
    assert path.read_bytes() == first_bytes
    [odt_bytes] = export_with_libreoffice([path], "odt")
    text = " ".join(convert(odt_bytes)["text"].split())
    assert text == "| Name | Fee | | <A&B> | 5 | | =1+1 | |"


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ({"format": "pdf", "rows": []}, "'format'"),
        ({"format": "csv"}, "'rows'"),
        ({"format": "csv", "rows": [[], 1]}, "'rows[1]'"),
        ({"format": "xlsx", "blocks": []}, "'blocks'"),
        ({"format": "docx", "blocks": [{"runs": [{"text": 1}]}]}, "'blocks[0].runs[0].text'"),
        ({"format": "docx", "blocks": ["text"]}, "blocks[0]"),
        ({"format": "docx", "rows": [[1] * 64]}, "64 columns"),
        ({"format": "xlsx", "rows": [[1, "x" * 32768]]}, "Cell B1"),
    ],
)
def test_invalid_export_names_the_cause(cluster, body, expected):
    with cluster.nodes[0].open_url("/v1/exports", body) as response:
        assert response.status in (400, 413)
        assert expected in json.load(response)["error"]["message"]


def test_page_saves_and_copies_an_answer_with_its_formatting(page, staff_key, tmp_path):
    page.find("textarea")
    page.browser.execute_script(REPLACE_ANSWER_SCRIPT, ANSWER)
    page.ask_question("List the fees.", token_count=8)
    assert page.wait_for_answers(1) == [ANSWER]

    path = page.download_file(".save-docx", tmp_path / "Conversation answer.docx")
    text = " ".join(convert(path.read_bytes())["text"].split())
    assert "List the fees. Fees The fee is not due on 120*80*3 units. 7. First 12940." in text
    assert "| 4.10 | 250 | | =1+1 | [***] | The answer reached its length limit." in text
    html = export_with_libreoffice([path], "html")[0].decode()
    assert "<b>not</b>" in html and "<i>due</i>" in html and re.search(r"<h1.*>\s*Fees", html)

    rows, _ = read_sheet(page.download_file(".save-xlsx", tmp_path / "Conversation answer.xlsx"))
    assert [row[:2] for row in rows[:3]] == [["Clause", "Fee"], ["4.10", "250"], ["=1+1", "[***]"]]
    assert "The answer reached its length limit." in [row[0] for row in rows]

    permissions = ["clipboardReadWrite", "clipboardSanitizedWrite"]
    page.browser.execute_cdp_cmd("Browser.grantPermissions", {"permissions": permissions})
    page.find(".copy").click()
    html = wait_until(lambda: page.browser.execute_script(READ_CLIPBOARD_SCRIPT))
    assert re.search("<strong[^>]*>not</strong>", html) and "<table" in html


def test_spreadsheet_has_the_lines_of_a_table_that_is_shown_as_text(page, staff_key, tmp_path):
    answer = "| Item | Fee |\n|---|---|\n| Rent | 5 |\n\n| Item | Fee |\n|---|---|\n| Tax | 7 | 9 |"
    page.find("textarea")
    page.browser.execute_script(REPLACE_ANSWER_SCRIPT, answer)
    page.ask_question("List the fees.", token_count=8)
    page.wait_for_answers(1)
    rows, _ = read_sheet(page.download_file(".save-xlsx", tmp_path / "Conversation answer.xlsx"))
    assert {"Rent", "| Tax | 7 | 9 |"} <= {row[0] for row in rows}


def test_word_export_of_a_follow_up_has_the_files_warnings(page, staff_key, tmp_path):
    page.find("textarea")
    page.drop_file("lease.docx", build_annotated_docx("The fee is [deleted: $7] $9."))
    page.find(".attachments .warning")
    for count, question in enumerate(["What is the fee?", "Why?"], 1):
        page.ask_question(question, token_count=4)
        page.wait_for_answers(count)
    path = page.download_file(".turn:nth-child(2) .save-docx", tmp_path / "lease answer.docx")
    assert "The file is a redline" in convert(path.read_bytes())["text"]


def test_each_export_keeps_the_words_of_random_markdown(page, staff_key, tmp_path):
    generator = random.Random(1)
    indices = itertools.count()

    def draw_words(separators):
        styles = ["{}", "{}", "**{}**", "*{}*", "`{}`"]
        first, *others = (generator.choice(styles).format(f"w{next(indices)}") for _ in range(3))
        return first + "".join(generator.choice(separators) + word for word in others)

    separators = [" ", "\n", "\n\n", "<br>", "\n1. ", "\n- ", "\n   - ", "\n\n   ", "\n## "]
    blocks, cell_words = [], []
    for _ in range(40):
        rows = [[draw_words([" ", "<br>", " \\| "]) for _ in range(2)] for _ in range(2)]
        table = "\n|---|---|\n".join(f"| {' | '.join(row)} |" for row in rows)
        cell_words += re.findall(r"w\d+", table)
        blocks += [table, draw_words(separators), draw_words(separators)]
    answer = "\n\n".join(blocks)
    words = re.findall(r"w\d+", answer)
    page.find("textarea")
    page.browser.execute_script(REPLACE_ANSWER_SCRIPT, answer)
    page.ask_question("List the fees.", token_count=8)
    page.wait_for_answers(1)

    def list_words(text):
        return re.findall(r"w\d\w*", text)

    for selector, name in [(".save-docx", "answer.docx"), (".export", "answers.html")]:
        path = page.download_file(selector, tmp_path / f"Conversation {name}")
        assert list_words(convert(path.read_bytes())["text"]) == words, name
    rows, _ = read_sheet(page.download_file(".save-xlsx", tmp_path / "Conversation answer.xlsx"))
    assert list_words(" ".join(cell for row in rows for cell in row)) == cell_words

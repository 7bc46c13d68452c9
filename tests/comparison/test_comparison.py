"""`compare` and `check` as commands, as routes and on the page, with files of several formats."""

import json
import re
import subprocess
import zipfile
from xml.etree import ElementTree

import jsonschema
from api_support import SAMPLES_DIRECTORY, create_key, create_openai_client
from document_support import (
    WORD_NAMESPACE,
    build_docx,
    build_paragraph,
    build_run,
    export_with_libreoffice,
)
from local_cluster import BINARY_PATH

REPAIRS = "Repairs. Tenant shall repair the roof and the outer walls of the building."
RENT = "Rent. Tenant pays <b>$5,000</b> on the first day of each month, by transfer to Landlord."
TERM = "Term. This lease may be renewed for five years from the date on which it would end."
OLD_TEXT = f"1. {REPAIRS}\n2. {RENT}\n3. {TERM}\n4. Audit. Landlord may audit."
NEW_TEXT = (
    f"Lease\n1. {RENT.replace('5,0', '6,0')}\n2. {TERM.replace('may', 'may not')}\n"
    f"3. {REPAIRS.replace('roof', 'windows of Section 9')}"
)
EXPECTED_CHANGES = [
    ("inserted", "", "Lease"),
    ("renumbered", "2", "1"),
    ("replaced", "$5,000", "$6,000"),
    ("renumbered", "3", "2"),
    ("inserted", "", "not"),
    ("moved", f"1. {REPAIRS}", NEW_TEXT.splitlines()[-1]),
    ("replaced", "roof", "windows of Section 9"),
    ("deleted", "4. Audit. Landlord may audit.", ""),
]


def run_command(*arguments):
    return subprocess.run([BINARY_PATH, *arguments], capture_output=True, text=True, check=False)


def compare_files(*arguments):
    result = run_command("compare", "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def summarize_changes(report):
    return [(entry["type"], entry["old_text"], entry["new_text"]) for entry in report["changes"]]


def write_versions(directory, old_text=OLD_TEXT, new_text=NEW_TEXT):
    paths = [directory / "old.txt", directory / "new.txt"]
    for path, text in zip(paths, [old_text, new_text], strict=True):
        path.write_text(text)
    return paths


def read_revised_text(path, *omitted_revisions):
    """Returns the text of a DOCX without the runs and paragraph marks of `omitted_revisions`."""
    omitted_tags = {f"{{{WORD_NAMESPACE}}}{name}" for name in omitted_revisions}
    with zipfile.ZipFile(path) as archive:
        root = ElementTree.fromstring(archive.read("word/document.xml"))
    text = ""
    for paragraph in root.iterfind(".//{*}p"):
        text += "".join("".join(run.itertext()) for run in paragraph if run.tag not in omitted_tags)
        if not omitted_tags & {mark.tag for mark in paragraph.iterfind("{*}pPr/{*}rPr/*")}:
            text += "\n"
    return text.strip()


def assert_redline_has_both_versions(path):
    assert read_revised_text(path, "ins", "moveTo") == OLD_TEXT
    assert read_revised_text(path, "del", "moveFrom") == NEW_TEXT


def test_word_file_with_tracked_changes_equals_its_accepted_text(tmp_path):
    """In each paragraph, "<...>" is a tracked deletion and "{...}" is a tracked insertion."""
    paragraphs = [
        "Tenant shall <[>not<]> sublet.",
        "Tenant may <[>never] assign.",
        "Rent is {[}500{]} a month.",
        "Tenant insures. <[Landlord repairs. Landlord paints.] >Tenant cleans.",
        "Pay <[within [30] days] >by transfer.",
        "Notice takes <thirty>{sixty} (<30>{60}) days<,>{;} as in Section 4(<a>{b}).",
        "The fee is $<500>{600}, plus <1>{.5}% of sales.",
    ]

    def build_tracked_run(text):
        tag = {"<": "del", "{": "ins"}.get(text[0])
        return f"<w:{tag}>{build_run(text[1:-1])}</w:{tag}>" if tag else build_run(text)

    body = "".join(
        build_paragraph(*map(build_tracked_run, re.findall("<.*?>|{.*?}|[^<{]+", paragraph)))
        for paragraph in paragraphs
    )
    accepted_text = re.sub("<.*?>|[{}]", "", "\n".join(paragraphs))
    old_path, new_path = tmp_path / "accepted.txt", tmp_path / "tracked.docx"
    old_path.write_text(accepted_text)
    new_path.write_bytes(build_docx(body))
    report = compare_files(old_path, new_path, "--output", tmp_path / "redline.docx")
    assert summarize_changes(report) == []
    assert read_revised_text(tmp_path / "redline.docx") == accepted_text


def test_word_file_and_pdf_differ_only_in_the_edit(tmp_path):
    text = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()
    old_path, new_path = write_versions(
        tmp_path, text, text.replace("may extend", "may not extend")
    )
    export_with_libreoffice([old_path], "docx")
    export_with_libreoffice([new_path], "pdf")
    report = compare_files(tmp_path / "old.docx", tmp_path / "new.pdf")
    assert summarize_changes(report) == [("inserted", "", "not")]
    assert report["changes"][0]["new_section"] == "2"


def test_tracked_changes_give_either_version_also_after_libreoffice(tmp_path):
    path = tmp_path / "changes.docx"
    report = compare_files(*write_versions(tmp_path), "--output", path)
    assert summarize_changes(report) == EXPECTED_CHANGES
    assert_redline_has_both_versions(path)
    export_with_libreoffice([path], "odt")
    path.unlink()
    export_with_libreoffice([path.with_suffix(".odt")], "docx")
    assert read_revised_text(path, "ins", "moveTo").split() == OLD_TEXT.split()
    assert read_revised_text(path, "del", "moveFrom").split() == NEW_TEXT.split()
    report = compare_files(path, tmp_path / "new.txt")
    assert report["changes"] == [] and "has tracked changes" in report["warnings"][0]


def test_commands_print_text_and_name_failures(tmp_path):
    paths = write_versions(tmp_path)
    output = run_command("compare", *paths).stdout
    assert "section 2, page 1: inserted\nThis lease may {+not+} be renewed" in output
    assert "[-$5,000-]{+$6,000+}" in output and output.endswith("\n8 changes\n")
    assert (
        "section 3, page 1: The document has no section 9." in run_command("check", paths[1]).stdout
    )
    existing_path = tmp_path / "existing.docx"
    existing_path.write_text("original")
    for arguments, expected in [
        ([paths[0], tmp_path / "absent.pdf"], "absent.pdf"),
        ([*paths, "--output", tmp_path / "changes.pdf"], "must end in .docx"),
        ([*paths, "--output", existing_path], "already exists"),
    ]:
        result = run_command("compare", *arguments)
        assert result.returncode == 1 and expected in result.stderr
    assert existing_path.read_text() == "original"


def test_routes_equal_the_commands_for_texts_and_stored_files(cluster, tmp_path):
    node, paths = cluster.nodes[0], write_versions(tmp_path)
    file_id = create_openai_client(node).files.create(file=paths[1], purpose="user_data").id
    other_key = create_key(cluster, "Ben")["api_key"]
    operations = node.request_json("/openapi.json")["paths"]
    findings = json.loads(run_command("check", "--json", paths[1]).stdout)
    for route, prefix, body, expected in [
        ("/v1/comparisons", "new_", {"old_text": OLD_TEXT}, compare_files(*paths)),
        ("/v1/checks", "", {}, findings),
    ]:
        content = operations[route]["post"]["responses"]["200"]["content"]
        jsonschema.validate(expected, content["application/json"]["schema"])
        stored_body = body | {prefix + "file_id": file_id}
        assert node.request_json(route, body | {prefix + "text": NEW_TEXT}) == expected
        assert node.request_json(route, stored_body) == expected
        node.request_json(route, stored_body, expected_status=404, api_key=other_key)
        for invalid_body in (body, body | {prefix + "text": "a" * (2**21 + 1)}):
            reply = node.request_json(route, invalid_body, expected_status=400)
            assert f"'{prefix}text'" in reply["error"]["message"]


def test_page_compares_checks_explains_and_exports(cluster, page, staff_key, tmp_path):
    page.find("a[href='#compare']").click()
    page.find(".versions")
    inputs = page.browser.find_elements("css selector", ".versions input")
    for file_input, path in zip(inputs, write_versions(tmp_path), strict=True):
        file_input.send_keys(str(path))
    page.wait_for_text(".change-count", "8 changes")
    assert page.get_texts(".change.inserted ins") == ["Lease", "not"]
    assert "<b>$5,000$6,000</b>" in page.get_texts(".change.replaced")[0]
    assert page.get_texts(".finding strong") == ["The document has no section 9."]
    assert_redline_has_both_versions(
        page.download_file(".save-redline", tmp_path / "new changes.docx")
    )

    assert not any(page.get_texts(".explanation"))
    page.browser.execute_script("window.tokenCount = 8")
    page.find(".explain").click()
    page.wait_for_text(".explanation", "The model wrote this")
    assert cluster.nodes[0].request_json("/v1/records", api_key=staff_key)["data"] == []
    page.find(".swap-versions").click()
    page.wait_for_text(".change.deleted del", "not")


def test_conversation_with_two_documents_offers_the_comparison(page, staff_key):
    page.drop_file("old.txt", OLD_TEXT.encode())
    page.drop_file("new.txt", NEW_TEXT.encode())
    page.find(".open-comparison").click()
    page.wait_for_text(".change-count", "8 changes")


def test_page_compares_stored_files_by_link(cluster, page, staff_key, tmp_path):
    files = create_openai_client(cluster.nodes[0], staff_key).files
    ids = [files.create(file=path, purpose="user_data").id for path in write_versions(tmp_path)]
    page.find("textarea")
    page.browser.execute_script("location.hash = arguments[0]", "/".join(["compare", *ids]))
    page.wait_for_text(".change-count", "8 changes")
    assert page.get_texts(".versions .document-name") == ["old.txt", "new.txt"]


def test_explanation_gets_the_real_sentence_of_each_version(page, staff_key, tmp_path):
    record_script = """
    const originalFetch = window.fetch;
    window.fetch = (url, options) => {
      if (url.endsWith("/v1/responses")) window.sentInput = JSON.parse(options.body).input;
      return originalFetch(url, options);
    };
    window.tokenCount = 1;
    """
    sentences = [f"Pay {fee} to the agent within {fee[1]} days." for fee in ("$500", "$600")]
    page.find("a[href='#compare']").click()
    page.find(".versions")
    inputs = page.browser.find_elements("css selector", ".versions input")
    for file_input, path in zip(inputs, write_versions(tmp_path, *sentences), strict=True):
        file_input.send_keys(str(path))
    page.browser.execute_script(record_script)
    page.find(".explain").click()
    page.wait_for_text(".explanation", "The model wrote this")
    expected = "Old version: {}\n\nNew version: {}\n\nThe change to explain: $500 → $600\n"
    assert expected.format(*sentences) in page.browser.execute_script("return sentInput")

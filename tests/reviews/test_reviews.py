"""Review tables, checklists and sectioned answers: the API, `ask` and the page, on real nodes."""

import csv
import json

import pytest
from library_support import LibraryUser
from local_cluster import LocalCluster, wait_until
from selenium.webdriver.support.select import Select

MODEL = "random:tiny,positions=3072"
COLUMNS = [{"question": "=Rent?", "rule": "At most 900"}]
DOCUMENTS = [{"name": f"{name}.txt", "text": f"{name} pays 900 a month."} for name in ("Al", "Bo")]
LONG_TEXT = "".join(f"{number}. Rent\nPayment {number} is due in May.\n\f" for number in range(110))
RENDER_SCRIPT = """
const { ReviewTable } = await import("/assets/review_table.js");
const [text, results] = arguments;
const columns = results.map((_, id) => ({ id, question: "<b>Q</b>", rule: "" }));
const review = { id: "rev_1", documents: [{ id: "doc", name: "a", warnings: [] }], columns };
const client = { requestInMatter: async () => ({ name: "a", text }) };
const toolbar = document.createElement("div");
const table = new ReviewTable({ client, review, toolbar, runAction: (action) => action() });
document.querySelector("#chat-view").replaceChildren(table.element);
for (const [index, result] of results.entries())
  table.showResult({ id: `doc-${index}`, document_id: "doc", ...result });
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reviews") / "cluster"
    with LocalCluster(directory, node_count=2, model=MODEL) as cluster:
        yield cluster


def create_review(person, matter_id=None, **body):
    """Returns the review's path."""
    review = person.request_json("POST", "/v1/reviews", body, matter_id=matter_id)
    assert (review["status"], review["results"]) == ("incomplete", [])
    return f"/v1/reviews/{review['id']}"


def list_response_ids(review):
    return {id for result in review["results"] for id in result.get("response_ids", [])}


def list_record_ids(person, **options):
    return {record["id"] for record in person.request_json("GET", "/v1/records", **options)["data"]}


def test_table_of_a_matter_is_shared_edited_exported_and_deleted(cluster):
    editor, reader, outsider = (LibraryUser(cluster, name) for name in ("Ed", "Rea", "Otto"))
    matter_id = editor.create_matter()
    editor.set_member(matter_id, reader, "read")
    editor.upload_file(matter_id, b"The rent is 900.", filename="=lease.txt")
    editor.upload_file(matter_id, b"%PDF-1.7 truncated", filename="broken.pdf")
    path = create_review(editor, matter_id, columns=COLUMNS)
    reader.request_json("POST", f"{path}/run", {}, 403, matter_id=matter_id)
    review = editor.request_json("POST", f"{path}/run", {}, matter_id=matter_id)
    cell, failed_cell = review["results"]
    assert review["status"] == "completed" and "has no text" in failed_cell["error"]
    assert set(cell["response_ids"]) == list_record_ids(reader, matter_id=matter_id) != set()
    assert reader.request_json("GET", path, matter_id=matter_id, node=cluster.nodes[1]) == review
    assert reader.request_json("GET", "/v1/reviews")["data"][0]["matter_id"] == matter_id
    for options in ({}, {"matter_id": matter_id}):
        outsider.request_json("GET", path, None, 404, **options)

    for verdict in ["pass"] * 9 + ["fail"]:  # The result files are merged after eight.
        verdict_path = f"{path}/verdicts/{cell['id']}"
        editor.request_json("PUT", verdict_path, {"verdict": verdict}, matter_id=matter_id)
    body = {"documents": [{"id": cell["document_id"]}], "columns": [*COLUMNS, {"question": "Law?"}]}
    edited = editor.request_json("PUT", path, body, matter_id=matter_id)
    assert edited["status"] == "incomplete" and edited["results"][0] == cell
    with reader.open_url("GET", f"{path}/export?format=csv", matter_id=matter_id) as response:
        header, row = csv.reader(response.read().decode("utf-8-sig").strip().split("\r\n"))
    assert (header[1], header[5]) == ("'=Rent?", "Rule: At most 900")
    assert (row[0], row[5], row[7]) == ("'=lease.txt", "fail (Ed)", "not read yet")

    editor.request_json("DELETE", path, matter_id=matter_id)
    reader.request_json("GET", path, None, 404, matter_id=matter_id)
    assert list_record_ids(editor, matter_id=matter_id) == set()
    files_path = f"/v1/vector_stores/{matter_id}/files?purpose=seqsplit.review_results"
    assert editor.request_json("GET", files_path)["data"] == []


def test_table_of_a_matter_cannot_read_a_file_of_another(cluster):
    person = LibraryUser(cluster, "Ada")
    file_id = person.upload_file(person.create_matter(), b"Secret")["id"]
    body = {"documents": [{"file_id": file_id}], "columns": COLUMNS}
    person.request_json("POST", "/v1/reviews", body, 404, matter_id=person.create_matter())
    LibraryUser(cluster, "Otto").request_json("POST", "/v1/reviews", body, 404)
    person.request_json("POST", "/v1/reviews", body)


def test_bad_definitions_name_their_parameter(cluster):
    person = LibraryUser(cluster, "Ada")
    for fields, parameter in [
        ({"documents": None}, "documents"),
        ({"documents": ["a"]}, "documents"),
        ({"documents": [{"text": " "}]}, "documents[0].text"),
        ({"documents": [{"id": "doc_1"}]}, "documents"),
        ({"columns": None}, "columns"),
        ({"question": "Both?"}, "columns"),
        ({"columns": COLUMNS * 2}, "columns"),
        ({"columns": [{"question": str(index)} for index in range(33)]}, "columns"),
        ({"columns": [{"question": "a", "type": "date"}]}, "columns[0].type"),
    ]:
        body = {"documents": DOCUMENTS, "columns": COLUMNS} | fields
        assert person.request_json("POST", "/v1/reviews", body, 400)["error"]["param"] == parameter


def test_run_continues_on_another_node_after_a_crash(start_cluster):
    cluster = start_cluster(model=MODEL)
    person = LibraryUser(cluster, "Ada")
    path = create_review(person, documents=[{"text": LONG_TEXT * 4}], question="Summarise it.")
    with person.open_url("POST", f"{path}/run", {"stream": True}) as response:
        line = next(line for line in response if line.startswith(b"data: "))
        cluster.nodes[0].stop()
    person.node = cluster.nodes[1]

    def complete_review():
        with person.open_url("POST", f"{path}/run", {}) as response:
            assert response.status in (200, 503), response.read()
            return response.status == 200 and json.load(response)

    review = wait_until(complete_review, 120)
    assert json.loads(line[6:])["result"] in review["results"]
    types = [result["type"] for result in review["results"]]
    assert types.count("section") == review["section_count"] > 10
    assert types.count("answer") == 1 and "merge" in types
    body = {"documents": DOCUMENTS, "question": "Another question"}
    person.request_json("PUT", path, body, 409)


def test_ask_reads_a_long_document_in_verifiable_steps(cluster, tmp_path):
    (tmp_path / "long.txt").write_text(LONG_TEXT)
    result = cluster.run_command("ask", tmp_path / "long.txt", "Summarise it.")
    assert "3 of 3 read: long.txt, part" in result.stderr
    assert "read the text in 3 section" in result.stderr
    records = cluster.nodes[0].request_json("/v1/records")["data"]
    assert len(records) >= 4 and records[0]["id"] in result.stderr
    for record in records:
        cluster.verify_response(record["id"])
    assert cluster.nodes[0].request_json("/v1/reviews")["data"] == []


def test_page_fills_a_table_from_a_colleagues_checklist(cluster, page, tmp_path):
    author, person = LibraryUser(cluster, "Al"), LibraryUser(cluster, "Ada")
    matter_id = author.create_matter("Acme")
    author.set_member(matter_id, person, "edit")
    author.upload_file(matter_id, b"The rent is 900.", filename="lease.txt")
    checklist = {"name": "Leases", "columns": COLUMNS}
    author.request_json("POST", "/v1/checklists", checklist, matter_id=matter_id)
    page.sign_in(cluster.nodes[0].url, person.api_key)
    page.find("a[href='#reviews']").click()
    page.find(".new-table").click()
    Select(page.find(".review-matter")).select_by_visible_text("Acme")
    page.wait_for_text(".review-documents", "lease.txt")
    Select(page.find(".checklist-choice")).select_by_visible_text("Leases (Acme)")
    page.find(".checklist-name").send_keys("Mine")
    page.find(".save-checklist").click()
    page.wait_for_text(".checklist-choice", "Mine")
    assert [item["name"] for item in author.request_json("GET", "/v1/checklists")["data"]] == [
        "Leases"
    ]
    page.find(".start-review").click()
    page.find(".review-table")
    page.browser.refresh()
    page.wait_for_text(".review-status", "1 of 1 cells")
    page.find(".verdict .pass").click()
    page.wait_for_text(".verdict", "Ada")
    page.browser.refresh()
    page.wait_for_text(".verdict", "Ada")
    path = page.download_file(".export-csv", tmp_path / "Review of 1 document(s).csv")
    assert "pass (Ada)" in path.read_text()


def test_page_offers_a_table_for_many_documents(page, staff_key):
    for name in ("a", "b", "c"):
        page.drop_file(f"{name}.txt", f"Lease {name}".encode())
    page.find(".offer-table")
    page.find("textarea").send_keys("Which have arbitration?")
    page.find(".offer-table").click()
    page.wait_for_text(".review-table thead", "Which have arbitration?")
    assert page.get_texts(".review-table tbody th") == ["a.txt", "b.txt", "c.txt"]


def test_page_reads_a_long_document_section_by_section(page, staff_key):
    page.drop_file("long.txt", LONG_TEXT.encode())
    page.wait_for_text(".length-notices", "section by section")
    page.ask_question("Summarise it.")
    page.wait_for_text(".review-answer .method", "3 section")
    page.browser.refresh()
    page.wait_for_text(".review-answer .method", "3 section")
    page.wait_for_text(".review-status", "3 of 3 sections")
    assert page.get_texts(".review-notes summary")[0].startswith("long.txt, part 1 of 3, pages 1-")


def test_page_shows_each_status_of_a_cell_and_opens_its_quotation(page, staff_key):
    source = {"value": "<i>900</i>", "quote": "The rent is 900", "page": 2}
    results = [
        {"status": "found", **source},
        {"status": "unsupported", "value": True},
        {"status": "not_found", "closest_passage": source},
    ]
    page.find("textarea")
    page.browser.execute_script(RENDER_SCRIPT, "The rent is 900.\fThe rent is 900.", results)
    assert page.get_texts(".cell .value") == ["<i>900</i>", "Yes"]
    assert page.get_texts(".cell .notice") == ["No passage confirms this. Check it."]
    assert page.find(".cell-not_found").text == "Not found\nClosest passage"
    page.find(".open-quote").click()
    page.wait_for_text(".document-text section:nth-child(2) .focused", "The rent is 900")

"""A row names one file and says when that has gone, and no command leaves a review behind."""

import csv
import signal
import subprocess

import pytest
from library_support import LibraryUser, build_file_question
from local_cluster import BINARY_PATH, wait_until

from reviews import test_reviews
from reviews.test_reviews import COLUMNS, DOCUMENTS, LONG_TEXT, create_review

cluster = test_reviews.cluster


@pytest.fixture
def person(cluster):
    return LibraryUser(cluster, "Ana")


def export_rows(person, path, matter_id):
    with person.open_url("GET", f"{path}/export?format=csv", matter_id=matter_id) as response:
        return list(csv.reader(response.read().decode().splitlines()))[1:]


@pytest.mark.parametrize("is_shared", [True, False])
def test_row_of_a_deleted_file_has_a_warning(person, is_shared):
    matter_id = person.create_matter()
    owner_id = matter_id if is_shared else None
    file_ids = [person.upload_file(matter_id, b"Rent", filename=name)["id"] for name in "ab"]
    documents = [{"file_id": file_id} for file_id in file_ids]
    path = create_review(person, owner_id, columns=COLUMNS, documents=documents)
    person.request_json("DELETE", f"/v1/vector_stores/{matter_id}/files/{file_ids[1]}")
    kept, deleted = person.request_json("GET", path, matter_id=owner_id)["documents"]
    assert kept["warnings"] == [] and "deleted or replaced" in deleted["warnings"][0]
    assert [row[-1] for row in export_rows(person, path, owner_id)] == ["", *deleted["warnings"]]


def test_files_of_one_name_differ_in_rows_and_prompts(person):
    matter_id = person.create_matter()
    fields = [{"attributes": '{"path": "Unit 1/a.txt"}'}, {}, {}]
    file_ids = [person.upload_file(matter_id, b"Rent %d" % n, **fields[n])["id"] for n in range(3)]
    path = create_review(person, matter_id, columns=COLUMNS)
    expected_names = {"Unit 1/a.txt", *(f"({file_id}) a.txt" for file_id in file_ids[1:])}
    assert {row[0] for row in export_rows(person, path, matter_id)} == expected_names
    reply = person.request_json("POST", "/v1/chat/completions", build_file_question(file_ids[0]))
    items = person.request_json("GET", f"/v1/responses/{reply['id']}/input_items")["data"]
    assert items[0]["content"][0]["text"].startswith("Document: Unit 1/a.txt\n")


def test_edit_keeps_an_untouched_question_of_two_lines(person, page):
    columns = [{"question": "Rent in year 1\n2 and 3? "}]
    path = create_review(person, columns=columns, documents=DOCUMENTS[:1])
    expected = person.request_json("POST", f"{path}/run", {})
    page.sign_in(f"{person.node.url}/#reviews/{expected['id']}", person.api_key)
    page.find(".edit-table").click()
    assert page.find("[name=question]").get_property("value") == "Rent in year 1 2 and 3? "
    page.find(".start-review").click()
    page.find(".review-table")
    assert person.request_json("GET", path)["columns"] == expected["columns"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGHUP])
def test_interrupted_ask_deletes_its_review(cluster, person, tmp_path, signal_number):
    (tmp_path / "long.txt").write_text(20 * LONG_TEXT)
    command = [
        "env",
        "--default-signal",
        BINARY_PATH,
        "ask",
        tmp_path / "long.txt",
        "Summarise it.",
    ]
    command += ["--url", person.node.url, "--api-key", person.api_key]
    with subprocess.Popen(command) as process:
        wait_until(lambda: person.request_json("GET", "/v1/records")["data"])
        process.send_signal(signal_number)
    assert process.returncode == -signal_number
    assert person.request_json("GET", "/v1/reviews")["data"] == []

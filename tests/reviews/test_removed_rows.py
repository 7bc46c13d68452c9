"""The removal of a table's row erases the steps that have its attached document."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import SLOW_MODEL
from backups.restore_support import stop_nodes
from library_support import LibraryUser
from local_cluster import wait_until
from review_support import COLUMNS, DOCUMENTS
from store_support import find_record_key, has_stored_bytes

PATH = "/v1/reviews/rev_leases"
LEASE = {"name": "lease.txt", "text": "The rent is 5."}
SALARIES = {"name": "salaries.txt", "text": "The salary is 471100."}


def write_table(user, documents, question="Is there a rent?", **options):
    body = {"documents": documents, "columns": [{"question": question, "type": "boolean"}]}
    user.request_json("PUT", PATH, body, **options)


def list_step_ids(user, text, **options):
    def has_text(record):
        with user.open_url("GET", f"/v1/responses/{record['id']}/input_items", **options) as reply:
            return text in json.dumps(json.load(reply))

    records = user.request_json("GET", "/v1/records", **options)["data"]
    return [record["id"] for record in records if has_text(record)]


@pytest.mark.parametrize("is_in_matter", [True, False])
def test_removal_of_a_row_erases_its_steps(cluster, is_in_matter):
    ana = LibraryUser(cluster, "Ana")
    options = {"matter_id": ana.create_matter() if is_in_matter else None}
    for question in ("Is there a term?", "Is there a rent?"):
        write_table(ana, [LEASE, SALARIES], question, **options)
        ana.request_json("POST", f"{PATH}/run", {}, **options)
    lease_ids, step_ids = (list_step_ids(ana, text, **options) for text in ("is 5.", "471100"))
    keys = [key for item in step_ids for n in cluster.nodes if (key := find_record_key(n, item))]
    assert keys and lease_ids
    write_table(ana, [LEASE], **options)
    assert list_step_ids(ana, "471100", **options) == []
    assert list_step_ids(ana, "is 5.", **options) == lease_ids
    wait_until(lambda: not any(has_stored_bytes(node, *keys) for node in cluster.nodes))
    write_table(ana, [LEASE, SALARIES], "Is there a deposit?", **options)
    ana.request_json("POST", f"{PATH}/run", {}, **options)
    assert list_step_ids(ana, "471100", **options)


def test_row_that_is_added_again_has_readable_steps(cluster):
    ana = LibraryUser(cluster, "Ana")
    for _ in range(9):  # The last run merges the files of results.
        for documents in (DOCUMENTS[1:], DOCUMENTS):
            ana.request_json("PUT", PATH, {"documents": documents, "columns": COLUMNS})
        review = ana.request_json("POST", f"{PATH}/run", {})
        assert ana.request_json("GET", PATH) == review
        assert len(review["results"]) == len(DOCUMENTS)
        for result in review["results"]:
            assert result["response_ids"]
            for response_id in result["response_ids"]:
                ana.request_json("GET", f"/v1/records/{response_id}")


def test_run_stores_no_step_of_a_row_that_is_removed_meanwhile(start_cluster):
    ana = LibraryUser(start_cluster(node_count=2, model=SLOW_MODEL), "Ana")
    write_table(ana, [SALARIES | {"text": 400 * SALARIES["text"]}, LEASE])
    with ThreadPoolExecutor() as pool:
        run = pool.submit(ana.request_json, "POST", f"{PATH}/run", {})
        wait_until(lambda: ana.node.request_json("/v1/cluster")["requests"])
        write_table(ana, [LEASE])
        run.result()
    assert list_step_ids(ana, "471100") == []
    assert len(ana.request_json("GET", PATH)["results"]) == 1


def test_row_that_a_merged_cluster_had_removed_is_run_and_erased(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    ana = LibraryUser(old, "Ana")
    write_table(ana, [LEASE, SALARIES])
    old.run_command("backup", "--output", tmp_path / "archive")
    write_table(ana, [LEASE])
    stop_nodes(old)
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    new.run_command("keys", "confirm", "--all")
    ana.node = new.nodes[0]
    write_table(ana, [LEASE, SALARIES], "Is there a term?")
    new.run_command("merge", old.directory)
    ana.request_json("POST", f"{PATH}/run", {})
    assert list_step_ids(ana, "471100")
    write_table(ana, [LEASE])
    assert list_step_ids(ana, "471100") == []

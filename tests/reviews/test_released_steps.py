"""The steps that release 0.3.0 has stored are erased with their file or their row."""

import itertools
import time
from types import SimpleNamespace

import local_cluster
import pytest
from backups import test_released_library
from clock_support import restart_with_clock_offset
from library_support import LibraryUser
from local_cluster import LocalCluster, wait_until

from reviews.test_removed_rows import LEASE, PATH, SALARIES, list_step_ids, write_table

pytestmark = test_released_library.pytestmark


@pytest.fixture(scope="module")
def office(tmp_path_factory):
    """`old_node` runs release 0.3.0, and the clock of the other node follows `offset_path`."""
    directory = tmp_path_factory.mktemp("released")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(local_cluster, "BINARY_PATH", test_released_library.RELEASED_BINARY_PATH)
        with LocalCluster(directory / "cluster", node_count=2) as cluster:
            patch.undo()
            cluster.nodes[0].command[0] = local_cluster.BINARY_PATH
            restart_with_clock_offset(cluster, directory / "offset", cluster.nodes[:1])
            yield SimpleNamespace(
                cluster=cluster, old_node=cluster.nodes[1], offset_path=directory / "offset"
            )


@pytest.fixture
def ana(office):
    user = LibraryUser(office.cluster, "Ana")
    user.validate_reply = lambda *arguments: None  # The two releases' schemas differ.
    return user


def list_record_ids(user, **options):
    return {item["id"] for item in user.request_json("GET", "/v1/records", **options)["data"]}


def run_released_review(office, user, **options):
    """Returns the results, and the IDs of the new records."""
    earlier_ids = list_record_ids(user, **options)
    review = user.request_json("POST", f"{PATH}/run", {}, node=office.old_node, **options)
    return review["results"], list_record_ids(user, **options) - earlier_ids


def wait_until_erased(user, erased_ids, kept_ids, **options):
    assert erased_ids
    assert kept_ids
    wait_until(lambda: not erased_ids & list_record_ids(user, **options))
    assert list_record_ids(user, **options) == kept_ids


@pytest.mark.parametrize("has_results", [True, False], ids=["listed", "unlisted"])
@pytest.mark.parametrize("is_stored_file", [True, False], ids=["stored file", "attached file"])
def test_deletion_of_a_document_erases_only_its_steps(office, ana, is_stored_file, has_results):
    matter_id = ana.create_matter()
    options = {"matter_id": matter_id}
    kept_file, deleted_file = (
        {"file_id": ana.upload_file(matter_id, text)["id"]} for text in (b"Term 2.", b"Code 0815.")
    )
    kept_documents = [LEASE, kept_file]
    documents = [
        *kept_documents,
        deleted_file if is_stored_file else SALARIES | {"name": "lease.txt"},
    ]
    write_table(ana, kept_documents, node=office.old_node, **options)
    _, kept_ids = run_released_review(office, ana, **options)
    write_table(ana, documents, node=office.old_node, **options)
    _, erased_ids = run_released_review(office, ana, **options)
    if not has_results:  # No result lists these steps, as after an interrupted run.
        erased_ids &= set(list_step_ids(ana, "0815" if is_stored_file else "471100", **options))
        kept_ids = list_record_ids(ana, **options) - erased_ids
        ana.request_json("DELETE", f"{PATH}?keep_records=true", **options)
        write_table(ana, documents, **options)
    if is_stored_file:
        ana.delete_file(matter_id, deleted_file["file_id"])
    else:
        write_table(ana, kept_documents, **options)
    wait_until_erased(ana, erased_ids, kept_ids, **options)


def test_removal_keeps_the_steps_of_another_document_with_the_same_name(office, ana):
    write_table(ana, [LEASE], node=office.old_node)
    _, kept_ids = run_released_review(office, ana)
    write_table(ana, [SALARIES], node=office.old_node)
    _, erased_ids = run_released_review(office, ana)
    ana.request_json("DELETE", f"{PATH}?keep_records=true")
    other = {"name": "other.txt", "text": "Another text."}
    write_table(ana, [other, SALARIES, other | {"name": LEASE["name"]}])
    write_table(ana, [other])
    wait_until_erased(ana, erased_ids, kept_ids)


def test_removal_erases_the_steps_of_a_row_whose_tag_an_edit_has_dropped(office, ana):
    write_table(ana, [LEASE])
    ana.request_json("POST", f"{PATH}/run", {})
    kept_ids = list_record_ids(ana)
    write_table(ana, [LEASE, SALARIES])
    ana.request_json("POST", f"{PATH}/run", {})
    erased_ids = list_record_ids(ana) - kept_ids
    write_table(ana, [LEASE, SALARIES], "Is there a term?", node=office.old_node)
    write_table(ana, [LEASE])
    wait_until_erased(ana, erased_ids, kept_ids)


def test_row_that_is_added_again_is_read_again(office, ana):
    write_table(ana, [LEASE], node=office.old_node)
    cells, kept_ids = run_released_review(office, ana)
    write_table(ana, [LEASE, SALARIES])
    _, erased_ids = run_released_review(office, ana)
    assert ana.request_json("GET", PATH)["status"] == "completed"
    write_table(ana, [LEASE])
    wait_until_erased(ana, erased_ids, kept_ids)
    write_table(ana, [LEASE, SALARIES])
    assert ana.request_json("GET", PATH)["results"] == cells
    results = ana.request_json("POST", f"{PATH}/run", {})["results"]
    assert {item for result in results for item in result["response_ids"]} == list_record_ids(ana)


def test_periodic_search_erases_the_sections_of_a_private_review(office, ana):
    ben = LibraryUser(office.cluster, "Ben")
    ben.validate_reply = ana.validate_reply
    matter_id = ben.create_matter()
    ben.set_member(matter_id, ana, "read")
    file_ids = [ben.upload_file(matter_id, text)["id"] for text in (b"Code 0815.", b"Term 2.")]
    body = {"documents": [{"file_id": file_id} for file_id in file_ids], "question": "Code?"}
    ana.request_json("PUT", PATH, body, node=office.old_node)
    _, step_ids = run_released_review(office, ana)
    erased_ids = set(list_step_ids(ana, "0815"))
    ben.set_member(matter_id, ana, None)  # The other file still exists, so its step stays.
    ben.delete_file(matter_id, file_ids[0], node=office.old_node)
    offsets_min = itertools.count(11, 11)

    def advance_clock_and_check():
        office.offset_path.write_text(f"+{next(offsets_min)}m")
        time.sleep(1.5)
        return not erased_ids & list_record_ids(ana)

    wait_until(advance_clock_and_check)
    wait_until_erased(ana, erased_ids, step_ids - erased_ids)

"""A file's deletion or replacement, or a loss of access, overlaps another change."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from library_support import LibraryUser, encode_form
from local_cluster import wait_until

from library.test_library_outages import count_records
from library.test_simultaneous_changes import create_editor


@pytest.mark.parametrize("is_replaced", [True, False])
def test_deletion_for_one_source_keeps_a_file_with_a_new_second_source(cluster, is_replaced):
    editor = create_editor(cluster)
    user, matter_id = editor.user, editor.matter_id
    for index in range(5):
        first, second = ({"id": name, "path": f"{index}.txt"} for name in ("first", "second"))
        file_id, new_id = (
            user.upload_file(matter_id, text, sync_source=json.dumps(first))["id"]
            for text in (b"Rent 1.", b"Rent 2.")
        )
        path = f"{editor.files_path}/{file_id}"
        query = f"?sync_source=first&replaced_by={new_id if is_replaced else ''}"
        with ThreadPoolExecutor(2) as pool:
            addition = pool.submit(user.open_url, "POST", path, {"sync_source": second})
            deletion = pool.submit(user.open_url, "DELETE", path + query, node=cluster.nodes[1])
        outcome = addition.result().status, deletion.result().status
        assert (*outcome, file_id in user.list_file_ids(matter_id)) in [
            (200, 409, True),
            (404, 200, False),
        ]


def test_new_conversion_has_the_attributes_of_a_simultaneous_update(cluster):
    editor, content = create_editor(cluster), "Арендная плата 900 рублей.".encode("cp1251")
    user, upload_path = editor.user, f"{editor.files_path}?encoding=windows-"
    for index in range(6):
        attributes = {"path": f"{index}.txt"}
        body, headers = encode_form(content, f"{index}.txt", attributes=json.dumps(attributes))
        file_id = user.request_json("POST", upload_path + "1252", body, headers=headers)["id"]
        update = {"attributes": attributes | {"state": "signed"}}
        with ThreadPoolExecutor(1) as pool:
            upload = pool.submit(
                user.request_json, "POST", upload_path + "1251", body, headers=headers
            )
            time.sleep(index * 0.015)
            path = f"{editor.files_path}/{file_id}"
            status = user.open_url("POST", path, update, node=cluster.nodes[1]).status
        file = user.request_json("GET", f"{editor.files_path}/{upload.result()['id']}")
        assert (status, file["attributes"]) in [(200, update["attributes"]), (404, attributes)]


@pytest.mark.parametrize("loss", ["membership", "key"])
def test_upload_that_loses_access_during_its_parts_adds_no_file(cluster, loss):
    editor, ben = create_editor(cluster), LibraryUser(cluster, "Ben")
    editor.user.set_member(editor.matter_id, ben, "edit")
    gateway, record_count = cluster.nodes[2], count_records([editor.user.node])
    body, headers = encode_form(b"\0\1\2" + os.urandom(24 << 20))
    with ThreadPoolExecutor(1) as pool:
        upload = pool.submit(ben.open_url, "POST", editor.files_path, body, None, headers, gateway)
        while count_records([editor.user.node]) < record_count + 2:
            assert not upload.done()
            time.sleep(0.025)
        gateway.send_signal(signal.SIGSTOP)
        try:
            if loss == "key":
                ben.node.request_json(f"/v1/admin/keys/{ben.id}", method="DELETE")
            else:
                editor.user.set_member(editor.matter_id, ben, None)
        finally:
            gateway.send_signal(signal.SIGCONT)
    assert upload.result().status in (401, 404, 503)
    wait_until(gateway.is_ready)
    assert editor.list_files() == []

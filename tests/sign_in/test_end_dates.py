"""An account's end date ends its program keys, but a wrong clock does so only while it lasts."""

import time

import pytest
from clock_support import restart_with_clock_offset
from directory_support import LocalDirectory, get_key_status, sign_in
from local_cluster import LocalCluster, wait_until

ORPHANS_PATH = "/v1/admin/orphaned_matters"


@pytest.fixture(scope="module")
def offset_path(tmp_path_factory):
    return tmp_path_factory.mktemp("clock") / "offset"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    with LocalDirectory(tmp_path_factory.mktemp("slapd")) as local_directory:
        yield local_directory


@pytest.fixture(scope="module")
def node(tmp_path_factory, offset_path, directory):
    with LocalCluster(tmp_path_factory.mktemp("end_dates") / "cluster", node_count=2) as cluster:
        restart_with_clock_offset(cluster, offset_path)
        directory.configure_cluster(cluster)
        yield cluster.nodes[0]


def create_program_key(node, account):
    token = sign_in(node, account.username)["api_key"]
    return node.request_json("/v1/me/keys", {"name": "Mail"}, api_key=token)["api_key"]


def test_extension_of_an_expired_account_restores_no_program_key(node, directory):
    account = directory.create_account()
    key = create_program_key(node, account)
    matter_id = node.request_json("/v1/vector_stores", {"name": "Acme"}, api_key=key)["id"]
    end_time = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + 2))
    directory.modify_entry(account.dn, "add", "pwdEndTime", end_time)
    wait_until(lambda: get_key_status(node, key) == 401)
    assert "seqsplit keys revoke" in node.request_json("/v1/admin/directory/status")["problem"]
    assert [item["id"] for item in node.request_json(ORPHANS_PATH)["data"]] == [matter_id]
    directory.modify_entry(account.dn, "replace", "pwdEndTime", "20990101000000Z")
    token = sign_in(node, account.username)["api_key"]
    wait_until(lambda: node.request_json("/v1/me/keys", api_key=token)["data"] == [])
    assert get_key_status(node, key) == 401
    assert node.request_json(ORPHANS_PATH)["data"] == []


def test_program_key_survives_a_clock_jump_past_the_end_date(node, directory, offset_path):
    account = directory.create_account()
    directory.modify_entry(account.dn, "add", "shadowExpire", str(int(time.time() / 86400) + 9))
    key = create_program_key(node, account)
    offset_path.write_text("+20d")
    wait_until(lambda: get_key_status(node, key) == 401)
    offset_path.write_text("+0")
    wait_until(lambda: get_key_status(node, key) == 200)


def test_session_from_a_clock_that_was_ahead_ends_with_its_correction(node, directory, offset_path):
    account = directory.create_account()

    def sign_in_ahead():
        session = sign_in(node, account.username)
        return session["expires_at"] > time.time() + 19 * 86400 and session["api_key"]

    offset_path.write_text("+20d")
    token = wait_until(sign_in_ahead)
    assert get_key_status(node, token) == 200
    offset_path.write_text("+0")
    wait_until(lambda: get_key_status(node, token) == 401, 10)

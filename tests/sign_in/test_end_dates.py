"""An account's end date ends its program keys, but a wrong clock does so only while it lasts."""

import time

import pytest
from clock_support import restart_with_clock_offset, wait_for_clock_offset
from directory_support import LocalDirectory, get_key_status, sign_in
from known_issues import poll_until
from local_cluster import LocalCluster, wait_until

ORPHANS_PATH = "/v1/admin/orphaned_matters"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    with LocalDirectory(tmp_path_factory.mktemp("slapd")) as local_directory:
        yield local_directory


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, directory):
    with LocalCluster(tmp_path_factory.mktemp("end_dates") / "cluster", node_count=2) as cluster:
        for node in cluster.nodes:
            restart_with_clock_offset(cluster, cluster.directory / f"{node.id}.offset", [node])
        directory.configure_cluster(cluster)
        yield cluster


@pytest.fixture
def node(cluster):
    return cluster.nodes[0]


def set_clock_offset(cluster, offset, nodes=None):
    for node in nodes or cluster.nodes:
        (cluster.directory / f"{node.id}.offset").write_text(offset)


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


def test_program_key_survives_a_clock_jump_past_the_end_date(cluster, node, directory):
    account = directory.create_account()
    directory.modify_entry(account.dn, "add", "shadowExpire", str(int(time.time() / 86400) + 9))
    key = create_program_key(node, account)
    set_clock_offset(cluster, "+20d")
    wait_until(lambda: get_key_status(node, key) == 401)
    set_clock_offset(cluster, "+0")
    wait_until(lambda: get_key_status(node, key) == 200)


def test_session_from_a_clock_that_was_ahead_ends_with_its_correction(cluster, node, directory):
    account = directory.create_account()

    def sign_in_ahead():
        session = sign_in(node, account.username)
        return session["expires_at"] > time.time() + 19 * 86400 and session["api_key"]

    set_clock_offset(cluster, "+20d")
    token = wait_until(sign_in_ahead)
    assert get_key_status(node, token) == 200
    set_clock_offset(cluster, "+0")
    wait_until(lambda: get_key_status(node, token) == 401, 10)


def test_clock_that_was_ahead_does_not_extend_a_session(cluster, node, directory):
    account = directory.create_account()

    def sign_in_ahead():
        session = sign_in(node, account.username)
        return session["expires_at"] > time.time() + 3600 and session["api_key"]

    directory.configure_cluster(cluster, session_lifetime_s=3)
    set_clock_offset(cluster, "+2h")
    token = wait_until(sign_in_ahead)
    set_clock_offset(cluster, "+0")
    directory.configure_cluster(cluster)
    wait_until(lambda: get_key_status(node, token) == 401, 15)


def test_one_clock_before_the_end_date_restores_no_program_key(cluster, node, directory):
    account = directory.create_account()
    directory.modify_entry(account.dn, "add", "shadowExpire", str(int(time.time() / 86400) + 9))
    key = create_program_key(node, account)
    set_clock_offset(cluster, "+20d")
    wait_until(lambda: get_key_status(node, key) == 401)
    for late_node in cluster.nodes:  # Either can run the directory sync.
        set_clock_offset(cluster, "+20d")
        wait_for_clock_offset(cluster.nodes, 20)
        set_clock_offset(cluster, "+0", [late_node])
        assert not poll_until(lambda: get_key_status(node, key) == 200, 3)
    set_clock_offset(cluster, "+0")
    wait_until(lambda: get_key_status(node, key) == 200)

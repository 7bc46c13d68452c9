"""The directory's configuration, and sign-in while the directory or a node fails."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import build_chat_body
from directory_support import (
    PEOPLE_DN,
    STAFF_DN,
    SUFFIX,
    create_certificates,
    get_key_status,
    sign_in,
)
from local_cluster import reserve_port, wait_until


@pytest.fixture(autouse=True)
def reset_directory(cluster, directory):
    yield
    directory.start_server()
    for key in cluster.nodes[0].request_json("/v1/admin/keys")["data"]:
        if "directory_username" in key:
            cluster.nodes[0].request_json(f"/v1/admin/people/{key['id']}", method="DELETE")
    directory.configure_cluster(cluster)


def wait_for_new_log_text(cluster, text):
    count = cluster.log_path.read_text().count(text)
    wait_until(lambda: cluster.log_path.read_text().count(text) > count)


def read_doctor_lines(cluster):
    output = cluster.run_command("doctor", check=False).stdout
    return [line for line in output.splitlines() if line[6:].startswith("directory")]


def test_configuration_that_does_not_work_is_refused_with_its_cause(cluster, directory, tmp_path):
    create_certificates(tmp_path)
    (tmp_path / "password").write_text("wrong")
    command = ["openssl", "x509", "-in", "ca.crt", "-outform", "der", "-out", "ca.cer"]
    subprocess.run(command, cwd=tmp_path, check=True)
    expected = cluster.nodes[0].request_json("/v1/admin/directory")
    for overrides, cause in [
        ({"server_ca_file": tmp_path / "ca.crt"}, "TLS"),
        ({"server_ca_file": tmp_path / "ca.crt", "server": directory.start_tls_url}, "TLS"),
        ({"server_ca_file": None}, "TLS"),
        ({"server": directory.uncertified_url}, "TLS"),
        ({"server_ca_file": tmp_path / "ca.cer"}, "no PEM certificate"),
        ({"server": f"ldaps://127.0.0.1:{reserve_port()}"}, "connecting failed"),
        ({"server": "127.0.0.1"}, "ldaps://HOST"),
        ({"bind_password_file": tmp_path / "password"}, "or its password"),
        ({"bind_dn": None, "bind_password_file": None}, "No such object"),
        ({"base_dn": f"ou=typo,{SUFFIX}"}, "ou=typo"),
        ({"base_dn": STAFF_DN}, "No account"),
        ({"admin_group": f"cn=typo,{SUFFIX}"}, "cn=typo"),
        ({"user_group": "staff"}, "Invalid DN"),
        ({"user_group": PEOPLE_DN}, "not a group"),
        ({"username_attribute": "uid=*)(cn"}, "only letters"),
        ({"sync_interval_s": 300}, "between 1 and 120"),
    ]:
        result = directory.configure_cluster(cluster, check=False, **overrides)
        assert result.returncode == 1 and cause in result.stderr, overrides
    assert cluster.nodes[0].request_json("/v1/admin/directory") == expected


@pytest.mark.parametrize(("version", "is_accepted"), [("1.1", False), ("1.2", True)])
def test_directory_needs_tls_1_2(cluster, directory, version, is_accepted):
    directory.start_server(f"TLSCipherSuite NORMAL:-VERS-ALL:+VERS-TLS{version}")
    for url in (directory.url, directory.start_tls_url):
        result = directory.configure_cluster(cluster, check=False, server=url)
        assert (result.returncode == 0) == is_accepted, result.stderr
        assert is_accepted or "needs version 1.2" in result.stderr


def test_start_tls_replicas_and_other_group_classes(cluster, directory):
    node, accounts = cluster.nodes[0], [directory.create_account(group_dn=None) for _ in range(2)]
    accounts.append(directory.create_account())
    assert sign_in(node, accounts[2].username)["handover_count"] == 0
    posix_dn, unique_dn = f"cn=posix,{SUFFIX}", f"cn=unique,{SUFFIX}"
    username = accounts[0].username
    directory.add_entry(posix_dn, objectClass="posixGroup", gidNumber="7", memberUid=username)
    directory.add_entry(unique_dn, objectClass="groupOfUniqueNames", uniqueMember=accounts[1].dn)
    absent_url = f"ldaps://127.0.0.1:{reserve_port()}"
    flags = [f"--server={absent_url}", "--user-group", posix_dn, unique_dn]
    errors = directory.configure_cluster(cluster, *flags, server=directory.start_tls_url).stderr
    assert absent_url in errors and directory.start_tls_url not in errors
    # The person who existed before is told that other servers now vouch for their account.
    assert [sign_in(node, account.username)["handover_count"] for account in accounts] == [0, 0, 1]
    checks = [(line.split()[0], absent_url in line) for line in read_doctor_lines(cluster)]
    assert checks == 3 * [("ok", False), ("warn", True)]


def test_sessions_outlast_an_unreachable_directory_until_they_expire(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    token = sign_in(node, account.username)["api_key"]
    directory.configure_cluster(cluster, session_lifetime_s=2)
    short_session = sign_in(node, account.username)
    directory.stop_server()
    error = sign_in(node, account.username, expected_status=503)["error"]
    assert error["code"] == "directory_unavailable" and "cannot be reached" in error["message"]
    wait_until(lambda: get_key_status(node, short_session["api_key"]) == 401)
    assert time.time() >= short_session["expires_at"]
    wait_for_new_log_text(cluster, "the directory sync failed")
    assert get_key_status(node, token) == 200
    assert [line[:4] for line in read_doctor_lines(cluster)] == 3 * ["FAIL"]


def test_silent_directory_times_out_and_blocks_no_other_request(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    token = sign_in(node, account.username)["api_key"]
    directory.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        # As many as the node has I/O threads.
        attempts = [executor.submit(sign_in, node, "a", expected_status=503) for _ in range(4)]
        node.request_json("/v1/chat/completions", build_chat_body(), api_key=token)
        assert {a.result()["error"]["code"] for a in attempts} == {"directory_unavailable"}
    assert "no reply within 5 s" in cluster.log_path.read_text()


@pytest.mark.parametrize(
    ("hidden", "cause"),
    [("attrs=member", "readable members"), (f"dn.children={PEOPLE_DN}", "No account with")],
)
def test_lost_permission_of_the_service_account_disables_nobody(cluster, directory, hidden, cause):
    token = sign_in(cluster.nodes[0], directory.create_account().username)["api_key"]
    directory.start_server(f"access to {hidden} by * none")
    wait_for_new_log_text(cluster, cause)
    assert get_key_status(cluster.nodes[0], token) == 200


def test_loss_of_most_accounts_needs_an_admins_consent(cluster, directory):
    node, accounts = cluster.nodes[0], [directory.create_account(f"tax{n}") for n in range(5)]
    tokens = [sign_in(node, account.username)["api_key"] for account in accounts]
    directory.start_server("access to filter=(|(uid=tax0)(uid=tax1)(uid=tax2)) by * none")
    directory.modify_entry(accounts[3].dn, "add", "shadowExpire", "1")
    wait_until(lambda: get_key_status(node, tokens[3]) == 401)
    assert "3 of 4 people" in read_doctor_lines(cluster)[0]
    assert "3 of 4 people" in directory.configure_cluster(cluster, check=False).stderr
    assert [get_key_status(node, token) for token in tokens] == [200, 200, 200, 401, 200]
    directory.configure_cluster(cluster, "--accept-loss")
    assert [get_key_status(node, token) for token in tokens] == [401, 401, 401, 401, 200]


def test_failed_attempts_of_one_address_are_limited(cluster):
    def try_name(index):
        body = {"username": f"typo{index}", "password": "wrong"}
        with cluster.nodes[2].open_url("/v1/sign_in", body, api_key=None) as response:
            return response.status

    assert {try_name(index) for index in range(100)} == {401}
    assert 429 in map(try_name, range(100, 300))


def test_removal_of_the_directory_suspends_its_sessions(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    token = sign_in(node, account.username)["api_key"]
    cluster.run_command("directory", "remove")
    assert get_key_status(node, token) == 401
    sign_in(node, account.username, expected_status=404)
    directory.configure_cluster(cluster)
    assert get_key_status(node, token) == 200


def test_sessions_and_the_sync_continue_after_the_crash_of_any_node(start_cluster, directory):
    cluster = start_cluster()
    assert cluster.nodes[0].request_json("/v1/sign_in", api_key=None) == {"has_directory": False}
    assert read_doctor_lines(cluster) == []
    directory.configure_cluster(cluster)
    accounts = [directory.create_account() for _ in cluster.nodes]
    tokens = [sign_in(cluster.nodes[0], account.username)["api_key"] for account in accounts]
    for index, node in enumerate(cluster.nodes):
        survivor, token = cluster.nodes[index - 1], tokens[index]
        node.stop()
        wait_until(lambda: get_key_status(survivor, token) == 200)  # noqa: B023
        directory.apply_change(accounts[index].dn, "delete")
        wait_until(lambda: get_key_status(survivor, token) == 401)  # noqa: B023
        cluster.start_node(node)


def test_restore_and_merge_keep_people_but_enable_no_unconfirmed_key(
    start_cluster, directory, tmp_path
):
    old = start_cluster(node_count=2)
    directory.configure_cluster(old)
    usernames = [directory.create_account().username for _ in range(2)]

    def create_program_key(token):
        return old.nodes[0].request_json("/v1/me/keys", {"name": "Mail"}, api_key=token)["api_key"]

    session = sign_in(old.nodes[0], usernames[0])
    early_token = create_program_key(session["api_key"])
    early_key_id = old.nodes[0].request_json("/v1/me", api_key=early_token)["id"]
    old.run_command("backup", "--output", tmp_path / "archive")
    session_path = f"/v1/me/sessions/{session['id']}"
    old.nodes[0].request_json(session_path, method="DELETE", api_key=session["api_key"])
    late_tokens = [sign_in(old.nodes[0], username)["api_key"] for username in usernames]
    late_tokens += [create_program_key(token) for token in late_tokens]
    body = build_chat_body()
    record = old.nodes[0].request_json("/v1/chat/completions", body, api_key=late_tokens[1])
    for node in old.nodes:
        node.stop()

    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    node = new.nodes[0]
    assert "none is set" in read_doctor_lines(new)[0]
    directory.configure_cluster(new)
    assert get_key_status(node, early_token) == 401
    assert "keys confirm" in sign_in(node, usernames[0], expected_status=403)["error"]["message"]
    new.run_command("keys", "confirm", "--all")
    assert [get_key_status(node, token) for token in (session["api_key"], early_token)] == [
        401,
        401,
    ]
    new.run_command("keys", "confirm", early_key_id)
    new_token = sign_in(node, usernames[1])["api_key"]
    new.run_command("merge", old.directory)
    statuses = [get_key_status(node, token) for token in (early_token, *late_tokens)]
    assert statuses == [200, 401, 401, 401, 401]
    node.request_json(f"/v1/records/{record['id']}", api_key=new_token)

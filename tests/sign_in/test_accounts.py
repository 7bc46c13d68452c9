"""Who can sign in, as which person, and what a change in the directory does to them."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import jsonschema
import pytest
from api_support import build_chat_body, create_key
from directory_support import (
    ADMINS_DN,
    PASSWORD,
    PEOPLE_DN,
    SERVICE_PASSWORD,
    STAFF_DN,
    get_key_status,
    sign_in,
)
from local_cluster import wait_until


def create_record(node, api_key):
    return node.request_json("/v1/chat/completions", build_chat_body(), api_key=api_key)["id"]


def list_ids(node, path, api_key):
    return [item["id"] for item in node.request_json(path, api_key=api_key)["data"]]


def create_own_key(node, api_key, expected_status=200, **fields):
    body = {"name": "Outlook", **fields}
    return node.request_json("/v1/me/keys", body, expected_status, api_key=api_key)


def test_groups_decide_who_signs_in_and_who_is_an_admin(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account(group_dn=None)
    assert sign_in(node, account.username, expected_status=403)["error"]["code"] == "not_in_group"
    directory.modify_entry(ADMINS_DN, "add", "member", account.dn)
    token = sign_in(node, account.username)["api_key"]
    admin_key = create_own_key(node, token, admin=True)["api_key"]
    node.request_json("/v1/admin/keys", {"name": "Kiosk"}, api_key=token)
    node.request_json("/v1/admin/people", api_key=admin_key)
    node.request_json("/v1/admin/people", None, 403, api_key=create_own_key(node, token)["api_key"])

    directory.modify_entry(STAFF_DN, "add", "member", account.dn)
    directory.modify_entry(ADMINS_DN, "delete", "member", account.dn)
    wait_until(lambda: not node.request_json("/v1/me", api_key=token)["admin"])
    node.request_json("/v1/admin/people", None, 403, api_key=admin_key)
    create_own_key(node, token, 403, admin=True)


def test_empty_password_is_refused_although_the_server_accepts_it(cluster, directory):
    account = directory.create_account()
    for password in ("", "\0", None, PASSWORD + "\0"):
        reply = sign_in(cluster.nodes[0], account.username, password, 400)
        assert reply["error"]["param"] == "password"
    sign_in(cluster.nodes[0], " ", expected_status=400)
    sign_in(cluster.nodes[0], account.username, 9000 * "x", 413)


def test_names_are_text_in_a_filter(cluster, directory):
    node = cluster.nodes[0]
    directory.create_account("grace")
    expected = sign_in(node, "grace", "wrong", 401)
    for username in ("gra*", "*", "grace)(sn=Byron", r"gr\61ce", "grace)", "nobody"):
        assert sign_in(node, username, expected_status=401) == expected
    username = "zoë (tax) * \\ 1"
    directory.create_account(username)
    assert sign_in(node, username)["directory_username"] == username
    assert sign_in(node, " GRACE ")["person_id"] == sign_in(node, "grace")["person_id"]
    directory.create_account("grace")
    assert sign_in(node, "grace", expected_status=401) == expected


def test_failed_attempts_are_limited_for_every_spelling_of_an_account(cluster, directory):
    node = cluster.nodes[1]
    directory.create_account("mary ann")
    for index in range(5):
        sign_in(node, f"Mary {index * ' '}Ann", "wrong", 401)
        sign_in(node, "unknown", "wrong", 401)
    for username in ("mary ann", "unknown"):
        assert sign_in(node, username, expected_status=429)["error"]["code"] == "too_many_attempts"
    sign_in(node, directory.create_account().username)


def test_renamed_account_keeps_its_records_and_a_reused_name_gets_none(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    token = sign_in(node, account.username)["api_key"]
    record_id = create_record(node, token)
    new_dn = f"cn=Lovelace,{PEOPLE_DN}"
    directory.modify_entry(STAFF_DN, "add", "member", new_dn)
    directory.apply_change(account.dn, "modrdn", "newrdn: cn=Lovelace\ndeleteoldrdn: 1\n")
    directory.modify_entry(new_dn, "replace", "uid", "lovelace")
    directory.modify_entry(new_dn, "replace", "displayName", "Ada Lovelace")
    directory.create_account(account.username)
    assert list_ids(node, "/v1/records", sign_in(node, account.username)["api_key"]) == []
    wait_until(lambda: node.request_json("/v1/me", api_key=token)["name"] == "Ada Lovelace")
    assert list_ids(node, "/v1/records", sign_in(node, "lovelace")["api_key"]) == [record_id]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("pwdAccountLockedTime", "000001010000Z"),
        ("pwdEndTime", "20200101000000Z"),
        ("shadowExpire", "1"),
    ],
)
def test_disabled_account_loses_sessions_and_keys_but_no_record(cluster, directory, name, value):
    node, account = cluster.nodes[0], directory.create_account()
    token = sign_in(node, account.username)["api_key"]
    api_key = create_own_key(node, token)["api_key"]
    record_id = create_record(node, api_key)
    directory.modify_entry(account.dn, "add", name, value)
    sign_in(node, account.username, expected_status=401)
    wait_until(lambda: {get_key_status(other, token) for other in cluster.nodes} == {401})
    directory.modify_entry(account.dn, "delete", name, value)
    assert list_ids(node, "/v1/records", sign_in(node, account.username)["api_key"]) == [record_id]
    assert get_key_status(node, token) == get_key_status(node, api_key) == 401


def test_deletion_and_removal_from_the_group_end_sessions_but_a_lockout_does_not(
    cluster, directory
):
    node, accounts = cluster.nodes[0], [directory.create_account() for _ in range(3)]
    tokens = [sign_in(node, account.username)["api_key"] for account in accounts]
    directory.modify_entry(accounts[0].dn, "add", "pwdAccountLockedTime", "20260101000000Z")
    directory.apply_change(accounts[1].dn, "delete")
    directory.modify_entry(STAFF_DN, "delete", "member", accounts[2].dn)
    wait_until(lambda: [get_key_status(node, token) for token in tokens] == [200, 401, 401])


def test_linked_person_keeps_their_records_and_is_told(cluster, directory):
    node, key, account = cluster.nodes[0], create_key(cluster, "Ada"), directory.create_account()
    record_id = create_record(node, key["api_key"])
    new_person_id = sign_in(node, account.username)["person_id"]
    for username, expected in ((account.username, new_person_id), ("nobody", "one account")):
        result = cluster.run_command("people", "link", key["id"], username, check=False)
        assert expected in result.stderr
    assert get_key_status(node, key["api_key"]) == 200
    cluster.run_command("people", "purge", new_person_id)
    for _ in range(2):
        cluster.run_command("people", "link", key["id"], account.username)
    session = sign_in(node, account.username)
    assert (session["person_id"], session["handover_count"]) == (key["id"], 1)
    assert list_ids(node, "/v1/records", session["api_key"]) == [record_id]
    assert get_key_status(node, key["api_key"]) == 401
    assert account.username in cluster.run_command("people", "list").stdout


def test_rotated_key_shares_no_record_with_the_account(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    session = sign_in(node, account.username)
    create_record(node, session["api_key"])
    api_key = cluster.run_command("keys", "rotate", session["person_id"]).stdout.strip()
    assert get_key_status(node, session["api_key"]) == 401
    create_record(node, sign_in(node, account.username)["api_key"])
    assert list_ids(node, "/v1/records", api_key) == []


def test_one_admin_key_stays_independent_of_the_directory(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account(group_dn=ADMINS_DN)
    sign_in(node, directory.create_account(group_dn=ADMINS_DN).username)
    key_id = node.request_json("/v1/me")["id"]
    for arguments in (["keys", "revoke", key_id], ["people", "link", key_id, account.username]):
        assert "only admin key" in cluster.run_command(*arguments, check=False).stderr


def test_person_or_admin_revokes_sessions_and_keys(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    first, second = sign_in(node, account.username), sign_in(cluster.nodes[1], account.username)
    token, key = second["api_key"], create_own_key(node, first["api_key"])
    foreign_token = sign_in(node, directory.create_account().username)["api_key"]
    for api_key in (key["api_key"], cluster.api_key):
        create_own_key(node, api_key, 403)
    assert get_key_status(node, token[:-16] + foreign_token[-16:]) == 401
    assert list_ids(node, "/v1/me/sessions", token) == [first["id"], second["id"]]
    for kind, credential in (("sessions", first), ("keys", key)):
        path = f"/v1/me/{kind}/{credential['id']}"
        node.request_json(path, None, 404, method="DELETE", api_key=foreign_token)
        assert get_key_status(cluster.nodes[2], credential["api_key"]) == 200
        node.request_json(path, method="DELETE", api_key=token)
        assert get_key_status(cluster.nodes[2], credential["api_key"]) == 401
    node.request_json(f"/v1/admin/keys/{second['person_id']}", method="DELETE")
    assert sign_in(node, account.username)["person_id"] == second["person_id"]
    assert get_key_status(node, token) == 401


def test_revocation_of_a_session_ends_its_stream(cluster, directory):
    node = cluster.nodes[0]
    session = sign_in(node, directory.create_account().username)
    token, body = session["api_key"], build_chat_body(token_count=30000, stream=True)
    with node.open_url("/v1/chat/completions", body, api_key=token) as response:
        assert response.status == 200
        node.request_json(f"/v1/me/sessions/{session['id']}", method="DELETE", api_key=token)
        assert b"invalid_api_key" in response.read()


def test_concurrent_sign_ins_get_one_person_for_each_account_and_valid_sessions(cluster, directory):
    usernames = 12 * [directory.create_account().username for _ in range(10)]
    with ThreadPoolExecutor(len(usernames)) as executor:
        sessions = list(executor.map(sign_in, 40 * cluster.nodes, usernames))
    assert [session["directory_username"] for session in sessions] == usernames
    assert len({session["person_id"] for session in sessions}) == 10
    assert {get_key_status(cluster.nodes[0], session["api_key"]) for session in sessions} == {200}


def test_openapi_file_describes_the_sign_in_replies(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    document = node.request_json("/openapi.json")

    def call_route(method, path, body=None, path_id="", api_key=cluster.api_key):
        reply = node.request_json(path.format(id=path_id), body, method=method, api_key=api_key)
        content = document["paths"][path][method.lower()]["responses"]["200"]["content"]
        schema = content["application/json"]["schema"]
        jsonschema.validate(reply, {**schema, "components": document["components"]})
        return reply

    body = {**call_route("GET", "/v1/admin/directory"), "bind_password": SERVICE_PASSWORD}
    call_route("DELETE", "/v1/admin/directory")
    call_route("PUT", "/v1/admin/directory", body)
    call_route("GET", "/v1/admin/directory/status")
    body = {"username": account.username}
    call_route("POST", "/v1/admin/people/{id}/link", body, create_key(cluster, "Ada")["id"])
    token = call_route("POST", "/v1/sign_in", {**body, "password": PASSWORD})["api_key"]
    call_route("POST", "/v1/me/keys", {"name": "Outlook"}, api_key=token)
    for path in ("/v1/me/keys", "/v1/me/sessions"):
        (item,) = call_route("GET", path, api_key=token)["data"]
        call_route("DELETE", path + "/{id}", path_id=item["id"], api_key=token)


def test_audit_log_has_sign_ins_and_changes_of_accounts(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    sign_in(node, account.username, "wrong horse", 401)
    session = sign_in(node, account.username)
    create_own_key(node, session["api_key"])
    directory.modify_entry(ADMINS_DN, "add", "member", account.dn)
    wait_until(lambda: node.request_json("/v1/me", api_key=session["api_key"])["admin"])
    directory.apply_change(account.dn, "delete")
    wait_until(lambda: get_key_status(node, session["api_key"]) == 401)
    directory.configure_cluster(cluster)
    entries = node.request_json("/v1/admin/audit-log")["data"]
    assert "horse" not in str(entries) and SERVICE_PASSWORD not in str(entries)
    assert "settings.set_directory" in [entry["action"] for entry in entries]
    own = {(e["action"], e["status"]) for e in entries if e["person_name"] == session["name"]}
    assert own >= {("session.create", 401), ("session.create", 200), ("key.create", 200)}
    targeted = {entry["action"] for entry in entries if entry["target_id"] == session["person_id"]}
    assert targeted >= {"person.update", "person.disable"}


def test_no_password_is_stored_or_logged(cluster, directory, tmp_path):
    node, account = cluster.nodes[0], directory.create_account()
    token = sign_in(node, account.username)["api_key"]
    sign_in(node, account.username, PASSWORD + "2", 401)
    sign_in(node, PASSWORD, account.username, 401)  # Typed into the wrong field.
    directory.configure_cluster(cluster)
    archive_path = tmp_path / "archive"
    cluster.run_command("backup", "--output", archive_path)
    for path in (*cluster.directory.rglob("*"), cluster.log_path, archive_path):
        with contextlib.suppress(IsADirectoryError, FileNotFoundError):  # The nodes still run.
            content = path.read_bytes()
            assert b"correct horse" not in content and token[:40].encode() not in content, path
    assert SERVICE_PASSWORD not in cluster.log_path.read_text()
    assert SERVICE_PASSWORD not in cluster.run_command("directory", "show").stdout
    assert account.username.encode() in archive_path.read_bytes()
    assert SERVICE_PASSWORD.encode() not in archive_path.read_bytes()

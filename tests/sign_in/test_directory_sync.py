"""What the sync does with the keys of accounts whose directory is partly unreadable or faulty."""

import shutil
import subprocess
import time
from datetime import datetime, timedelta, timezone

import directory_support
import pytest
from directory_support import (
    ADMINS_DN,
    PEOPLE_DN,
    SERVICE_DN,
    SERVICE_PASSWORD,
    STAFF_DN,
    SUFFIX,
    LocalDirectory,
    get_key_status,
    sign_in,
)
from local_cluster import wait_until

# RFC 2307bis's class, which can be empty.
GROUP_CLASS = "objectclass ( 1.3.6.1.1.1.2.18 NAME 'groupOfMembers' SUP top MUST cn MAY member )\n"


@pytest.fixture(scope="module", autouse=True)
def define_group_class(directory):
    configuration = directory_support.SLAPD_CONFIGURATION
    with pytest.MonkeyPatch.context() as patch:
        extended = configuration.replace("modulepath", GROUP_CLASS + "modulepath")
        patch.setattr(directory_support, "SLAPD_CONFIGURATION", extended)
        directory.start_server()
        yield


@pytest.fixture(autouse=True)
def reset_directory(cluster, directory):
    yield
    directory.start_server()
    for key in cluster.nodes[0].request_json("/v1/admin/keys")["data"]:
        if "directory_username" in key:
            cluster.nodes[0].request_json(f"/v1/admin/people/{key['id']}", method="DELETE")
    directory.configure_cluster(cluster)


@pytest.fixture
def node(cluster):
    return cluster.nodes[0]


def create_program_key(node, account, **fields):
    token = sign_in(node, account.username)["api_key"]
    return node.request_json("/v1/me/keys", {"name": "Mail", **fields}, api_key=token)["api_key"]


def read_problem(node):
    return node.request_json("/v1/admin/directory/status")["problem"]


def wait_for_status(node, api_key, expected_status):
    wait_until(lambda: get_key_status(node, api_key) == expected_status, timeout_s=15)


def wait_for_sync(node, directory):
    """Returns once a sync has seen the directory's earlier changes."""
    account = directory.create_account()
    token = sign_in(node, account.username)["api_key"]
    directory.modify_entry(account.dn, "add", "shadowExpire", "1")
    wait_for_status(node, token, 401)


def add_posix_group(directory, name, *usernames):
    group_dn = f"cn={name},{SUFFIX}"
    directory.add_entry(group_dn, objectClass="posixGroup", gidNumber="7", memberUid=usernames)
    return group_dn


def test_last_member_of_a_group_loses_access(cluster, node, directory):
    account = directory.create_account(group_dn=None)
    group_dn = f"cn=it,{SUFFIX}"
    directory.add_entry(group_dn, objectClass="groupOfMembers", member=account.dn)
    directory.configure_cluster(cluster, admin_group=group_dn)
    token = sign_in(node, account.username)["api_key"]
    directory.modify_entry(group_dn, "delete", "member", account.dn)
    wait_for_status(node, token, 401)
    assert read_problem(node) is None


@pytest.mark.parametrize("hidden", ["attrs=memberUid", ""])
def test_unreadable_group_keeps_its_members_and_stops_no_revocation(
    cluster, node, directory, hidden
):
    partner = directory.create_account(group_dn=None)
    group_dn = add_posix_group(directory, f"partners{len(hidden)}", partner.username)
    directory.configure_cluster(cluster, f"--user-group={group_dn}")
    key = create_program_key(node, partner)
    directory.start_server(f'access to dn.exact="{group_dn}" {hidden} by * none')
    wait_for_sync(node, directory)
    assert get_key_status(node, key) == 200
    assert group_dn in read_problem(node)


def test_unreadable_admin_group_does_not_keep_a_removed_user(node, directory):
    admin, leaver = directory.create_account(group_dn=ADMINS_DN), directory.create_account()
    admin_token, key = sign_in(node, admin.username)["api_key"], create_program_key(node, leaver)
    directory.start_server(f'access to dn.exact="{ADMINS_DN}" attrs=member by * none')
    directory.modify_entry(STAFF_DN, "delete", "member", leaver.dn)
    wait_for_status(node, key, 401)
    assert node.request_json("/v1/me", api_key=admin_token)["admin"]


def test_sign_in_keeps_the_rights_that_an_unreadable_admin_group_gave(node, directory):
    admin, colleague = directory.create_account(), directory.create_account()
    directory.modify_entry(ADMINS_DN, "add", "member", admin.dn)
    sign_in(node, admin.username)
    directory.start_server(f'access to dn.exact="{ADMINS_DN}" attrs=member by * none')
    assert [sign_in(node, a.username)["admin"] for a in (admin, colleague)] == [True, False]


def test_program_key_of_a_hidden_account_is_only_suspended(cluster, node, directory):
    account = directory.create_account()
    key = create_program_key(node, account)
    session = sign_in(node, account.username)
    directory.start_server(f"access to filter=(uid={account.username}) by * none")
    wait_for_status(node, key, 401)
    assert f"keys revoke {session['person_id']}" in read_problem(node)
    directory.start_server()
    wait_for_status(node, key, 200)
    assert (get_key_status(node, session["api_key"]), read_problem(node)) == (401, None)

    directory.apply_change(account.dn, "delete")
    wait_for_status(node, key, 401)
    cluster.run_command("keys", "revoke", session["person_id"])
    assert read_problem(node) is None


def test_program_key_of_a_removed_member_is_revoked_for_good(node, directory):
    account = directory.create_account()
    key = create_program_key(node, account)
    directory.modify_entry(STAFF_DN, "delete", "member", account.dn)
    wait_for_status(node, key, 401)
    directory.modify_entry(STAFF_DN, "add", "member", account.dn)
    wait_for_sync(node, directory)
    assert get_key_status(node, key) == 401


def test_expiry_counts_offsets_and_day_zero(node, directory):
    def format_time(hour_count, offset_hour_count):
        now = datetime.now(timezone(timedelta(hours=offset_hour_count)))
        return (now + timedelta(hours=hour_count)).strftime("%Y%m%d%H%M%S%z")

    tokens = []
    for attribute in [
        ("pwdEndTime", format_time(-1, 9)),
        ("pwdEndTime", format_time(4, -5)),
        ("shadowExpire", "0"),
        ("shadowExpire", "-1"),
    ]:
        account = directory.create_account()
        tokens.append(sign_in(node, account.username)["api_key"])
        directory.modify_entry(account.dn, "add", *attribute)
    wait_for_sync(node, directory)
    assert [get_key_status(node, token) for token in tokens] == [401, 200, 401, 200]


def test_every_uid_matches_a_posix_group(cluster, node, directory):
    account = directory.create_account(group_dn=None)
    directory.modify_entry(account.dn, "add", "uid", "alias")
    directory.configure_cluster(cluster, user_group=add_posix_group(directory, "aliases", "alias"))
    sign_in(node, account.username)


@pytest.mark.parametrize("hidden", [f"dn.subtree={PEOPLE_DN}", "attrs=member"])
def test_sign_in_and_sync_fail_over_from_a_faulty_replica(
    cluster, node, directory, tmp_path, hidden
):
    leaver, colleague = directory.create_account(), directory.create_account()
    replica = LocalDirectory(tmp_path)
    directory.stop_server()
    shutil.copytree(directory.directory, tmp_path, dirs_exist_ok=True)
    directory.start_server()
    # A single server makes every node start with the first one again.
    directory.configure_cluster(cluster)
    key = create_program_key(node, leaver)
    replica.start_server()
    try:
        directory.configure_cluster(cluster, f"--server={directory.url}", server=replica.url)
        directory.start_server(f"access to {hidden} by * none")
        replica.modify_entry(leaver.dn, "add", "shadowExpire", "1")
        for member in cluster.nodes:
            sign_in(member, colleague.username)
        wait_for_status(node, key, 401)
    finally:
        replica.stop_server()


def test_rejected_service_password_is_not_repeated(cluster, node, directory, tmp_path):
    def count_failed_binds():
        command = ["ldapsearch", "-x", "-H", directory.start_tls_url, f"-Dcn=root,{SUFFIX}"]
        command += ["-wroot", "-b", SERVICE_DN, "pwdFailureTime"]
        return subprocess.check_output(command, text=True).count("\npwdFailureTime:")

    account = directory.create_account()
    directory.modify_entry(f"cn=policy,{SUFFIX}", "replace", "pwdMaxFailure", "8")
    directory.modify_entry(SERVICE_DN, "replace", "userPassword", "changed")
    try:
        wait_until(count_failed_binds)
        for member in 3 * cluster.nodes:
            sign_in(member, account.username, expected_status=503)
            assert "or its password" in read_problem(member)
        time.sleep(2)
        (tmp_path / "password").write_text("changed")
        directory.configure_cluster(cluster, bind_password_file=tmp_path / "password")
        sign_in(node, account.username)
    finally:
        directory.modify_entry(SERVICE_DN, "replace", "userPassword", SERVICE_PASSWORD)


@pytest.mark.parametrize("body", [{}, {"hand_over_records": True}])
def test_program_key_cannot_create_another_key_of_its_person(node, directory, body):
    key = create_program_key(node, directory.create_account(group_dn=ADMINS_DN), admin=True)
    person_id = node.request_json("/v1/me", api_key=key)["person_id"]
    node.request_json(f"/v1/admin/keys/{person_id}/rotate", body, 403, api_key=key)
    link = {"username": directory.create_account().username}
    node.request_json(f"/v1/admin/people/{person_id}/link", link, 403, api_key=key)

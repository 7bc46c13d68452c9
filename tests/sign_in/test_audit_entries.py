"""The audit log's entries for directory accounts, their sessions and their keys."""

from audit_support import list_entries, select_fields
from directory_support import ADMINS_DN, STAFF_DN, sign_in
from local_cluster import wait_until


def test_key_in_place_of_an_id_or_name_is_redacted(cluster, directory):
    node = cluster.nodes[0]
    token = sign_in(node, directory.create_account().username)["api_key"]
    node.request_json(f"/v1/me/sessions/{token}", None, 404, method="DELETE", api_key=token)
    node.request_json("/v1/me/keys", {"name": f"task-2027 {token}"}, api_key=token)
    cluster.run_command("keys", "revoke", token, check=False)
    node.open_url("/v1/admin/confirmed_keys", {"ids": [cluster.api_key]}).close()
    log_text = str(list_entries(node))
    assert token.split("-")[1] not in log_text and cluster.api_key not in log_text
    assert "task-2027 sk-[redacted]" in log_text


def test_configuration_entry_has_its_servers_and_groups(cluster, directory):
    details = list_entries(cluster.nodes[0], action="settings.set_directory")[0]["details"]
    assert select_fields([details], "urls", "user_groups", "admin_groups") == [
        ([directory.url], [STAFF_DN], [ADMINS_DN])
    ]


def test_sign_in_entry_has_the_granted_role(cluster, directory):
    node, account = cluster.nodes[0], directory.create_account()
    person_id = sign_in(node, account.username)["person_id"]
    directory.modify_entry(ADMINS_DN, "add", "member", account.dn)
    sign_in(node, account.username)
    entries = list_entries(node, action="session.create", person=person_id)
    assert [entry["details"] for entry in entries] == [
        {"admin": is_admin, "directory_username": account.username} for is_admin in (False, True)
    ]


def test_each_disabled_account_has_a_succeeded_entry(cluster, directory):
    # The two copies of an entry are stored in a random order, so one account shows only one order.
    node = cluster.nodes[0]
    for _ in range(6):
        account = directory.create_account()
        person_id = sign_in(node, account.username)["person_id"]
        directory.modify_entry(account.dn, "add", "shadowExpire", "1")
        filters = {"action": "person.disable", "target": person_id, "outcome": "succeeded"}
        wait_until(lambda filters=filters: list_entries(node, **filters))

"""A backup or a copy can lack the revocation of a session, a program key or an enrolment."""

import shutil
from pathlib import Path

import pytest
from directory_support import ADMINS_DN, LocalDirectory, get_key_status, sign_in
from library_support import LibraryUser
from local_cluster import wait_until


@pytest.fixture
def directory(tmp_path):
    with LocalDirectory(tmp_path) as local_directory:
        yield local_directory


@pytest.fixture
def cluster(start_cluster, directory):
    cluster = start_cluster(node_count=2)
    directory.configure_cluster(cluster)
    return cluster


def create_credentials(node, directory):
    """Returns a session and two program keys."""
    session = sign_in(node, directory.create_account().username)
    names = ("Leaked script", "Mail filter")
    token = session["api_key"]
    return session, *(node.request_json("/v1/me/keys", {"name": n}, api_key=token) for n in names)


def check_only_the_confirmed_key_works(cluster, session, revoked_key, kept_key):
    def list_statuses():
        credentials = (session, revoked_key, kept_key)
        return [get_key_status(cluster.nodes[0], item["api_key"]) for item in credentials]

    output = cluster.run_command("keys", "confirm", "--all").stdout
    assert list_statuses() == [401, 401, 401]
    for text in (output, cluster.run_command("keys", "list").stdout):
        assert f"keys confirm {kept_key['id']}" in text and kept_key["name"] in text
    cluster.run_command("keys", "confirm", kept_key["id"])
    assert list_statuses() == [401, 401, 200]


def test_restore_enables_only_the_program_key_that_is_confirmed(
    cluster, start_cluster, directory, tmp_path
):
    credentials = create_credentials(cluster.nodes[0], directory)
    cluster.run_command("backup", "--output", tmp_path / "archive")
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    directory.configure_cluster(new)
    check_only_the_confirmed_key_works(new, *credentials)


def test_copied_directories_enable_no_credential_or_enrolment(cluster, directory):
    node = cluster.nodes[0]
    credentials = create_credentials(node, directory)
    node.request_json("/v1/admin/workers/enrolments", {"name": "Laptops"})
    for member in cluster.nodes:
        member.stop()
    for member in cluster.nodes:
        shutil.move(member.data_dir, f"{member.data_dir}.old")
        shutil.copytree(f"{member.data_dir}.old", member.data_dir)
    for member in cluster.nodes:
        cluster.start_node(member, wait_until_ready=False)
    wait_until(lambda: all(get_key_status(n, cluster.api_key) == 200 for n in cluster.nodes))
    check_only_the_confirmed_key_works(cluster, *credentials)
    assert node.request_json("/v1/admin/workers")["enrolments"][0]["expires_at"] == 0


def test_purge_erases_the_names_of_program_keys(cluster, directory):
    def has_name(node):
        paths = Path(node.data_dir).glob("records.db*")
        return any(b"Mail filter" in path.read_bytes() for path in paths)

    session, *_ = create_credentials(cluster.nodes[0], directory)
    wait_until(lambda: all(map(has_name, cluster.nodes)))
    cluster.run_command("people", "purge", session["person_id"])
    wait_until(lambda: not any(map(has_name, cluster.nodes)))


def restore_revoked_key(start_cluster, directory, tmp_path):
    """Returns the old cluster, the restored one, and a key that was revoked after the backup."""
    old = start_cluster(node_count=2)
    directory.configure_cluster(old)
    node = old.nodes[0]
    token = sign_in(node, directory.create_account().username)["api_key"]
    key = node.request_json("/v1/me/keys", {"name": "Leaked script"}, api_key=token)
    old.run_command("backup", "--output", tmp_path / "archive")
    node.request_json(f"/v1/me/keys/{key['id']}", method="DELETE", api_key=token)
    for member in old.nodes:
        member.stop()
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    directory.configure_cluster(new)
    return old, new, key


@pytest.mark.parametrize("confirms_before_merge", [True, False])
def test_merge_after_a_confirmation_revokes_the_key(
    start_cluster, directory, tmp_path, confirms_before_merge
):
    old, new, key = restore_revoked_key(start_cluster, directory, tmp_path)
    new.run_command("keys", "confirm", "--all")
    if confirms_before_merge:
        new.run_command("keys", "confirm", key["id"], check=False)
    assert "the revocations" in new.run_command("merge", old.directory).stdout
    if not confirms_before_merge:
        new.run_command("keys", "confirm", key["id"], check=False)
    status = get_key_status(new.nodes[0], key["api_key"])
    assert status == 401, status


def test_merge_before_any_confirmation_revokes_the_key(start_cluster, directory, tmp_path):
    old, new, key = restore_revoked_key(start_cluster, directory, tmp_path)
    new.run_command("merge", old.directory)
    new.run_command("keys", "confirm", "--all")
    new.run_command("keys", "confirm", key["id"], check=False)
    assert get_key_status(new.nodes[0], key["api_key"]) == 401


@pytest.mark.parametrize("steps_before_merge", [[], ["confirm"], ["confirm", "revoke"]], ids=str)
def test_merge_adds_the_changes_after_the_backup(
    cluster, start_cluster, directory, tmp_path, steps_before_merge
):
    node = cluster.nodes[0]
    session, revoked_key, _ = create_credentials(node, directory)
    token = session["api_key"]
    people = [node.request_json("/v1/admin/keys", {"name": name}) for name in ("Ana", "Ben")]

    def set_deadline(target, person, deadline_ms):
        target.run_command(
            "keys", "update", person["id"], "--whole-document-deadline-ms", deadline_ms
        )

    cluster.run_command("backup", "--output", tmp_path / "archive")
    node.request_json(f"/v1/me/keys/{revoked_key['id']}", method="DELETE", api_key=token)
    # The first takes the revoked key's slot.
    new_keys = [node.request_json("/v1/me/keys", {"name": name}, api_key=token) for name in "AB"]
    for person in people:
        set_deadline(cluster, person, 20000)
    for member in cluster.nodes:
        member.stop()
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    directory.configure_cluster(new)
    set_deadline(new, people[1], 30000)
    if "confirm" in steps_before_merge:
        new.run_command("keys", "confirm", "--all")
    if "revoke" in steps_before_merge:
        token = sign_in(new.nodes[0], session["directory_username"])["api_key"]
        new.nodes[0].request_json(
            f"/v1/me/keys/{revoked_key['id']}", method="DELETE", api_key=token
        )
    new.run_command("backup", "--output", tmp_path / "own")
    new.run_command("merge", cluster.directory)
    new.run_command("keys", "confirm", "--all", check=not steps_before_merge)

    def list_statuses():
        return [get_key_status(new.nodes[0], key["api_key"]) for key in (revoked_key, *new_keys)]

    assert list_statuses() == [401, 401, 401]
    assert new.run_command("keys", "confirm", revoked_key["id"], check=False).returncode != 0
    new.run_command("keys", "confirm", *(key["id"] for key in new_keys))
    for source in (cluster.directory, tmp_path / "own"):
        new.run_command("merge", source)
    assert list_statuses() == [401, 200, 200]
    keys = [new.nodes[0].request_json("/v1/me", api_key=person["api_key"]) for person in people]
    assert [key.get("whole_document_deadline_ms") for key in keys] == [20000, 30000]


def test_merge_keeps_the_later_program_keys_of_both_clusters(
    cluster, start_cluster, directory, tmp_path
):
    username = directory.create_account().username

    def create_keys(node, count, expected_status=200):
        token = sign_in(node, username)["api_key"]
        body = {"name": "Script"}
        return [
            node.request_json("/v1/me/keys", body, expected_status, api_key=token)
            for _ in range(count)
        ]

    def revoke_key(key):
        node.request_json(f"/v1/me/keys/{key['id']}", method="DELETE", api_key=token)

    (restored_key,) = create_keys(cluster.nodes[0], 1)
    cluster.run_command("backup", "--output", tmp_path / "archive")
    old_keys = create_keys(cluster.nodes[0], 2)
    for member in cluster.nodes:
        member.stop()
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    node = new.nodes[0]
    directory.configure_cluster(new)
    new.run_command("keys", "confirm", "--all")
    token = sign_in(node, username)["api_key"]
    revoke_key(restored_key)
    new_keys = create_keys(node, 16)
    create_keys(node, 1, 409)
    new.run_command("merge", cluster.directory)
    new.run_command("keys", "confirm", *(key["id"] for key in old_keys))
    revoke_key(old_keys.pop())
    new.run_command("merge", cluster.directory)
    listed_keys = node.request_json("/v1/me/keys", api_key=token)["data"]
    assert {key["id"] for key in listed_keys} == {key["id"] for key in old_keys + new_keys}
    assert {get_key_status(node, key["api_key"]) for key in old_keys + new_keys} == {200}


def test_second_merge_fills_the_slot_that_the_first_has_emptied(
    cluster, start_cluster, directory, tmp_path
):
    node = cluster.nodes[0]
    session, revoked_key, _ = create_credentials(node, directory)
    token = session["api_key"]
    cluster.run_command("backup", "--output", tmp_path / "first")
    node.request_json(f"/v1/me/keys/{revoked_key['id']}", method="DELETE", api_key=token)
    cluster.run_command("backup", "--output", tmp_path / "second")
    next_key = node.request_json("/v1/me/keys", {"name": "Next"}, api_key=token)
    new = restore_and_confirm(start_cluster, directory, cluster, tmp_path / "first")
    for sources in (["second", "first"], [cluster.directory, "second", "first"]):
        for source in sources:
            new.run_command("merge", tmp_path / source)
        listed_keys = new.run_command("keys", "list").stdout
        assert revoked_key["id"] not in listed_keys
    assert next_key["id"] in listed_keys


def list_matter_names(node, api_key):
    matters = node.request_json("/v1/vector_stores", api_key=api_key)["data"]
    return {matter["name"] for matter in matters}


def restore_and_confirm(start_cluster, directory, old_cluster, archive_path):
    for member in old_cluster.nodes:
        member.stop()
    new = start_cluster("--restore", archive_path, name="new", node_count=2)
    directory.configure_cluster(new)
    new.run_command("keys", "confirm", "--all")
    return new


def test_restore_keeps_the_account_of_the_first_admin(cluster, start_cluster, directory, tmp_path):
    node, username = cluster.nodes[0], directory.create_account(group_dn=ADMINS_DN).username
    second_key = node.request_json("/v1/admin/keys", {"name": "Ben", "admin": True})["api_key"]
    node.request_json("/v1/vector_stores", {"name": "Acme"})
    cluster.run_command("people", "link", node.request_json("/v1/me")["id"], username)
    cluster.run_command("backup", "--output", tmp_path / "archive", "--api-key", second_key)
    node = restore_and_confirm(start_cluster, directory, cluster, tmp_path / "archive").nodes[0]
    assert list_matter_names(node, sign_in(node, username)["api_key"]) == {"Acme"}


@pytest.mark.parametrize("linking_cluster", ["old", "new"])
def test_account_with_a_person_in_each_cluster_opens_the_matters_of_both(
    cluster, start_cluster, directory, tmp_path, linking_cluster
):
    username = directory.create_account().username
    ana = cluster.nodes[0].request_json("/v1/admin/keys", {"name": "Ana"})
    cluster.nodes[0].request_json("/v1/vector_stores", {"name": "Acme"}, api_key=ana["api_key"])
    cluster.run_command("backup", "--output", tmp_path / "archive")

    def use_account(target, name):
        if name == linking_cluster:
            target.run_command("people", "link", ana["id"], username)
        session = sign_in(target.nodes[0], username)
        target.nodes[0].request_json(
            "/v1/vector_stores", {"name": name}, api_key=session["api_key"]
        )
        return session

    old_person_id = use_account(cluster, "old")["person_id"]
    new = restore_and_confirm(start_cluster, directory, cluster, tmp_path / "archive")
    node, session = new.nodes[0], use_account(new, "new")
    result = new.run_command("merge", cluster.directory)
    assert f"keys rotate {old_person_id} --hand-over-records" in result.stdout + result.stderr
    new.run_command("merge", cluster.directory)
    new.run_command("keys", "confirm", "--all", check=False)
    assert sign_in(node, username)["person_id"] == session["person_id"]
    assert list_matter_names(node, session["api_key"]) == {"Acme", "old", "new"}
    assert get_key_status(node, ana["api_key"]) == 401
    new.run_command("keys", "rotate", old_person_id, "--hand-over-records")


@pytest.mark.parametrize("change", ["removal", "purge", "unlinking"])
def test_later_merge_removes_a_copied_membership(
    cluster, start_cluster, directory, tmp_path, change
):
    username = directory.create_account().username
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
    matter_id = ben.create_matter()
    ben.set_member(matter_id, ana, "read")
    cluster.run_command("backup", "--output", tmp_path / "first")
    cluster.run_command("people", "link", ana.id, username)
    cluster.run_command("backup", "--output", tmp_path / "second")
    if change == "removal":
        ben.set_member(matter_id, ana, None)
    elif change == "purge":
        cluster.run_command("people", "purge", ana.id)
    else:
        cluster.run_command("keys", "rotate", ana.id, "--hand-over-records")
    new = restore_and_confirm(start_cluster, directory, cluster, tmp_path / "first")
    node = new.nodes[0]
    session = sign_in(node, username)
    new.run_command("keys", "revoke", session["person_id"])  # The person keeps the account.
    new.run_command("merge", tmp_path / "second")
    new.run_command("backup", "--output", tmp_path / "own")
    for source, expected_names in ((tmp_path / "own", {"Acme"}), (cluster.directory, set())):
        new.run_command("merge", source)
        later_session = sign_in(node, username)
        assert later_session["person_id"] == session["person_id"]
        assert list_matter_names(node, later_session["api_key"]) == expected_names


def test_account_joins_the_merged_matters_of_its_other_person_or_has_a_warning(
    cluster, start_cluster, directory, tmp_path
):
    """Ana joins a matter after the first merged backup. The old cluster has ended Ben's sessions,
    and the new one has revoked Cem's key."""
    owner = LibraryUser(cluster, "Owner")
    people = ana, ben, cem = [LibraryUser(cluster, name) for name in ("Ana", "Ben", "Cem")]
    usernames = [directory.create_account().username for _ in people]
    matter_id, private_matter_id = owner.create_matter(), owner.create_matter("Private")
    for person in people:
        owner.set_member(matter_id, person, "read")
    cluster.run_command("backup", "--output", tmp_path / "first")
    for person, username in zip(people, usernames, strict=True):
        cluster.run_command("people", "link", person.id, username)
    keys = cluster.nodes[0].request_json("/v1/admin/keys")["data"]
    cluster.run_command(
        "keys", "revoke", *(key["id"] for key in keys if key["person_id"] == ben.id)
    )
    cluster.run_command("backup", "--output", tmp_path / "second")
    owner.set_member(owner.create_matter("Later"), ana, "read")
    cluster.run_command("people", "purge", ben.id)
    new = restore_and_confirm(start_cluster, directory, cluster, tmp_path / "first")
    node = owner.node = new.nodes[0]
    tokens = [sign_in(node, username)["api_key"] for username in usernames]
    new.run_command("keys", "revoke", cem.id)

    result = new.run_command("merge", tmp_path / "second")
    assert [list_matter_names(node, token) for token in tokens] == [{"Acme"}, {"Acme"}, set()]
    assert f"{cem.id}, has been revoked or unlinked here" in result.stdout + result.stderr
    new.run_command("keys", "rotate", ana.id, "--hand-over-records")
    owner.set_member(private_matter_id, ana, "read")  # For the holder of that key.
    new.run_command("merge", cluster.directory)
    assert [list_matter_names(node, token) for token in tokens] == [{"Acme", "Later"}, set(), set()]


def test_merge_refuses_an_unrelated_cluster_with_the_same_account(
    cluster, start_cluster, directory, tmp_path
):
    unrelated = start_cluster(name="unrelated", node_count=2)
    directory.configure_cluster(unrelated)
    username = directory.create_account().username
    token = sign_in(cluster.nodes[0], username)["api_key"]
    unrelated.run_command("people", "purge", sign_in(unrelated.nodes[0], username)["person_id"])
    unrelated.run_command("backup", "--output", tmp_path / "archive")
    result = cluster.run_command("merge", tmp_path / "archive", check=False)
    assert result.returncode == 1 and "unrelated cluster" in result.stderr
    assert get_key_status(cluster.nodes[0], token) == 200

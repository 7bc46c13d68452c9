"""Whatever reads or writes for a person ends when they lose access, or their client has gone."""

import contextlib
import http.client
import json
import signal
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, read_events
from audit_support import list_entries
from directory_support import ADMINS_DN, LocalDirectory, get_key_status, sign_in
from library_support import LibraryUser, build_file_question
from local_cluster import LocalCluster, wait_until

LONG_ANSWER = {"input": "Hi", "min_tokens": 30000, "max_output_tokens": 30000}
PUBLIC_PATHS = {"/", "/assets/{id}", "/ca.crt", "/health", "/openapi.json", "/v1/sign_in"}
DATA_PURPOSE = "seqsplit.test"


@pytest.fixture(scope="module")
def slow_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("slow")
    with (
        LocalCluster(directory / "cluster", node_count=2, model=SLOW_MODEL) as cluster,
        LocalDirectory(directory) as accounts,
    ):
        cluster.accounts = accounts
        accounts.configure_cluster(cluster)
        yield cluster


def create_session_user(cluster):
    user = LibraryUser(cluster, "Unused")
    session = sign_in(user.node, cluster.accounts.create_account().username)
    user.id, user.api_key = session["person_id"], session["api_key"]
    return user


def create_shared_matter(cluster, role="edit"):
    """Returns the editor, a member with `role`, and the matter's ID."""
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
    matter_id = ana.create_matter()
    ana.set_member(matter_id, ben, role)
    return ana, ben, matter_id


def list_routes(user):
    """Returns the method and the path pattern of each route that needs a key."""
    paths = user.openapi["paths"].items()
    return [
        (m.upper(), path) for path, methods in paths if path not in PUBLIC_PATHS for m in methods
    ]


def start_request(user, node, method, path, matter_id=None, body=None):
    """Returns a connection whose request lacks the last byte of its body, which is `}`."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(node.url).netloc, timeout=60)
    content = json.dumps(body or {}).encode()
    headers = {"Authorization": f"Bearer {user.api_key}", "Content-Length": str(len(content))}
    headers |= {"Seqsplit-Matter": matter_id} if matter_id else {}
    connection.request(method, path, content[:-1], headers)
    return connection


def create_credential_user(cluster, loss):
    """Returns an admin with a credential that `loss` can end, and the function that revokes it."""
    if loss not in ("session", "program key", "account", "directory"):
        user = LibraryUser(cluster, "Ben", admin=True)
        user.setup_key_id = None
        return user, lambda: user.node.request_json(f"/v1/admin/keys/{user.id}", method="DELETE")
    user, account = LibraryUser(cluster, "Unused"), cluster.accounts.create_account()
    cluster.accounts.modify_entry(ADMINS_DN, "add", "member", account.dn)
    setup_session = sign_in(user.node, account.username)
    user.setup_key_id, token = setup_session["id"], setup_session["api_key"]
    key = sign_in(user.node, account.username)
    user.id, path = key["person_id"], f"/v1/me/sessions/{key['id']}"
    if loss == "program key":
        key = user.node.request_json("/v1/me/keys", {"name": "Mail", "admin": True}, api_key=token)
        path = f"/v1/me/keys/{key['id']}"
    user.api_key = key["api_key"]

    def disable_account():
        cluster.accounts.modify_entry(account.dn, "add", "shadowExpire", "1")
        wait_until(lambda: get_key_status(user.node, token) == 401)

    if loss == "account":
        return user, disable_account
    return user, lambda: user.node.request_json(path, method="DELETE", api_key=token)


@pytest.mark.parametrize(
    "loss", ["key", "session", "program key", "account", "directory", "membership", "matter"]
)
def test_every_route_refuses_a_request_that_loses_access_before_its_end(slow_cluster, loss):
    ana, _, matter_id = create_shared_matter(slow_cluster)
    file_id = ana.upload_file(matter_id, f"The {loss} is {40 * 'new '}.".encode())["id"]
    question = build_file_question(file_id, token_count=1)
    parts = [{"type": "input_file", "file_id": file_id}]
    bodies = {
        CHAT_PATH: question,
        "/v1/responses": {"input": [{"role": "user", "content": parts}], "max_output_tokens": 1},
    }
    routes = list_routes(ana)
    loses_matter = loss in ("membership", "matter")
    if loses_matter:
        routes = [route for route in routes if not route[1].startswith(("/v1/admin", "/metrics"))]
    # A person has a limit of open requests.
    users = dict(create_credential_user(slow_cluster, loss) for _ in routes[::32])
    for user in users:
        ana.set_member(matter_id, user, "edit")

    def list_successes():
        return [
            entry
            for user in users
            for entry in list_entries(ana.node, person=user.id, outcome="succeeded")
            if user.setup_key_id is None
            or (entry["key_id"] != user.setup_key_id and entry["action"] != "session.create")
        ]

    connections = {}
    for index, (method, pattern) in enumerate(routes):
        path = pattern.format(id=matter_id if "vector" in pattern else file_id, child_id=file_id)
        connections[method, pattern] = start_request(
            list(users)[index // 32], ana.node, method, path, matter_id, bodies.get(pattern)
        )
    if loss == "matter":
        ana.request_json("DELETE", f"/v1/vector_stores/{matter_id}")
    elif loss == "directory":
        slow_cluster.run_command("directory", "remove")
    else:
        for user, revoke_credential in users.items():
            ana.set_member(matter_id, user, None) if loses_matter else revoke_credential()
    start_unix_ms, statuses = 1000 * time.time(), {}
    for route, connection in connections.items():
        with contextlib.closing(connection):
            connection.send(b"}")
            statuses[route] = connection.getresponse().status
    if loss == "directory":
        slow_cluster.accounts.configure_cluster(slow_cluster)
    assert statuses == dict.fromkeys(routes, 404 if loses_matter else 401)
    assert list_successes() == []
    # Only a job can cache a context.
    requests = ana.node.request_json("/v1/cluster")["requests"]
    assert [request for request in requests if request["created_unix_ms"] >= start_unix_ms] == []


def test_no_route_starts_a_change_whose_client_has_gone(start_cluster):
    cluster = start_cluster()
    admin, node = LibraryUser(cluster, "Ana", admin=True), cluster.nodes[2]
    routes = [route for route in list_routes(admin) if route[0] != "GET"]
    admins = [admin, LibraryUser(cluster, "Ben", admin=True)]
    node.send_signal(signal.SIGSTOP)
    for index, (method, pattern) in enumerate(routes):
        path = pattern.format(id="a", child_id="b")
        with contextlib.closing(start_request(admins[index % 2], node, method, path)) as connection:
            connection.send(b"}")
    node.send_signal(signal.SIGCONT)

    def count_ended_requests():
        with node.open_url("/metrics") as response:
            lines = response.read().decode().splitlines()
        lines = [line for line in lines if 'status="' in line and 'route="GET' not in line]
        return sum(int(line.split()[-1]) for line in lines)

    wait_until(lambda: count_ended_requests() == len(routes))
    # Each change that starts has an entry, which precedes that of the next change.
    node.request_json("/v1/admin/settings", {"deadline_ms": 60000})
    assert [entry for user in admins for entry in list_entries(node, person=user.id)] == []


@pytest.mark.parametrize("loss", ["membership", "program key"])
def test_batch_of_copies_ends_with_the_access(slow_cluster, loss):
    ana, ben = LibraryUser(slow_cluster, "Ana"), create_session_user(slow_cluster)
    source_id, own_id = ana.create_matter(), ben.create_matter("Own")
    ana.set_member(source_id, ben, "read")
    file_ids = [ana.upload_file(source_id, b"Rent", purpose=DATA_PURPOSE)["id"] for _ in range(2)]
    key = ben.request_json("POST", "/v1/me/keys", {"name": "Script"})
    path = f"/v1/vector_stores/{own_id}/file_batches"
    body = {"file_ids": 1999 * file_ids[:1] + file_ids[1:]}
    with ThreadPoolExecutor() as pool:
        batch = pool.submit(ben.node.open_url, path, body, api_key=key["api_key"])
        wait_until(lambda: list_entries(ana.node, person=ben.id, action="file.add_batch"))
        copy_path = f"/v1/vector_stores/{own_id}/files?purpose={DATA_PURPOSE}"
        wait_until(lambda: ben.request_json("GET", copy_path)["data"])
        if loss == "membership":
            ana.set_member(source_id, ben, None)
        else:
            ben.request_json("DELETE", f"/v1/me/keys/{key['id']}")
        with batch.result() as response:
            assert response.status == (404 if loss == "membership" else 401)
    assert [file["id"] for file in ben.request_json("GET", copy_path)["data"]] == file_ids[:1]


def test_removal_ends_a_private_review_by_sections(slow_cluster):
    ana, ben, matter_id = create_shared_matter(slow_cluster, "read")
    text = "".join(f"Payment {number} is due in May.\n" for number in range(20000))
    file_id = ana.upload_file(matter_id, text.encode())["id"]
    body = {"documents": [{"file_id": file_id}], "question": "List every payment."}
    path = f"/v1/reviews/{ben.request_json('POST', '/v1/reviews', body)['id']}"
    with ben.open_url("POST", f"{path}/run", {"stream": True}) as response:
        wait_until(lambda: count_requests(ana.node) > 0)
        ana.set_member(matter_id, ben, None)
        *_, last_event = read_events(response)
    assert last_event["error"]["code"] == "not_found"
    wait_until(lambda: count_requests(ana.node) == 0)


def count_requests(node):
    requests = node.request_json("/v1/cluster")["requests"]
    return sum(request["is_active"] for request in requests)


def count_sessions(node):
    return sum(member["generating_session_count"] for member in node.get_members().values())


@pytest.mark.parametrize("loss", ["program key", "directory", "key", "purge", "membership", "role"])
def test_background_response_stops_when_its_author_loses_access(slow_cluster, loss):
    ana, ben, matter_id = create_shared_matter(slow_cluster)
    if loss in ("program key", "directory"):
        ben, matter_id = create_session_user(slow_cluster), None
        key = ben.request_json("POST", "/v1/me/keys", {"name": "Script"})
        session_token, ben.api_key = ben.api_key, key["api_key"]
    wait_until(lambda: count_sessions(ana.node) == 0)
    body = LONG_ANSWER | {"background": True}
    response_id = ben.request_json("POST", "/v1/responses", body, matter_id=matter_id)["id"]
    wait_until(lambda: count_sessions(ana.node) > 0)
    if loss == "program key":
        ben.api_key = session_token
        ben.request_json("DELETE", f"/v1/me/keys/{key['id']}")
    elif loss == "directory":
        slow_cluster.run_command("directory", "remove")
    elif loss == "key":
        ana.node.request_json(f"/v1/admin/keys/{ben.id}", method="DELETE")
    elif loss == "purge":
        slow_cluster.run_command("people", "purge", ben.id)
    else:
        ana.set_member(matter_id, ben, "read" if loss == "role" else None)
    wait_until(lambda: count_sessions(ana.node) == 0, 15)
    if loss == "directory":
        slow_cluster.accounts.configure_cluster(slow_cluster)
    reader, path = ana if matter_id else ben, f"/v1/responses/{response_id}"

    def get_status(method, suffix="", body=None):
        return reader.request_json(method, path + suffix, body, matter_id=matter_id)["status"]

    if loss in ("program key", "purge"):
        wait_until(lambda: get_status("GET") == "cancelled")
    elif loss != "directory":
        assert get_status("GET") == "in_progress"
    assert get_status("POST", "/cancel", {}) == "cancelled"


def test_removal_of_the_directory_ends_a_stream(slow_cluster):
    ben = create_session_user(slow_cluster)
    with ben.open_url("POST", CHAT_PATH, build_chat_body("Hi", 10000, stream=True)) as response:
        events = read_events(response)
        next(events)
        slow_cluster.run_command("directory", "remove")
        *_, last_event = events
    slow_cluster.accounts.configure_cluster(slow_cluster)
    assert last_event["error"]["code"] == "invalid_api_key"


@pytest.mark.parametrize("target", ["matter", "file"])
def test_deletion_ends_a_download(cluster, target):
    ana, ben, matter_id = create_shared_matter(cluster, "read")
    file_id = ana.upload_file(matter_id, bytes(24 << 20), purpose=DATA_PURPOSE)["id"]
    with ben.open_url("GET", f"/v1/files/{file_id}/content") as response:
        response.read(1000)
        suffix = f"/files/{file_id}" if target == "file" else ""
        ana.request_json("DELETE", f"/v1/vector_stores/{matter_id}{suffix}")
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            time.sleep(2)
            response.read()


def test_members_have_their_own_idempotency_keys(cluster):
    ana, ben, matter_id = create_shared_matter(cluster)

    def ask(user, question):
        options = {"matter_id": matter_id, "headers": {"Idempotency-Key": "row-1"}}
        return user.request_json("POST", CHAT_PATH, build_chat_body(question), **options)["id"]

    response_ids = [ask(ana, "Rent?"), ask(ben, "Term?")]
    assert [ask(ana, "Rent?"), ask(ben, "Term?")] == response_ids


def test_deletion_of_a_matter_gives_a_waiting_question_status_404(slow_cluster):
    ana, ben, matter_id = create_shared_matter(slow_cluster)
    wait_until(lambda: count_requests(ana.node) == 0)
    body = build_chat_body(3000 * "Rent? ", service_tier="flex")
    with ThreadPoolExecutor() as pool:
        question = pool.submit(ben.open_url, "POST", CHAT_PATH, body, matter_id)
        wait_until(lambda: count_requests(ana.node) > 0)
        ana.request_json("DELETE", f"/v1/vector_stores/{matter_id}")
        with question.result() as response:
            assert json.load(response)["error"]["code"] == "not_found"


def test_every_kind_of_question_restarts_the_retention_period(cluster):
    ana = LibraryUser(cluster, "Ana")
    # The node writes an activity if the last one is older than a sixteenth of the period of 35 s.
    period = {"expires_after": {"anchor": "last_active_at", "days": 0.0004}}
    matter_ids = {kind: ana.create_matter(kind, **period) for kind in ("turn", "search", "copy")}
    file_ids = {kind: ana.upload_file(id, b"Rent")["id"] for kind, id in matter_ids.items()}
    newer_id = ana.create_matter(file_ids=[file_ids["copy"]])
    parts = [{"type": "input_file", "file_id": file_ids["turn"]}]
    body = {"input": [{"role": "user", "content": parts}], "max_output_tokens": 1}
    first_id = ana.request_json("POST", "/v1/responses", body)["id"]

    def read_times():
        paths = (f"/v1/vector_stores/{id}" for id in matter_ids.values())
        return [ana.request_json("GET", path)["last_active_at"] for path in paths]

    earlier_times = read_times()
    time.sleep(3)
    body = {"input": "Term?", "previous_response_id": first_id, "max_output_tokens": 1}
    ana.request_json("POST", "/v1/responses", body)
    body = {"query": "Rent", "vector_store_ids": [matter_ids["search"], newer_id]}
    ana.request_json("POST", "/v1/search", body | {"ranking_options": {"ranker": "none"}})
    ana.request_json("POST", CHAT_PATH, build_file_question(file_ids["copy"]))
    assert all(map(int.__gt__, read_times(), earlier_times))


def test_search_that_names_a_file_restarts_the_retention_period_of_its_matters(cluster):
    ana = LibraryUser(cluster, "Ana")
    period = {"expires_after": {"anchor": "last_active_at", "days": 0.0004}}
    matter_ids = [ana.create_matter(**period) for _ in range(2)]
    file_id = ana.upload_file(matter_ids[0], b"The rent is 5.")["id"]
    ana.upload_file(matter_ids[1], b"The rent is 6.")
    matter_ids.append(ana.create_matter(file_ids=[file_id], **period))

    def read_times():
        paths = (f"/v1/vector_stores/{id}" for id in matter_ids)
        return [ana.request_json("GET", path)["last_active_at"] for path in paths]

    earlier_times = read_times()
    time.sleep(3)
    body = {"query": "rent", "file_ids": [file_id], "ranking_options": {"ranker": "none"}}
    assert ana.request_json("POST", "/v1/search", body)["data"]
    assert list(map(int.__gt__, read_times(), earlier_times)) == [True, False, True]


def test_removal_ends_a_resumed_private_stream(slow_cluster):
    ana, ben, matter_id = create_shared_matter(slow_cluster, "read")
    file_id = ana.upload_file(matter_id, b"The rent is 5.")["id"]
    body = build_file_question(file_id, token_count=20000, stream=True)
    with ben.open_url("POST", CHAT_PATH, body) as response:
        path = f"/v1/streams/{next(read_events(response))['id']}"
    with ben.open_url("GET", path, node=slow_cluster.nodes[1]) as response:
        events = read_events(response)
        next(events)
        ana.set_member(matter_id, ben, None)
        end_time = time.monotonic() + 10
        assert "error" in next(
            event for event in events if "error" in event or time.monotonic() > end_time
        )


def test_private_table_continues_with_another_copy_of_a_deleted_file(slow_cluster):
    ana = LibraryUser(slow_cluster, "Ana")
    matter_id = ana.create_matter()
    file_id = ana.upload_file(None, 200 * b"The rent is 5. ")["id"]
    ana.request_json("POST", f"/v1/vector_stores/{matter_id}/files", {"file_id": file_id})
    columns = [{"question": f"Rent {index}?"} for index in range(8)]
    body = {"documents": [{"file_id": file_id}], "columns": columns}
    path = f"/v1/reviews/{ana.request_json('POST', '/v1/reviews', body)['id']}/run"
    start_unix_ms = 1000 * time.time()

    def count_steps():
        requests = ana.node.request_json("/v1/cluster")["requests"]
        return sum(request["created_unix_ms"] >= start_unix_ms for request in requests)

    with ThreadPoolExecutor() as pool:
        run = pool.submit(ana.request_json, "POST", path, {})
        wait_until(lambda: count_steps() >= len(columns))
        ana.delete_file(matter_id, file_id)
        assert "does not exist" not in json.dumps(run.result())

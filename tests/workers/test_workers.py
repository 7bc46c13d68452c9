"""Machines that only lend compute: their enrolment, their work and what they keep."""

import contextlib
import re
import secrets
import select
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body, create_key
from library_support import LibraryUser
from local_cluster import run_seqsplit, wait_until
from machine import parse_join_arguments
from worker_support import (
    ENROLMENTS_PATH,
    create_enrolment,
    describe_worker,
    list_usable_workers,
    start_worker,
    wait_for_worker,
)

# Only a worker has the memory to answer this prompt, however fast or busy the host is.
STORAGE_BUDGET_MB = 8
WORKER_FLAGS = ["--memory-budget-mb", 512]
LONG_PROMPT = "confidential " * 600


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.restart_with_memory_budget(STORAGE_BUDGET_MB)
    return cluster


def find_request(node, response_id):
    requests = node.request_json("/v1/cluster")["requests"]
    return next((entry for entry in requests if entry["response_id"] == response_id), None)


def test_worker_answers_exactly_without_a_port_or_a_file(small_cluster):
    cluster = small_cluster
    workers = [start_worker(cluster, name, *WORKER_FLAGS) for name in ("first", "second")]
    for index, node in enumerate(cluster.nodes):
        response_id = node.complete_chat(f"{index} {LONG_PROMPT}", 80)["id"]
        cluster.verify_response(response_id)
        assert "@" in wait_until(lambda: find_request(node, response_id))["owner"]  # noqa: B023
    assert sorted(cluster.nodes[0].get_members()) == ["node0", "node1"]
    assert re.search(r"first@\w{12} +up +worker", cluster.run_command("status").stdout)

    for worker in workers:
        for option in ("--peer-listen", "--http-listen"):
            host, port = worker.get_option(option).split(":")
            with pytest.raises(ConnectionRefusedError):
                socket.create_connection((host, int(port)))
        worker.stop(signal.SIGTERM)
        files = {path.name: path.read_bytes() for path in Path(worker.data_dir).rglob("*")}
        assert sorted(files) == ["node.key", "state"]
        assert sum(map(len, files.values())) < 1000
        assert (cluster.directory / "secret").read_bytes().strip() not in files["state"]


def test_restricted_person_and_group_get_no_worker(small_cluster):
    cluster = small_cluster
    start_worker(cluster, "laptop", *WORKER_FLAGS)
    node = cluster.nodes[1]
    key = node.request_json("/v1/admin/keys", {"name": "Ada", "group": "partners"})

    def is_answered():
        # A storage node could answer a repeated prompt from its standby copy.
        messages = [{"role": "user", "content": secrets.token_hex(8) + LONG_PROMPT}]
        body = {"model": "any", "messages": messages, "max_tokens": 2}
        with node.open_url("/v1/chat/completions", body, api_key=key["api_key"]) as response:
            return response.status == 200

    for selector in ([key["id"]], ["--group", "partners"]):
        cluster.run_command("workers", "restrict", *selector)
        assert selector[-1] in cluster.run_command("workers", "list").stdout
        assert not is_answered()
        cluster.run_command("workers", "unrestrict", *selector)
        wait_until(is_answered, 120)
    error = cluster.run_command("workers", "restrict", "--group", "partner", check=False).stderr
    assert "Nobody is in this group" in error


def test_matter_with_a_restricted_member_gets_no_worker(small_cluster):
    cluster = small_cluster
    start_worker(cluster, "laptop", *WORKER_FLAGS)
    author, member = LibraryUser(cluster, "Ada"), LibraryUser(cluster, "Bob", group="partners")
    matter_id = author.create_matter()
    author.set_member(matter_id, member, "read")

    def is_answered():
        body = build_chat_body(secrets.token_hex(8) + LONG_PROMPT, 2)
        with author.open_url("POST", CHAT_PATH, body, matter_id=matter_id) as response:
            return response.status == 200

    wait_until(is_answered, 120)
    cluster.run_command("workers", "restrict", "--group", "partners")
    assert not is_answered()
    author.set_member(matter_id, member, None)
    wait_until(is_answered, 120)


@pytest.mark.parametrize("path", [CHAT_PATH, "/v1/prefill"])
def test_restricted_person_shares_no_context_with_an_unrestricted_one(start_cluster, path):
    """A worker that reuses the first blocks of a span receives the whole span."""
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    author, restricted_colleague, unrestricted_colleague = (
        node.request_json("/v1/admin/keys", {"name": name, "group": "partners"})
        for name in ("Ada", "Bob", "Cy")
    )
    for key in (author, restricted_colleague):
        cluster.run_command("workers", "restrict", key["id"])
    shared_text = "instructions " * 50

    def count_cached_tokens(key):
        body = build_chat_body(shared_text + key["id"])
        usage = node.request_json(CHAT_PATH, body, api_key=key["api_key"])["usage"]
        return usage["prompt_tokens_details"]["cached_tokens"]

    body = build_chat_body(shared_text + "confidential " * 10)
    if path != CHAT_PATH:
        body = {"messages": body["messages"]}
    node.request_json(path, body, api_key=author["api_key"])
    wait_until(lambda: count_cached_tokens(restricted_colleague))
    assert count_cached_tokens(unrestricted_colleague) == 0


def test_restriction_covers_contexts_that_were_cached_before_it(start_cluster):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    author, colleague = (
        node.request_json("/v1/admin/keys", {"name": name, "group": "partners"})
        for name in ("Ada", "Bob")
    )

    def count_cached_tokens(key):
        body = build_chat_body("instructions " * 50 + key["id"])
        usage = node.request_json(CHAT_PATH, body, api_key=key["api_key"])["usage"]
        return usage["prompt_tokens_details"]["cached_tokens"]

    wait_until(lambda: count_cached_tokens(author))
    cluster.run_command("workers", "restrict", author["id"])
    assert count_cached_tokens(colleague) == 0
    wait_until(lambda: count_cached_tokens(colleague))


def test_prompt_that_needs_an_absent_worker_can_be_retried(small_cluster):
    cluster = small_cluster
    laptop = start_worker(cluster, "laptop", *WORKER_FLAGS)
    node = cluster.nodes[0]
    restricted_key = create_key(cluster, "Ada")
    cluster.run_command("workers", "restrict", restricted_key["id"])
    node.complete_chat(LONG_PROMPT)
    laptop.stop()
    wait_until(lambda: not any(list_usable_workers(member) for member in cluster.nodes))
    body = build_chat_body("unseen " + LONG_PROMPT)
    assert node.request_json(CHAT_PATH, body, expected_status=503)["error"]["code"] == "busy"
    node.request_json(CHAT_PATH, body, expected_status=413, api_key=restricted_key["api_key"])


def test_enrolment_expires_and_is_revoked_without_a_new_secret(start_cluster):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    enrolment = create_enrolment(cluster)
    laptop = start_worker(cluster, "laptop", enrolment=enrolment)
    start_worker(cluster, "other")
    assert list_usable_workers(node)["laptop"]["enrolment_id"] == enrolment["id"]
    user_key = create_key(cluster, "Ada")["api_key"]
    node.request_json(ENROLMENTS_PATH, {"name": "Mine"}, expected_status=403, api_key=user_key)

    node.request_json(f"{ENROLMENTS_PATH}/{enrolment['id']}", {"lifetime_s": 1})
    wait_until(lambda: list(list_usable_workers(node)) == ["other"])
    assert "EXPIRED" in cluster.run_command("workers", "list").stdout
    cluster.run_command("workers", "renew", enrolment["id"])
    wait_for_worker(cluster.nodes, "laptop")

    cluster.run_command("workers", "revoke", enrolment["id"])
    wait_until(lambda: list(list_usable_workers(node)) == ["other"])
    laptop.stop()
    assert "was revoked" in run_seqsplit(*laptop.command[1:], check=False).stderr
    cluster.start_node(cluster.describe_new_node("joiner"))


def test_worker_follows_a_lost_parent_and_a_new_model(start_cluster):
    cluster = start_cluster()
    laptop = start_worker(cluster, "laptop")
    cluster.run_command("set-model", "random:tiny,seed=2")
    wait_until(lambda: re.search(r"laptop@\w+ runs \S+seed=2", cluster.log_path.read_text()), 120)
    for lost in cluster.nodes[::-1]:
        lost.stop()
        wait_for_worker([node for node in cluster.nodes if node is not lost], "laptop")
        if lost is not cluster.nodes[0]:
            cluster.start_node(lost)
    # Its only seed is off.
    laptop.stop(signal.SIGTERM)
    wait_until(lambda: not list_usable_workers(cluster.nodes[1]))
    cluster.start_node(laptop, wait_until_ready=False)
    wait_for_worker(cluster.nodes[1:], "laptop")


def test_deletion_does_not_wait_for_a_suspended_worker(start_cluster):
    cluster = start_cluster(node_count=2)
    laptop = start_worker(cluster, "laptop")
    node = cluster.nodes[0]
    response_id = node.complete_chat()["id"]
    laptop.send_signal(signal.SIGSTOP)
    assert node.request_json(f"/v1/records/{response_id}", method="DELETE")["unreached_nodes"] == []
    wait_until(lambda: not list_usable_workers(node))
    laptop.send_signal(signal.SIGCONT)
    wait_for_worker(cluster.nodes, "laptop")


def test_member_cannot_become_a_worker_with_its_secret_or_its_files(start_cluster):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[1]
    worker = describe_worker(cluster, node.id)
    node.stop()
    error = run_seqsplit(*node.command[1:], "--lend-only", check=False).stderr
    assert "needs the enrolment token" in error
    assert "has the files of a member" in run_seqsplit(*worker.command[1:], check=False).stderr
    for path in Path(node.data_dir).glob("records.db*"):
        path.unlink()
    assert "has the files of a member" in run_seqsplit(*worker.command[1:], check=False).stderr


def test_printed_command_adds_a_worker(create_machine):
    founder, laptop = create_machine("founder"), create_machine("laptop")
    run_seqsplit("init", *founder.flags, "--model", "random:tiny")
    founder.start_node()
    enrol = ["workers", "enrol", "Ada's laptop", *founder.config]
    join = parse_join_arguments(wait_until(lambda: run_seqsplit(*enrol, check=False).stdout))
    run_seqsplit(*join, "--lend-only", *laptop.flags)
    laptop.start_node()
    wait_until(lambda: re.search("up +worker", run_seqsplit("status", *founder.config).stdout), 120)


def test_worker_dials_a_failing_parent_at_a_limited_rate(start_cluster):
    cluster = start_cluster(node_count=2)
    laptop = start_worker(cluster, "laptop")
    laptop.send_signal(signal.SIGSTOP)
    with contextlib.ExitStack() as stack:
        listeners = []
        for node in cluster.nodes:
            node.stop()
            host, port = node.get_option("--peer-listen").split(":")
            listeners.append(stack.enter_context(socket.create_server((host, int(port)))))
        start_time, dial_count = time.monotonic(), 0
        laptop.send_signal(signal.SIGCONT)
        while dial_count == 0 or time.monotonic() < start_time + 2.5:
            for listener in select.select(listeners, [], [], 0.1)[0]:
                listener.accept()[0].close()
                dial_count += 1
    # A slow host only lowers the rate. One dial for each tick would be 50 a second.
    assert dial_count < 15 * (time.monotonic() - start_time)


def test_merge_restores_the_revocation_of_an_enrolment(start_cluster):
    cluster = start_cluster(node_count=2)
    enrolment_id = create_enrolment(cluster)["id"]

    def restart_nodes(change_directory):
        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes:
            change_directory(Path(node.data_dir))
            cluster.start_node(node, wait_until_ready=False)
        wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)

    def switch_to_copy(path):
        path.rename(path.with_suffix(".later"))
        path.with_suffix(".copy").rename(path)

    restart_nodes(lambda path: shutil.copytree(path, path.with_suffix(".copy")))
    cluster.run_command("workers", "revoke", enrolment_id)
    restart_nodes(switch_to_copy)
    assert enrolment_id in cluster.run_command("workers", "list").stdout
    cluster.run_command("merge", *(f"{node.data_dir}.later" for node in cluster.nodes))
    assert enrolment_id not in cluster.run_command("workers", "list").stdout

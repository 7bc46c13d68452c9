"""An administrator's commands: init, join, keys, drain, remove, set-model, status and doctor."""

import json
import re
import shutil
import signal
import ssl
import urllib.error
from pathlib import Path

import pytest
from local_cluster import open_url, run_seqsplit, wait_until
from machine import parse_join_arguments


def test_init_and_join_give_a_cluster_on_https(create_machine):
    first, second, third = map(create_machine, ["first", "second", "third"])
    output = run_seqsplit(
        "init", *first.flags, "--model", "random:tiny", "--retention-days", 0
    ).stdout
    api_key = re.search(r"sk-\w+", output)[0]
    assert "already set up" in run_seqsplit("init", *first.flags, check=False).stderr
    first.start_node()
    _, address, secret = parse_join_arguments(output)
    failure = run_seqsplit("join", address, secret[::-1], *second.flags, check=False)
    assert "secret is wrong" in failure.stderr
    assert not (second.directory / "seqsplit.toml").exists()
    run_seqsplit("join", address, secret, *second.flags)
    second.start_node()
    # That member has no ca.key.
    address = parse_join_arguments(run_seqsplit("join-command", *second.config).stdout)[1]
    run_seqsplit("join", address, "-", *third.flags, input=secret + "\n")
    third.start_node()

    trust = ssl.create_default_context(cafile=first.directory / "data/ca.crt")
    trust.verify_flags |= ssl.VERIFY_X509_STRICT
    for machine in (first, second, third):
        url = machine.url + "/health"
        wait_until(lambda url=url: open_url(url, None, tls_context=trust).status == 200)
    body = {"model": "any", "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 2}
    assert (
        open_url(third.url + "/v1/chat/completions", api_key, body, tls_context=trust).status == 200
    )
    with pytest.raises(urllib.error.URLError, match="CERTIFICATE_VERIFY_FAILED"):
        open_url(third.url + "/health", None)
    assert not (second.directory / "data/ca.key").exists()
    assert run_seqsplit("status", *first.config).stdout.count(" up ") == 3
    assert "storage on 3 machines" in run_seqsplit("doctor", *first.config).stdout
    assert "no API key" in run_seqsplit("status", *second.config, check=False).stderr

    status = json.loads(
        run_seqsplit("status", "--json", *third.config, "--api-key", api_key).stdout
    )
    assert status["retention_days"] == 0
    run_seqsplit("remove", status["self"], *first.config)
    doctor = ["doctor", *third.config, "--api-key", api_key, "--url", first.url]
    assert "FAIL  membership" in run_seqsplit(*doctor, check=False).stdout
    new_join = wait_until(
        lambda: (
            (text := run_seqsplit("join-command", *first.config).stdout)
            and secret not in text
            and parse_join_arguments(text)
        )
    )
    fourth = create_machine("fourth")
    run_seqsplit(*new_join, *fourth.flags)
    fourth.start_node()

    def has_three_voters():
        output = run_seqsplit("status", "--json", *fourth.config, "--api-key", api_key, check=False)
        storage = json.loads(output.stdout or "{}").get("storage", {})
        return len(storage.get("voters", [])) == 3 and storage["is_restored"]

    wait_until(has_three_voters)

    # The first machine is lost, and the CA's key with it. The other two are a majority.
    first.processes[0].kill()
    first.processes[0].wait()
    run_seqsplit("create-ca", *second.config)
    fifth = create_machine("fifth")
    run_seqsplit(
        *parse_join_arguments(run_seqsplit("join-command", *second.config).stdout), *fifth.flags
    )
    new_authority = (second.directory / "data/ca.crt").read_text()
    assert (fifth.directory / "data/ca.crt").read_text() == new_authority
    assert (first.directory / "data/ca.crt").read_text() != new_authority


def test_keys_are_created_listed_and_revoked(cluster):
    api_key = cluster.run_command("keys", "create", "Ana Núñez").stdout.strip()
    key_id = cluster.nodes[2].request_json("/v1/me", api_key=api_key)["id"]
    assert re.search(rf"{key_id} +user +.Ana Núñez", cluster.run_command("keys", "list").stdout)
    denied = cluster.run_command("status", "--api-key", api_key, check=False)
    assert "needs an admin key" in denied.stderr
    cluster.nodes[0].request_json(
        "/v1/admin/nodes/node1", method="DELETE", api_key=api_key, expected_status=403
    )
    cluster.run_command("keys", "revoke", key_id)
    cluster.nodes[2].request_json("/v1/me", api_key=api_key, expected_status=401)


def test_unknown_node_is_named_with_the_members(cluster):
    for command in ("drain", "remove"):
        assert "node0, node1, node2" in cluster.run_command(command, "pc9", check=False).stderr


def test_node_does_not_remove_itself(cluster):
    cluster.nodes[0].request_json("/v1/admin/nodes/node0", method="DELETE", expected_status=400)


def test_drain_outlasts_a_restart_until_it_is_undone(start_cluster):
    cluster = start_cluster()
    drained, observer, _ = cluster.nodes
    cluster.run_command("drain", "node0")
    drained.stop()
    cluster.start_node(drained, wait_until_ready=False)
    wait_until(lambda: drained.get_members().get("node0", {}).get("is_draining"))
    response_id = observer.complete_chat("clause " * 1000)["id"]
    status = observer.request_json("/v1/cluster")
    [request] = [entry for entry in status["requests"] if entry["response_id"] == response_id]
    assert "node0" not in {status["scheduler"], *(task["node"] for task in request["tasks"])}
    cluster.run_command("drain", "--undo", "node0")
    wait_until(drained.is_ready)


def test_removed_node_cannot_rejoin_but_an_absent_one_can(start_cluster):
    cluster = start_cluster(node_count=4)
    removed, observer, _, absent = cluster.nodes
    absent.stop()
    assert "node3" in cluster.run_command("remove", "node0").stderr
    wait_until(lambda: not removed.is_ready())
    removed.stop()
    assert "pass --force" in cluster.run_command("remove", "node1", check=False).stderr

    # It still has the secret that every node was configured with.
    cluster.nodes.remove(removed)
    renamed = cluster.describe_new_node("renamed")
    assert "has been replaced" in run_seqsplit(*renamed.command[1:], check=False).stderr
    cluster.start_node(removed, wait_until_ready=False)
    cluster.start_node(absent)
    wait_until(lambda: sorted(absent.get_members()) == ["node1", "node2", "node3"])
    wait_until(
        lambda: 'rejects this node: "node node0 was removed;' in cluster.log_path.read_text()
    )
    assert sorted(observer.get_members()) == ["node1", "node2", "node3"]
    assert wait_until(lambda: removed.open_url("/health")).status == 503
    cluster.verify_response(absent.complete_chat()["id"])


def test_set_model_reaches_every_node_even_one_that_was_off(start_cluster):
    cluster = start_cluster()
    failure = cluster.run_command("set-model", "/no/such/model", check=False)
    assert "keeps its model" in failure.stderr and "/no/such/model" in failure.stderr
    cluster.nodes[2].stop()
    cluster.model = "random:tiny,seed=5"
    cluster.run_command("set-model", cluster.model)
    wait_until(cluster.nodes[0].is_ready)
    # A failed change must not hide the one before it from the node that is off.
    failure = cluster.run_command("set-model", "/no/such/model", check=False)
    assert "keeps its model" in failure.stderr
    cluster.start_node(cluster.nodes[2], wait_until_ready=False)

    def has_switched(node):
        return node.is_ready() and node.request_json("/v1/cluster")["model"] == cluster.model

    wait_until(lambda: all(map(has_switched, cluster.nodes)))
    cluster.verify_response(cluster.nodes[2].complete_chat()["id"])
    cluster.nodes[1].stop()
    cluster.start_node(cluster.nodes[1])
    assert has_switched(cluster.nodes[1])


def test_node_with_another_model_is_refused(start_cluster):
    cluster = start_cluster(node_count=2)
    joiner = cluster.describe_new_node("joiner", "--model", "random:tiny,seed=5")
    result = run_seqsplit(*joiner.command[1:], check=False)
    assert result.returncode == 1
    assert cluster.nodes[0].request_json("/v1/cluster")["model_hash"] in result.stderr
    assert "joiner" not in cluster.nodes[0].get_members()


def test_model_is_copied_resumed_checked_and_kept(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, model="HuggingFaceTB/SmolLM2-135M-Instruct")
    # Only the model's bytes are counted, so the joiner copies no encoder.
    flags = ["--encoder", "random:tiny", "--cache-dir", tmp_path / "empty-cache"]
    joiner = cluster.describe_new_node("joiner", *flags)

    def count_copied_megabytes():
        """Restarts the joiner and returns what its peers sent it in the background."""

        def count_bytes():
            name = "seqsplit_link_sent_bytes_total"
            return sum(
                node.get_metric(name, peer="joiner", lane="background") for node in cluster.nodes
            )

        start_count = count_bytes()
        cluster.start_node(joiner)
        cluster.verify_response(joiner.complete_chat(token_count=2)["id"])
        joiner.stop(signal.SIGINT)
        return round((count_bytes() - start_count) / 1e6)

    total_megabytes = count_copied_megabytes()
    [weights] = Path(joiner.data_dir).glob("models/*/*.safetensors")
    assert total_megabytes >= weights.stat().st_size // 1e6
    assert count_copied_megabytes() == 0

    with weights.open("r+b") as file:
        file.truncate(weights.stat().st_size - 30_000_000)
    assert count_copied_megabytes() == 30

    with weights.open("r+b") as file:
        file.seek(100_000_000)
        file.write(b"bit rot")
    assert count_copied_megabytes() == round(weights.stat().st_size / 1e6)
    assert "is unreachable" not in cluster.log_path.read_text().replace("joiner is unreachable", "")

    # With the usual cache, which has the download, nothing is copied.
    shutil.rmtree(joiner.data_dir)
    joiner.command = joiner.command[:-2]
    assert count_copied_megabytes() == 0


def test_doctor_names_a_dead_node_and_too_few_machines(start_cluster):
    cluster = start_cluster()
    cluster.nodes[0].stop()
    wait_until(lambda: not cluster.nodes[1].get_members()["node0"]["is_reachable"])
    output = cluster.run_command("doctor").stdout
    assert "node node0: it is down" in output
    assert "answers stop if one of them fails" in output
    cluster.nodes[1].stop()
    wait_until(lambda: not cluster.nodes[2].is_ready())
    result = cluster.run_command("doctor", check=False)
    assert result.returncode == 1
    assert "FAIL" in result.stdout

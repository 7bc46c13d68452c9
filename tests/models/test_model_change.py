"""The checks, the order and the withdrawal of `seqsplit set-model`, and memory limits."""

import itertools
import re
import shutil
import signal
import ssl
import subprocess
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, read_events
from local_cluster import BINARY_PATH, LocalCluster, open_url, run_seqsplit, wait_until
from machine import parse_join_arguments
from tiny_checkpoints import build_model, save_checkpoint

LARGE_MODEL = "random:granite-4.0-350m"
TEMPLATE = "{% for message in messages %}{{ message.content }}{% endfor %}"


def build_limited_command(limit_file_name, limit_bytes):
    """Returns a command prefix under which a mock of /sys/fs/cgroup has this limit."""
    command = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*command, "true"]).returncode != 0:
        pytest.skip("this host does not allow user namespaces")
    script = "mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory && "
    script += f'echo {limit_bytes} > /sys/fs/cgroup/{limit_file_name} && exec "$@"'
    return [*command, "sh", "-c", script, "sh"]


def save_chat_model(directory, template=TEMPLATE, model=None):
    save_checkpoint(model or build_model("llama"), directory)
    (directory / "chat_template.jinja").write_text(template)
    return directory


def assert_every_node_runs_the_model(cluster):
    for node in cluster.nodes:
        wait_until(node.is_ready)
        assert node.complete_chat()["model"] == cluster.model


@pytest.mark.parametrize(
    "limit_file_name", ["memory.max", "memory.high", "memory/memory.limit_in_bytes"]
)
def test_weights_above_the_control_groups_limit_give_both_sizes(limit_file_name):
    command = build_limited_command(limit_file_name, 200_000_000)
    command += [BINARY_PATH, "model", "--model", LARGE_MODEL]
    error = subprocess.run(command, capture_output=True, text=True).stderr
    assert re.search(r"0\.[3-9]\d GB for the weights.* 0\.20 GB", error), error


def test_model_whose_template_fails_is_refused(start_cluster, create_machine, tmp_path):
    cluster = start_cluster(node_count=2)
    for template in ["{% include 'other' %}", "Ignores its messages"]:
        directory = save_chat_model(tmp_path / "model", template)
        result = cluster.run_command("set-model", directory, check=False)
        assert result.returncode == 1 and "sample conversation" in result.stderr
    assert_every_node_runs_the_model(cluster)
    assert "draining" not in cluster.log_path.read_text()
    flags = [*create_machine("first").flags, "--model", directory]
    assert "sample conversation" in run_seqsplit("init", *flags, check=False).stderr


def test_model_that_exceeds_any_nodes_memory_is_refused(start_cluster):
    cluster = start_cluster()
    small_node = cluster.nodes[2]
    small_node.stop()
    small_node.command = build_limited_command("memory.max", 600 << 20) + small_node.command
    cluster.start_node(small_node)
    error = cluster.run_command("set-model", LARGE_MODEL, check=False).stderr
    assert re.search(r"needs \d+ MiB.* node2 has 600 MiB", error), error
    cluster.nodes[0].request_json("/v1/admin/model", {"model": LARGE_MODEL})
    wait_until(lambda: small_node.request_json("/v1/cluster")["model_change"]["state"] == "failed")
    assert_every_node_runs_the_model(cluster)
    assert "draining" not in cluster.log_path.read_text()


def test_nodes_in_one_control_group_share_its_limit(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.command = build_limited_command("memory.max", 1500 << 20) + cluster.command
    with cluster:
        assert "has 500 MiB" in cluster.run_command("set-model", LARGE_MODEL, check=False).stderr


def test_model_that_fails_to_load_is_withdrawn(start_cluster, tmp_path):
    cluster = start_cluster()
    model = build_model("llama")
    model.model.norm.weight[0] = float("nan")
    directory = save_chat_model(tmp_path / "model", model=model)
    assert "NaN" in cluster.run_command("set-model", directory, check=False).stderr
    assert_every_node_runs_the_model(cluster)


def test_change_that_crashed_its_node_is_withdrawn(start_cluster):
    cluster = start_cluster()
    source, observer, _ = cluster.nodes
    source.request_json("/v1/admin/model", {"model": LARGE_MODEL})
    wait_until(lambda: "loading the new model" in cluster.log_path.read_text())
    source.stop()
    cluster.start_node(source)
    wait_until(lambda: "crashed" in str(observer.request_json("/v1/cluster")["model_change"]))
    source.stop()
    cluster.start_node(source)
    assert_every_node_runs_the_model(cluster)
    assert cluster.log_path.read_text().count("loading the new model") == 1


def test_change_states_the_new_limits_and_restarts_one_node_at_a_time(start_cluster):
    cluster = start_cluster(node_count=4)
    new_model = "random:tiny,positions=8192"
    output = cluster.run_command("set-model", new_model, "--dry-run").stdout
    assert re.search(r"Current.* 32768 tokens.*\nNew.* 8192 tokens.*after [\d.]+ s", output)
    assert_every_node_runs_the_model(cluster)

    log_offset = len(cluster.log_path.read_text())
    cluster.run_command("set-model", new_model)
    log = cluster.log_path.read_text()[log_offset:]
    expected = [(node.id, event) for node in cluster.nodes for event in ("draining", "serving")]
    assert re.findall(r"\[(node\d)\] \[info\] (draining|serving) ", log) == expected
    cluster.model = new_model
    assert_every_node_runs_the_model(cluster)


def test_unfinished_response_of_a_replaced_model_fails_and_stays_readable(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL, node_count=2)
    node = cluster.nodes[0]
    with node.open_url(CHAT_PATH, build_chat_body(token_count=3000, stream=True)) as stream:
        events = list(itertools.islice(read_events(stream), 5))
    response_id = events[0]["id"]
    assert node.request_json(f"/v1/responses/{response_id}")["status"] == "in_progress"
    cluster.run_command("set-model", "random:tiny")
    wait_until(node.is_ready)
    wait_until(lambda: node.request_json(f"/v1/responses/{response_id}")["status"] == "failed")
    record = node.request_json(f"/v1/records/{response_id}")
    assert "Send the request again" in record["error"]
    assert record["text"].startswith(
        "".join(event["choices"][0]["delta"]["content"] for event in events)
    )
    with node.open_url(f"/v1/streams/{response_id}") as stream:
        *chunks, last_event = read_events(stream)
    assert last_event["error"]["code"] == "conflict"
    assert [chunk["seqsplit"]["token_id"] for chunk in chunks[:5]] == [
        event["seqsplit"]["token_id"] for event in events
    ]


def test_response_of_the_new_model_does_not_fail_on_a_node_that_keeps_the_old_one(start_cluster):
    cluster = start_cluster()
    source, *followers = cluster.nodes
    for node in followers:
        Path(node.data_dir, "state").unlink()
        Path(node.data_dir, "state").mkdir()  # The node cannot record the change, so it fails it.
    assert cluster.run_command("set-model", SLOW_MODEL, check=False).returncode == 1
    wait_until(source.is_ready)
    with source.open_url(CHAT_PATH, build_chat_body(token_count=3000, stream=True)) as stream:
        response_id = next(read_events(stream))["id"]
    source.stop()
    reader = followers[0]
    wait_until(
        lambda: all(
            node["is_reachable"] == (node["id"] != source.id)
            for node in reader.request_json("/v1/cluster")["nodes"]
        )
    )
    assert reader.request_json(f"/v1/responses/{response_id}")["status"] == "in_progress"


def test_failed_response_stays_failed_after_a_change_back(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL, node_count=2)
    first, second = cluster.nodes
    with first.open_url(CHAT_PATH, build_chat_body(token_count=3000, stream=True)) as stream:
        response_id = next(read_events(stream))["id"]
    path = f"/v1/responses/{response_id}"
    cluster.run_command("set-model", "random:tiny")
    wait_until(lambda: first.is_ready() and second.is_ready())
    wait_until(lambda: first.request_json(path)["status"] == "failed")
    expected = first.request_json(path)
    cluster.run_command("set-model", SLOW_MODEL)
    wait_until(lambda: first.is_ready() and second.is_ready())
    assert second.request_json(path) == expected
    with second.open_url(f"/v1/streams/{response_id}") as stream:
        assert list(read_events(stream))[-1]["error"]["code"] == "conflict"
    assert first.request_json(f"{path}/cancel", {}) == expected


def test_cluster_of_one_machine_changes_its_model(create_machine):
    first, second = create_machine("first"), create_machine("second")
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    first.start_node()
    wait_until(lambda: run_seqsplit("status", *first.config, check=False).returncode == 0)
    new_model = "random:tiny,layers=3"
    assert f"runs {new_model} now" in run_seqsplit("set-model", new_model, *first.config).stdout
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    second.start_node()
    trust = ssl.create_default_context(cafile=first.directory / "data/ca.crt")
    wait_until(lambda: open_url(second.url + "/health", None, tls_context=trust).status == 200)


def test_model_change_continues_despite_a_rejection_by_another_cluster(start_cluster):
    cluster = start_cluster(node_count=2)
    other_cluster = start_cluster(name="other", node_count=2)
    follower = cluster.nodes[1]
    follower.stop()
    follower.command += ["--seed", other_cluster.nodes[0].get_option("--peer-listen")]
    cluster.start_node(follower)
    cluster.model = "random:tiny,layers=3"
    cluster.run_command("set-model", cluster.model)
    assert_every_node_runs_the_model(cluster)


def test_record_is_refused_without_its_vocabulary(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    path = f"/v1/records/{cluster.nodes[0].complete_chat()['id']}"
    cluster.run_command("set-model", save_chat_model(tmp_path / "model"))
    # A running node can copy the vocabulary from its peer between the two removals.
    for node in cluster.nodes:
        node.send_signal(signal.SIGSTOP)
    for node in cluster.nodes:
        shutil.rmtree(Path(node.data_dir, "vocabularies"))
    for node in cluster.nodes:
        node.send_signal(signal.SIGCONT)
    reply = cluster.nodes[0].request_json(path, expected_status=409)
    assert reply["error"]["code"] == "vocabulary_missing"

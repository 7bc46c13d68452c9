"""What `set-model` and a join do to the files of models, on disks that are full too."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body
from local_cluster import BINARY_PATH, wait_until
from test_model_formats import write_gguf
from tiny_checkpoints import build_model

from models.test_model_change import TEMPLATE, assert_every_node_runs_the_model, save_chat_model
from models.test_model_download import NAME, MockHub

RESERVE_MIB = 1024


@pytest.fixture(autouse=True)
def use_private_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("SEQSPLIT_CACHE_DIR", str(tmp_path / "cache"))
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")


def build_mount_command(directory, size_mib=64):
    """Returns a command prefix under which `directory` is an empty file system of this size."""
    command = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*command, "true"]).returncode != 0:
        pytest.skip("this host does not allow user namespaces")
    script = f'mount -t tmpfs -o size={size_mib}m tmpfs "$0" && exec "$@"'
    return [*command, "sh", "-c", script, directory]


def restart_with_prefix(cluster, node, prefix):
    node.stop()
    node.command = prefix + node.command
    cluster.start_node(node)


def list_files(directory):
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


def get_model(node):
    with node.open_url("/v1/cluster") as response:
        return json.load(response).get("model")


def test_change_deletes_the_nodes_own_copies_and_nothing_else(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    source, follower = cluster.nodes
    operator_directory = Path(source.data_dir) / "models"
    new_model = save_chat_model(operator_directory / "new")
    save_chat_model(operator_directory / ("0" * 32), TEMPLATE + " ")
    operator_files = list_files(operator_directory)
    restart_with_prefix(cluster, follower, build_mount_command(operator_directory))

    cluster.run_command("set-model", new_model)
    (copy_directory,) = Path(follower.data_dir).glob("models/*")
    (copy_directory / "notes.txt").write_text("the operator's")
    cluster.run_command("set-model", "random:tiny,seed=2")
    assert list_files(operator_directory) == operator_files
    assert list(list_files(Path(follower.data_dir) / "models")) == [copy_directory / "notes.txt"]


def test_copy_stays_if_the_new_model_is_loaded_from_it(start_cluster, tmp_path):
    model = save_chat_model(tmp_path / "hidden" / "model")
    cluster = start_cluster(node_count=2)
    follower = cluster.nodes[1]
    restart_with_prefix(cluster, follower, build_mount_command(model.parent))
    cluster.run_command("set-model", model)
    (copy_directory,) = Path(follower.data_dir).glob("models/*")
    files = list_files(copy_directory)
    follower.request_json("/v1/admin/model", {"model": str(copy_directory), "weight_bits": 4})
    wait_until(lambda: all(get_model(node) == str(copy_directory) for node in cluster.nodes), 60)
    assert list_files(copy_directory) == files


def test_copy_that_would_use_the_reserve_fails_and_leaves_no_file(start_cluster, tmp_path):
    model = save_chat_model(tmp_path / "hidden" / "model")
    cluster = start_cluster()
    node = cluster.nodes[2]
    prefix = build_mount_command(model.parent) + build_mount_command(node.data_dir, RESERVE_MIB)
    restart_with_prefix(cluster, node, prefix)
    error = cluster.run_command("set-model", model, check=False).stderr
    assert "node2 keeps its model" in error and "too little free space" in error
    assert list_files(f"/proc/{node.pid}/root{node.data_dir}/models") == {}


def test_change_of_only_the_sampling_defaults_never_damages_the_copy_in_use(
    start_cluster, tmp_path
):
    model = save_chat_model(tmp_path / "model")
    (model / "generation_config.json").write_text('{"temperature": 0.5}')
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[1]
    models_directory = Path(node.data_dir) / "models"
    models_directory.mkdir(exist_ok=True)
    restart_with_prefix(cluster, node, build_mount_command(models_directory, RESERVE_MIB + 32))
    cluster.run_command("set-model", model)
    mounted_directory = Path(f"/proc/{node.pid}/root{models_directory}")
    files = list_files(mounted_directory)
    filler_path = mounted_directory / "filler"
    filler_path.write_bytes(bytes(32 << 20))

    defaults = '{"temperature": 0.25}'
    (model / "generation_config.json").write_text(defaults)
    assert "node1 keeps its model" in cluster.run_command("set-model", model, check=False).stderr
    filler_path.unlink()
    assert list_files(mounted_directory) == files
    cluster.run_command("set-model", model)
    (defaults_path,) = mounted_directory.glob("*/generation_config.json")
    assert defaults_path.read_text() == defaults


def test_download_that_would_use_the_reserve_fails_and_leaves_no_file(tmp_path):
    files = {path.name: data for path, data in list_files(save_chat_model(tmp_path / "m")).items()}
    cache = tmp_path / "cache"
    cache.mkdir()
    with MockHub(files, cache) as hub:
        script = f'"$0" model --model {NAME}; find {cache} -type f -size +0'
        command = [*build_mount_command(cache, RESERVE_MIB), "sh", "-c", script, BINARY_PATH]
        variables = os.environ | {"HF_ENDPOINT": hub.url, "HF_HUB_OFFLINE": "0", "no_proxy": "*"}
        result = subprocess.run(command, env=variables, capture_output=True, text=True)
    assert "too little free space" in result.stderr and result.stdout == ""


def test_node_that_cannot_write_its_state_fails_the_change_without_a_restart(start_cluster):
    cluster = start_cluster()
    state_path = Path(cluster.nodes[2].data_dir) / "state"
    state_path.unlink()
    state_path.mkdir()  # No file can replace it.
    error = cluster.run_command("set-model", "random:tiny,seed=2", check=False).stderr
    assert "node2 keeps its model" in error and str(state_path) in error
    assert "[node2] [info] draining" not in cluster.log_path.read_text()
    state_path.rmdir()
    wait_until(state_path.is_file)


@pytest.mark.parametrize("is_source_hidden", [True, False])
def test_changed_sampling_defaults_are_copied_again(start_cluster, tmp_path, is_source_hidden):
    model = save_chat_model(tmp_path / "hidden" / "model")
    defaults = '{"do_sample": true, "temperature": 0.0}'
    (model / "generation_config.json").write_text(defaults)
    cluster = start_cluster(node_count=2, model=model)
    node = cluster.describe_new_node("node2")
    if is_source_hidden:
        node.command = build_mount_command(model.parent) + node.command
        cluster.start_node(node)
        node.stop()
        (defaults_path,) = Path(node.data_dir).glob("models/*/generation_config.json")
        defaults_path.write_text(defaults.replace("0.0", "8.0"))
    else:
        # The new node finds a model with the same name and hash, and other defaults.
        other_model = shutil.copytree(model, tmp_path / "other")
        (other_model / "generation_config.json").write_text(defaults.replace("0.0", "8.0"))
        script = f'mount --bind {other_model} {model} && exec "$@"'
        node.command = [*build_mount_command(model)[:3], "sh", "-c", script, "sh", *node.command]
    cluster.start_node(node)
    choices = [member.complete_chat(token_count=24)["choices"] for member in (node, *cluster.nodes)]
    assert choices[0] == choices[1]


def test_node_with_other_local_sampling_defaults_starts_no_answer(start_cluster, tmp_path):
    model = save_chat_model(tmp_path / "model")
    other_model = shutil.copytree(model, tmp_path / "other")
    (other_model / "generation_config.json").write_text('{"do_sample": true, "temperature": 8.0}')
    (model / "generation_config.json").write_text('{"do_sample": true, "temperature": 0.0}')
    cluster = start_cluster(node_count=2, model=model)
    node = cluster.describe_new_node("a-node", "--model", other_model)
    cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: "generation defaults" in read_model_error(node))
    error = node.request_json(CHAT_PATH, build_chat_body(), 503)["error"]
    assert "generation defaults" in error["message"]
    cluster.nodes[1].complete_chat()

    # `node` has the lowest ID, and must not win the tie that a failure leaves.
    cluster.nodes[1].stop()
    for member in (node, cluster.nodes[0]):
        wait_until(lambda member=member: not member.get_members()["node1"]["is_reachable"])
    assert "generation defaults" in read_model_error(node)
    assert not read_model_error(cluster.nodes[0])


def read_model_error(node):
    try:
        return json.load(node.open_url("/v1/cluster")).get("model_error", "")
    except OSError:
        return ""


def test_gguf_file_without_its_suffix_is_copied(start_cluster, tmp_path):
    path = tmp_path / "hidden" / "sha256-0123"
    path.parent.mkdir()
    write_gguf(path, build_model("llama"), "llama", add_metadata=add_template)
    cluster = start_cluster(node_count=2, model=path)
    node = cluster.describe_new_node("node2")
    node.command = build_mount_command(path.parent) + node.command
    cluster.start_node(node, wait_until_ready=False)
    wait_until(node.is_ready)
    assert node.complete_chat()["model"] == str(path)


def add_template(writer):
    writer.add_chat_template(TEMPLATE)


@pytest.mark.parametrize("is_dry_run", [True, False])
def test_signal_stops_a_node_during_a_download(start_cluster, monkeypatch, is_dry_run):
    with socket.create_server(("127.0.0.1", 0)) as silent_hub:
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{silent_hub.getsockname()[1]}")
        monkeypatch.setenv("HF_HUB_OFFLINE", "0")
        monkeypatch.setenv("no_proxy", "*")
        node = start_cluster(node_count=2).nodes[0]
        node.request_json("/v1/admin/model", {"model": NAME, "dry_run": is_dry_run})
        silent_hub.settimeout(30)
        with contextlib.closing(silent_hub.accept()[0]):
            start_time = time.monotonic()
            node.stop(signal.SIGINT)
            assert time.monotonic() - start_time < 10


def test_sigint_stops_a_starting_node_whose_shell_ignores_it(tmp_path, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as silent_hub:
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{silent_hub.getsockname()[1]}")
        monkeypatch.setenv("HF_HUB_OFFLINE", "0")
        monkeypatch.setenv("no_proxy", "*")
        (tmp_path / "secret").write_text("s" * 32)
        command = ["env", "--ignore-signal=INT", BINARY_PATH, "serve", "--model", NAME]
        command += ["--node-id", "first", "--data-dir", tmp_path]
        process = subprocess.Popen(command)
        try:
            silent_hub.settimeout(30)
            with contextlib.closing(silent_hub.accept()[0]):
                process.send_signal(signal.SIGINT)
                process.wait(timeout=10)
        finally:
            process.kill()


def test_restored_source_copies_the_model_from_its_peers(start_cluster, tmp_path):
    cluster = start_cluster()
    source = cluster.nodes[0]
    cluster.run_command("set-model", "random:tiny,seed=2")
    model = save_chat_model(tmp_path / "hidden" / "model")
    source.stop()
    shutil.copytree(source.data_dir, tmp_path / "backup")
    cluster.start_node(source)
    cluster.run_command("set-model", model)

    source.stop()
    shutil.rmtree(model)
    shutil.rmtree(source.data_dir)
    shutil.copytree(tmp_path / "backup", source.data_dir)
    cluster.start_node(source, wait_until_ready=False)
    wait_until(lambda: get_model(source) == str(model))
    cluster.model = str(model)
    assert_every_node_runs_the_model(cluster)


def test_node_that_missed_a_change_gives_no_answer_of_the_old_model(start_cluster, tmp_path):
    cluster = start_cluster()
    late_node = cluster.nodes[2]
    old_id = late_node.complete_chat()["id"]
    late_node.stop()
    model = save_chat_model(tmp_path / "model")
    assert f"{late_node.id} changes when" in cluster.run_command("set-model", model).stdout

    # Without room for the copy, the node stays on the old model.
    command = late_node.command
    Path(late_node.data_dir, "models").mkdir(exist_ok=True)
    late_node.command = build_mount_command(Path(late_node.data_dir, "models")) + command
    cluster.start_node(late_node, wait_until_ready=False)
    wait_until(lambda: get_model(late_node))
    error = late_node.request_json(CHAT_PATH, build_chat_body("Hello"), 503)["error"]
    assert "the cluster's model" in error["message"]
    assert not late_node.is_ready()
    late_node.request_json(f"/v1/records/{old_id}")

    late_node.stop()
    late_node.command = command
    cluster.start_node(late_node, wait_until_ready=False)
    wait_until(lambda: get_model(late_node))
    cluster.run_command("set-model", model)
    cluster.model = str(model)
    assert_every_node_runs_the_model(cluster)


def test_node_that_missed_new_sampling_defaults_gives_no_answer(start_cluster, tmp_path):
    old_model = save_chat_model(tmp_path / "old")
    new_model = shutil.copytree(old_model, tmp_path / "new")
    (new_model / "generation_config.json").write_text('{"do_sample": true, "temperature": 0.7}')
    cluster = start_cluster(model=old_model)
    late_node = cluster.nodes[2]
    late_node.stop()
    cluster.run_command("set-model", new_model)

    Path(late_node.data_dir, "models").mkdir(exist_ok=True)
    late_node.command = build_mount_command(Path(late_node.data_dir, "models")) + late_node.command
    cluster.start_node(late_node, wait_until_ready=False)
    wait_until(lambda: get_model(late_node))
    error = late_node.request_json(CHAT_PATH, build_chat_body("Hello"), 503)["error"]
    assert "the cluster's model" in error["message"]


def test_node_on_an_unconfirmed_model_answers_during_the_next_change(start_cluster, tmp_path):
    cluster = start_cluster()
    source, follower, full_node = cluster.nodes
    # `follower` has room for one copy of 5 MiB, and `full_node` for none.
    for node, size_mib in ((follower, RESERVE_MIB + 8), (full_node, 64)):
        directory = Path(node.data_dir, "models")
        directory.mkdir(exist_ok=True)
        restart_with_prefix(cluster, node, build_mount_command(directory, size_mib))
    cluster.run_command("set-model", "random:tiny,seed=2")
    wait_until(lambda: source.request_json("/v1/cluster")["is_model_change_confirmed"])

    first_model = save_chat_model(tmp_path / "first")
    second_model = save_chat_model(tmp_path / "second", TEMPLATE + " ")
    for model, failed_node in ((first_model, full_node), (second_model, follower)):
        result = cluster.run_command("set-model", model, check=False)
        assert f"{failed_node.id} keeps its model" in result.stderr
    assert follower.complete_chat()["model"] == str(first_model)


def test_withdrawal_returns_every_node_to_the_latest_accepted_model(start_cluster):
    cluster = start_cluster()
    late_node = cluster.nodes[2]
    state_path = Path(late_node.data_dir) / "state"
    state_path.unlink()
    state_path.mkdir()  # This node then fails the first change, and keeps the initial model.
    cluster.model = "random:tiny,seed=2"
    cluster.nodes[0].request_json("/v1/admin/model", {"model": cluster.model})
    wait_until(lambda: all(get_model(node) == cluster.model for node in cluster.nodes[:2]))
    wait_until(lambda: "failed" in str(late_node.request_json("/v1/cluster")["model_change"]))
    state_path.rmdir()
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
    late_node.request_json("/v1/admin/model", {"model": "random:tiny,positions=16"})
    wait_until(lambda: get_model(late_node) == cluster.model)
    assert_every_node_runs_the_model(cluster)


def test_answers_of_an_earlier_model_outlast_the_nodes_that_served_it(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    path = f"/v1/records/{cluster.nodes[0].complete_chat()['id']}"
    text = cluster.nodes[0].request_json(path)["text"]
    cluster.run_command("set-model", save_chat_model(tmp_path / "model"))
    new_node = cluster.describe_new_node("node2")
    cluster.start_node(new_node)
    wait_until(lambda: new_node.open_url(path).status != 409)  # It copies the vocabulary.
    assert new_node.request_json(path)["text"] == text

    directory = Path(new_node.data_dir) / "vocabularies"
    files = list_files(directory)
    assert len(files) == 2
    for file_path in files:
        file_path.write_text("corrupt")
    wait_until(lambda: all(file_path.read_bytes() == data for file_path, data in files.items()))

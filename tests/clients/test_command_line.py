"""What a new user types first."""

import json
import subprocess

import pytest
from api_support import SAMPLES_DIRECTORY, SLOW_MODEL, read_prompt
from fault_support import MODEL
from local_cluster import BINARY_PATH, reserve_port, run_seqsplit
from mock_node import DONE, TEXTS, format_error, format_tokens, run_mock_nodes

LEASE_PATH = SAMPLES_DIRECTORY / "office-lease.txt"


def test_missing_or_unknown_subcommand_is_explained():
    assert "Subcommands:" in run_seqsplit(check=False).stderr
    assert 'unknown subcommand "aks"' in run_seqsplit("aks", check=False).stderr


def test_question_needs_no_quotation_marks(cluster):
    outputs = [
        cluster.run_command("ask", LEASE_PATH, *words, "--max-tokens", 1, "--json").stdout
        for words in (["Who is it?"], ["Who", "is", "it?"])
    ]
    usages = [json.loads(output.splitlines()[-1])["usage"] for output in outputs]
    assert usages[0]["prompt_tokens"] == usages[1]["prompt_tokens"]


def test_ask_reads_every_file_before_the_question(cluster, tmp_path):
    paths = [tmp_path / "lease.txt", tmp_path / "amendment.txt"]
    paths[0].write_text("Rent is 5.")
    paths[1].write_text("Rent is 6.")
    output = cluster.run_command("ask", *paths, "Rent?", "--max-tokens", 1, "--json").stdout
    record = cluster.nodes[0].request_json("/v1/records/" + json.loads(output.split("\n")[0])["id"])
    assert (
        b"Document: lease.txt\n\nRent is 5.\n\nDocument: amendment.txt\n\nRent is 6.\n\nQuestion:"
        in bytes(token for token in record["prompt_tokens"] if token < 256)
    )
    assert "no question follows" in cluster.run_command("ask", *paths, check=False).stderr


def test_ask_names_files_of_one_name_by_their_paths(cluster, tmp_path):
    for directory in (tmp_path / "old", tmp_path / "new"):
        directory.mkdir()
        (directory / "lease.txt").write_text(f"The {directory.name} rent.")
    prompt = read_ask_prompt(cluster, tmp_path, "old/lease.txt", "new/lease.txt", "Rent?")
    assert "Document: old/lease.txt\n\nThe old rent.\n\nDocument: new/lease.txt\n\n" in prompt


def test_doctor_names_the_remedy_for_a_stopped_node():
    url = f"http://127.0.0.1:{reserve_port()}"
    result = run_seqsplit("doctor", "--url", url, "--api-key", "sk-test", check=False)
    assert "Start the node" in result.stdout


def ask_and_kill_the_first_node(cluster, url, directory, *options):
    """Returns the exit status and the standard error of `ask`."""
    document_path = directory / "short.txt"
    document_path.write_text("The rent is five dollars.")
    command = [BINARY_PATH, "ask", document_path, "Rent?", "--max-tokens", "2000", "--json"]
    command += ["--min-tokens", "2000", "--url", url, "--api-key", cluster.api_key, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        process.stdout.readline()
        cluster.nodes[0].stop()
        _, notices = process.communicate(timeout=120)
    return process.returncode, notices


def test_ask_with_one_url_fails_over_to_the_other_nodes(start_cluster, tmp_path):
    cluster = start_cluster(model=MODEL)
    exit_status, notices = ask_and_kill_the_first_node(cluster, cluster.nodes[0].url, tmp_path)
    assert exit_status == 0, notices
    assert b"retrying" in notices


def test_ask_through_an_unlisted_url_uses_no_listed_plain_http_url(start_cluster, tmp_path):
    cluster = start_cluster(model=MODEL)
    url = cluster.nodes[0].url.replace("127.0.0.1", "localhost")
    exit_status, notices = ask_and_kill_the_first_node(
        cluster, url, tmp_path, "--retry-timeout-s", "2"
    )
    assert exit_status != 0
    assert b"retrying" in notices


def test_ask_takes_the_suggested_deadline_unless_one_is_given(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, deadline_ms=100, model=SLOW_MODEL)
    path = tmp_path / "long.txt"
    path.write_text("a" * 15000)
    ask = ("ask", path, "Summarize it.", "--max-tokens", 1)
    assert "--deadline-ms" in cluster.run_command(*ask, "--deadline-ms", 100, check=False).stderr
    assert "waiting up to" in cluster.run_command(*ask).stderr


def test_url_needs_a_scheme_and_may_end_with_the_api_prefix(cluster):
    url, key_options = cluster.nodes[0].url, ["--api-key", cluster.api_key]
    run_seqsplit("status", "--url", url + "/v1/", *key_options)
    result = run_seqsplit("status", "--url", url.removeprefix("http://"), *key_options, check=False)
    assert "must start with https://" in result.stderr


def read_ask_prompt(cluster, directory, *words):
    output = cluster.run_command("ask", *words, "--max-tokens", 1, "--json", cwd=directory).stdout
    return read_prompt(cluster, json.loads(output.split("\n")[0])["id"])


@pytest.fixture
def contracts(tmp_path):
    for name in ("lease.txt", "Amendment", "side letter.txt"):
        (tmp_path / name).write_text(f"The text of {name}")
    return tmp_path


@pytest.mark.parametrize(
    "words",
    [
        ["Amendment", "side letter.txt", "What is the rent?"],
        ["./Amendment", "side letter.txt", "What", "is", "the", "rent?"],
        ["Amendment", "What is the rent?", "side letter.txt"],
    ],
)
def test_ask_reads_a_file_of_any_name(cluster, contracts, words):
    prompt = read_ask_prompt(cluster, contracts, "lease.txt", *words)
    assert prompt.count("The text of") == 3 and "Question: What is the rent?" in prompt


@pytest.mark.parametrize(
    "words",
    [
        ["amendmnt.txt", "What is the rent?"],
        ["Amendmnt", "What is the rent?"],
        ["side lettr.txt", "What is the rent?"],
        ["amendmnt.txt", "Rent?"],
        ["Amendment", "Rent?"],
        ["--max-tokns", "4", "Rent?"],
    ],
)
def test_ask_takes_no_file_or_option_for_a_part_of_the_question(cluster, contracts, words):
    result = cluster.run_command("ask", "lease.txt", *words, cwd=contracts, check=False)
    assert result.returncode != 0 and words[0] in result.stderr


@pytest.mark.parametrize("words", [["Compare", "./Amendment"], ["drafts", "Rent?"]])
def test_ask_refuses_a_path_inside_an_unquoted_question(cluster, contracts, words):
    (contracts / "drafts").mkdir()
    result = cluster.run_command("ask", "lease.txt", *words, cwd=contracts, check=False)
    assert result.returncode != 0 and "is a path" in result.stderr


def test_ask_sends_a_bracketed_question_unchanged(cluster, contracts):
    question = "[Tenant] owes $1,250,000? [yes/no]"
    assert question in read_ask_prompt(cluster, contracts, "lease.txt", question)


@pytest.mark.parametrize(
    "arguments", [["ask", LEASE_PATH, "Rent?", "--max-tokens", "4"], ["status"]]
)
def test_command_fails_if_its_output_cannot_be_written(cluster, arguments):
    with open("/dev/full", "w") as output:
        command = [BINARY_PATH, *arguments, "--cluster", cluster.cluster_file]
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and "standard output" in result.stderr


def test_ask_lists_the_nodes_again_until_it_has_them():
    with run_mock_nodes() as start_node:
        first, second = start_node(), start_node([200, format_tokens(0, 4), DONE])
        nodes = json.dumps({"nodes": [{"url": first.url}, {"url": second.url}]}).encode()
        first.scripts = [[503, format_error("unavailable")], [200, nodes], []]
        second.files = {"/v1/records/resp_1/sources?limit=3": b"{}"}
        arguments = ["ask", __file__, "Law?", "--url", first.url, "--api-key", "key"]
        assert run_seqsplit(*arguments, "--retry-timeout-s", 5).stdout.strip() == "".join(TEXTS)

"""What a new user types first."""

import json
import subprocess

from api_support import SAMPLES_DIRECTORY
from fault_support import MODEL
from local_cluster import BINARY_PATH, reserve_port, run_seqsplit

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


def test_doctor_names_the_remedy_for_a_stopped_node():
    url = f"http://127.0.0.1:{reserve_port()}"
    result = run_seqsplit("doctor", "--url", url, "--api-key", "sk-test", check=False)
    assert "Start the node" in result.stdout


def test_ask_with_one_url_fails_over_to_the_other_nodes(start_cluster, tmp_path):
    cluster = start_cluster(model=MODEL)
    document_path = tmp_path / "short.txt"
    document_path.write_text("The rent is five dollars.")
    command = [BINARY_PATH, "ask", document_path, "Rent?", "--max-tokens", "2000", "--json"]
    command += ["--url", cluster.nodes[0].url, "--api-key", cluster.api_key]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        process.stdout.readline()
        cluster.nodes[0].stop()
        _, notices = process.communicate(timeout=120)
    assert process.returncode == 0, notices
    assert b"retrying" in notices

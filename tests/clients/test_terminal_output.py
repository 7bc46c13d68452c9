"""No command passes a name's or a document's control characters to the terminal."""

import json

from library_support import LibraryUser
from local_cluster import run_seqsplit

NAME = "Acme\u009b2J\u202elease\x7f"
ESCAPED_NAME = r"Acme\u009b2J\u202elease\u007f"
FILLER = " ".join(f"Article {index} binds both parties to this agreement." for index in range(60))


def test_audit_escapes_controls_and_keeps_json_values(cluster):
    LibraryUser(cluster, "Ada").create_matter(NAME)
    assert ESCAPED_NAME in cluster.run_command("audit").stdout
    output = cluster.run_command("audit", "--format", "jsonl").stdout
    assert output.isascii()
    assert any(NAME in json.loads(line).values() for line in output.splitlines())


def test_error_message_escapes_the_controls_of_a_file_name(tmp_path):
    result = run_seqsplit("check", tmp_path / f"é{NAME}\x1b[2J\r.txt", check=False)
    assert rf"é{ESCAPED_NAME}\u001b[2J\u000d.txt" in result.stderr


def read_sources(cluster, directory, page_break):
    clause = f"The parking fee is due as in Section 12{page_break}30 days after the invoice."
    path = directory / "lease.txt"
    path.write_text(f"{FILLER}\n\n{clause}\n\n{FILLER}")
    result = cluster.run_command("ask", path, "When is the parking fee due?", "--max-tokens", 1)
    assert "The parking fee is due" in result.stderr
    return result.stderr


def test_form_feed_separates_numbers(cluster, tmp_path):
    sources = read_sources(cluster, tmp_path, "\f")
    assert "Section 12 30 days" in sources

"""The citation check looks only in the document that the answer names."""

import json

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, read_prompt

FILLER = "The parties agree to these terms. " * 70
LEASE_WITH_LABEL = f"{FILLER}\n\nDocument: Schedule B\n\nThe deposit is $8,000."
DEPOSIT_QUESTION = "How much is the deposit?"


def find_citation_match(start_cluster, texts, answer):
    """Returns the match of the only citation of `answer`. Each of `texts` is a user message."""
    node = start_cluster(node_count=2, model="random:tiny,positions=16384").nodes[0]
    schema = {"name": "answer", "schema": {"const": f" {answer} "}}
    body = {
        "messages": [{"role": "user", "content": text} for text in [*texts, "What do we pay?"]],
        "response_format": {"type": "json_schema", "json_schema": schema},
    }
    record_id = node.request_json(CHAT_PATH, body)["id"]
    [citation] = node.request_json(f"/v1/records/{record_id}/sources")["citations"]
    return citation["match"]


def test_amount_that_the_answer_ascribes_to_the_lease_is_not_found_in_its_amendment(start_cluster):
    texts = [f"Document: lease.txt\n\n{FILLER}", f"Document: amendment.txt\n\nPets: $75. {FILLER}"]
    assert find_citation_match(start_cluster, texts, "The lease sets a fee of $75 for pets") is None


def test_changed_amount_that_is_called_unchanged_has_no_match(start_cluster):
    texts = [
        f"Document: lease.txt\n\nThe rent is $4,000. {FILLER}",
        f"Document: amendment.txt\n\nThe rent is $4,500. {FILLER}",
    ]
    answer = "The amendment keeps the rent at $4,000"
    assert find_citation_match(start_cluster, texts, answer) is None


def ask_about_files(cluster, directory, texts_by_name, question):
    """Runs `ask`, and returns the ID of its response."""
    for name, text in texts_by_name.items():
        (directory / name).write_text(text)
    arguments = ["ask", *texts_by_name, question, "--max-tokens", 1, "--json"]
    output = cluster.run_command(*arguments, cwd=directory).stdout
    return json.loads(output.splitlines()[0])["id"]


def find_deposit_match(node, response_id, **options):
    """Continues `response_id` with an answer that cites the lease's deposit. Returns the match."""
    schema = {"const": " The lease sets a deposit of $8,000 "}
    text = {"format": {"type": "json_schema", "name": "answer", "schema": schema}}
    body = {"input": "Deposit?", "previous_response_id": response_id, "text": text}
    record_id = node.request_json("/v1/responses", body, **options)["id"]
    [citation] = node.request_json(f"/v1/records/{record_id}/sources", **options)["citations"]
    return citation["match"]


def test_document_line_inside_a_file_starts_no_document_in_ask(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, model="random:tiny,positions=16384")
    files = {"lease.txt": LEASE_WITH_LABEL, "note.txt": "The roof leaks."}
    response_id = ask_about_files(cluster, tmp_path, files, DEPOSIT_QUESTION)
    assert find_deposit_match(cluster.nodes[0], response_id) is not None


@pytest.mark.parametrize("sentence_count", [0, 100])
def test_ask_has_the_prompt_of_plain_text(start_cluster, tmp_path, sentence_count):
    cluster = start_cluster(node_count=2, model="random:tiny,positions=16384")
    lease = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:3000].strip()
    texts_by_name = {"lease.txt": lease, "note.txt": "The deposit is $8,000."}
    question = DEPOSIT_QUESTION + " We moved in last year." * sentence_count
    content = "".join(f"Document: {name}\n\n{text}\n\n" for name, text in texts_by_name.items())
    message = {"role": "user", "content": f"{content}Question: {question}"}
    body = {"messages": [message], "max_tokens": 1, "repeat_passages": True}
    expected_prompt = read_prompt(cluster, cluster.nodes[0].request_json(CHAT_PATH, body)["id"])
    response_id = ask_about_files(cluster, tmp_path, texts_by_name, question)
    assert read_prompt(cluster, response_id) == expected_prompt


@pytest.mark.parametrize(
    "answer, has_match",
    [
        ("The cap is $3", False),
        ("The cap is $3 million", True),
        ("The cap is $9,000", False),
        ("A comment asks for $9,000", True),
        ("It says 'cap is $3 million a year'", True),
        ("It says 'we accept the offer'", True),
    ],
)
def test_comments_and_quote_markers_are_not_document_text(start_cluster, answer, has_match):
    text = f"{FILLER}\nThe cap is $3 [comment by Ana: Ask for $9,000 a day.] million a year.\n"
    text += f">> We accept\n>> the offer.\n{FILLER[:680]}"
    assert (find_citation_match(start_cluster, [text], answer) is not None) == has_match


def test_amount_with_a_tracked_change_of_its_number_is_found(start_cluster):
    text = f"{FILLER}The rent is £[deleted: 5,000] [inserted: 6,000]. {FILLER}"
    match = find_citation_match(start_cluster, [text], "The rent is £6,000")
    assert match is not None

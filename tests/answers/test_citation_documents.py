"""A citation says where its text is, whichever document the answer names."""

import json

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, read_prompt
from document_support import build_annotated_docx, convert
from local_cluster import LocalCluster, run_seqsplit, wait_until
from mock_node import DONE, run_mock_nodes

FILLER = "The parties agree to these terms. " * 70
LEASE_WITH_LABEL = f"{FILLER}\n\nDocument: Schedule B\n\nThe deposit is $8,000."
DEPOSIT_QUESTION = "How much is the deposit?"
NUMBERED_LEASE = f"6.2 Invoices. The Tenant pays within five (5) days.\n\n7.1 Patents. {FILLER}"
SECTION_ANSWER = "Section 6.2 gives 5 days. So does Section 7.1. Pay in five days (Section 7.1)"


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    directory = tmp_path_factory.mktemp("citations") / "cluster"
    with LocalCluster(directory, node_count=2, model="random:tiny,positions=16384") as cluster:
        yield cluster.nodes[0]


def request_sources(node, texts, answer, question="What do we pay?"):
    """Returns the sources of `answer`. Each of `texts` is a user message."""
    schema = {"name": "answer", "schema": {"const": f" {answer} "}}
    body = {
        "messages": [{"role": "user", "content": text} for text in [*texts, question]],
        "response_format": {"type": "json_schema", "json_schema": schema},
    }
    path = f"/v1/records/{node.request_json(CHAT_PATH, body)['id']}/sources"
    wait_until(lambda: "encoder_failure" not in node.request_json(path))
    return node.request_json(path)


def find_citation(node, texts, answer, **options):
    [citation] = request_sources(node, texts, answer, **options)["citations"]
    return citation


@pytest.mark.parametrize(
    "answer, expected_file",
    [
        ("The lease sets a fee of $75 for pets", "amendment.txt"),
        ("The lease is free and pets cost $75", "amendment.txt"),
        ("The amendment keeps the rent at $4,000", "lease.txt"),
        ("The lease sets a deposit of $8,000", "Schedule B"),
    ],
)
def test_match_names_the_file_that_has_the_text(node, answer, expected_file):
    texts = [
        f"Document: lease.txt\n\nThe rent is $4,000. {LEASE_WITH_LABEL}",
        f"Document: amendment.txt\n\nPets: $75. {FILLER}",
    ]
    citation = find_citation(node, texts, answer)
    assert citation["locations"] == [citation["match"]]
    assert citation["match"]["file"] == expected_file


@pytest.mark.parametrize("stated_page", [2, 14])
def test_wrong_page_gets_the_page_of_the_best_passage(node, stated_page):
    text = f"Document: lease.pdf\n\n{FILLER}\n\n\fThe laws of Ohio govern this lease.\n\n\fSigned."
    question = "On which page is the governing law clause?"
    citation = find_citation(node, [text], f"It is on page {stated_page}", question=question)
    assert (citation["type"], bool(citation["match"])) == ("page", stated_page == 2)
    assert [(item["file"], item["page"]) for item in citation["locations"]] == [("lease.pdf", 2)]


def print_citations(node, tmp_path, text, answer):
    """Returns the lines that `ask` writes to standard error for `answer`."""
    (tmp_path / "lease.txt").write_text(text)
    sources = request_sources(node, [f"Document: lease.txt\n\n{text}"], answer, "Is it $50?")
    choice = {"delta": {"content": answer}, "finish_reason": "stop"}
    chunk = {"id": "resp_1", "choices": [choice], "seqsplit": {"index": 0}}
    with run_mock_nodes() as start_mock_node:
        mock_node = start_mock_node(
            [200, f"data: {json.dumps(chunk)}\n\n".encode(), DONE],
            [200, json.dumps({"citations": sources["citations"]}).encode()],
        )
        mock_node.files = {"/v1/models/default": b"{}", "/v1/cluster": b"{}"}
        arguments = ["ask", "lease.txt", "Is it $50?", "--url", mock_node.url, "--api-key", "key"]
        return run_seqsplit(*arguments, cwd=tmp_path).stderr.splitlines()


def test_ask_confirms_only_a_section_with_the_cited_number(node, tmp_path):
    assert print_citations(node, tmp_path, NUMBERED_LEASE, SECTION_ANSWER)[-3:] == [
        "- Section 6.2 [lease.txt]",
        "- Section 7.1 [lease.txt; content not checked]",
        'seqsplit: this section lacks "five days": Section 7.1 [see 6.2]',
    ]


def test_ask_prints_where_each_citation_is(node, tmp_path):
    text = f"{FILLER}\fThe rent is [deleted: $3,000] [inserted: $4,000]."
    answer = "It is $4,000 on page 7. It was $3,000, not $50 or $60"
    assert print_citations(node, tmp_path, text, answer)[-5:] == [
        "- $4,000 [lease.txt, page 2]",
        "seqsplit: this page is not confirmed: page 7 [the passage is in lease.txt, page 2]",
        "seqsplit: this amount is not in the document: $3,000"
        " [only in deleted text in lease.txt, page 2]",
        "seqsplit: this amount is not in the document: $50 [only in your question]",
        "seqsplit: this amount is not in the document: $60",
    ]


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
    "answer, expected_origins",
    [
        ("The cap is $3", []),
        ("The cap is $3 million", ["document"]),
        ("The cap is $9,000", ["comment"]),
        ("Ana asks for $9,000", ["comment"]),
        ("It says 'cap is $3 million a year'", ["document"]),
        ("It says 'we accept the offer'", ["document"]),
    ],
)
def test_comments_and_quote_markers_are_not_document_text(node, answer, expected_origins):
    text = f"{FILLER}\nThe cap is $3 [comment by Ana: Ask for $9,000 a day.] million a year.\n"
    text += f">> We accept\n>> the offer.\n{FILLER[:680]}"
    citation = find_citation(node, [text], answer)
    assert [location["origin"] for location in citation["locations"]] == expected_origins
    assert bool(citation["match"]) == (expected_origins == ["document"])


@pytest.mark.parametrize(
    ("build_file", "origin"), [(build_annotated_docx, "comment"), (str.encode, "document")]
)
def test_only_a_real_comment_has_that_origin(node, build_file, origin):
    text = f"{FILLER}The fee is due in May [comment by Ana: Say payable on demand.]"
    citation = find_citation(node, [convert(build_file(text))["text"]], "It is “payable on demand”")
    assert [location["origin"] for location in citation["locations"]] == [origin]
    assert bool(citation["match"]) == (origin == "document")


def test_amount_with_a_tracked_change_of_its_number_is_found(node):
    text = f"{FILLER}The rent is £[deleted: 5,000] [inserted: 6,000]. {FILLER}"
    assert find_citation(node, [text], "The rent is £6,000")["match"] is not None

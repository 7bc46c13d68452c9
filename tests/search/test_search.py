"""Search, the file_search tool and embeddings, through OpenAI's client and the real encoder."""

import dataclasses
import json
import uuid
from pathlib import Path

import numpy
import openai
import pytest
from api_support import (
    SAMPLES_DIRECTORY,
    build_pdf,
    create_openai_client,
    read_events,
)
from library_support import LibraryUser
from local_cluster import wait_until

PAGES = [
    "Harbour Estates lets the warehouse at Pier 9 to Quill Press.",
    "The Tenant shall pay a security deposit of $12,400 before it moves in.",
    "The Landlord shall carry fire insurance for the whole building.",
]
SUPPLY_TEXT = (
    "Müller GmbH ships the paper. The Buyer pays a deposit of €900.\n\n合同的租金每月支付。"
)
WORDS_ONLY = {"ranking_options": {"ranker": "none"}}


class Searcher(LibraryUser):
    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        # Another node than the one that gets the uploads.
        self.client = create_openai_client(cluster.nodes[1], self.api_key)
        self.matter_id = self.create_matter()

    def add_file(self, content, filename="a.txt", **attributes):
        fields = {"filename": filename, "attributes": json.dumps(attributes)}
        return self.upload_file(self.matter_id, content, **fields)["id"]

    def list_hits(self, query, **options):
        return self.client.vector_stores.search(self.matter_id, query=query, **options).data

    def read_prompt(self, response_id):
        tokens = self.request_json("GET", f"/v1/records/{response_id}")["prompt_tokens"]
        return bytes(token for token in tokens if token < 256).decode()

    def build_question(self, question, **fields):
        tool = {"type": "file_search", "vector_store_ids": [self.matter_id], "max_num_results": 1}
        return {"model": "any", "input": question, "tools": [tool], "max_output_tokens": 4} | fields


@pytest.fixture(scope="module")
def ana(cluster):
    user = Searcher(cluster, "Ana")
    user.lease_id = user.add_file(build_pdf(PAGES), "lease.pdf", year=2024, kind="lease")
    user.supply_id = user.add_file(SUPPLY_TEXT.encode(), "supply.txt", year=2026)
    return user


@pytest.fixture
def ben(cluster):
    return Searcher(cluster, "Ben")


def test_hit_has_its_passage_page_and_offsets(ana):
    hit = ana.list_hits("How large are the security deposits?")[0]
    assert (hit.file_id, hit.filename, hit.page) == (ana.lease_id, "lease.pdf", 2)
    assert hit.attributes == {"year": 2024, "kind": "lease"}
    text = ana.request_json("GET", f"/v1/files/{hit.file_id}/text")["text"]
    assert hit.content[0].text == text.encode()[hit.begin : hit.end].decode() == PAGES[1]


@pytest.mark.parametrize(
    "query", ["MULLER", "租金", "supply", '"paper* OR NEAR(', ["nil", "ships"]]
)
def test_words_match_in_any_case_script_or_file_name(ana, query):
    assert {hit.file_id for hit in ana.list_hits(query, **WORDS_ONLY)} == {ana.supply_id}


def test_encoder_prefers_the_meaning_to_repeated_words(ben):
    ben.add_file(b"The end of the pier has a contract sign. Early boats end there.", "a.txt")
    clause = b"Either party may terminate this contract before its expiry by giving written notice."
    ben.add_file(clause, "b.txt")
    query = "Can we cancel or end the contract ahead of time?"
    assert ben.list_hits(query, **WORDS_ONLY)[0].filename == "a.txt"
    assert ben.list_hits(query)[0].filename == "b.txt"
    assert ben.list_hits("Cancel the deal")[0].filename == "b.txt"


def test_filters_and_limits(ana):
    def list_names(**options):
        return {hit.filename for hit in ana.list_hits("deposit", **options)}

    is_recent = {"type": "gt", "key": "year", "value": 2024.5}
    is_lease = {"type": "in", "key": "kind", "value": ["lease"]}
    assert list_names(filters=is_recent) == {"supply.txt"}
    assert list_names(filters={"type": "lt", "key": "kind", "value": "z"}) == {"lease.pdf"}
    assert list_names(filters={"type": "ne", "key": "kind", "value": "lease"}) == {"supply.txt"}
    assert list_names(filters={"type": "and", "filters": [is_recent, is_lease]}) == set()
    assert len(list_names(filters={"type": "or", "filters": [is_recent, is_lease]})) == 2
    assert len(list_names(max_num_results=1)) == 1
    assert list_names(ranking_options={"score_threshold": 1}) == set()
    assert list_names(extra_body={"file_ids": [ana.lease_id]}) == {"lease.pdf"}


@pytest.mark.parametrize(
    ("fields", "parameter"),
    [
        ({"query": ""}, "query"),
        ({"query": {"a": "rent"}}, "query"),
        ({"query": "a" * 2001}, "query"),
        ({"max_num_results": 51}, "max_num_results"),
        ({"vector_store_ids": []}, "vector_store_ids"),
        ({"filters": {"type": "or", "filters": [{"type": "like"}]}}, "filters.filters[0].type"),
    ],
)
def test_invalid_search_names_its_parameter(ana, fields, parameter):
    reply = ana.request_json("POST", "/v1/search", {"query": "rent"} | fields, 400)
    assert reply["error"]["param"] == parameter


def test_search_reveals_nothing_of_other_matters(ana, ben):
    def search_all_matters():
        return ben.request_json("POST", "/v1/search", {"query": "zeppelin deposit"})["data"]

    ben.add_file(b"The deposit for the zeppelin is due in May.")
    own_hits = search_all_matters()
    assert len(own_hits) == 1
    secret_id = ana.create_matter()
    ana.upload_file(secret_id, b"The zeppelin is for sale.")
    assert search_all_matters() == own_hits
    ana.set_member(secret_id, ben, "read")
    assert {hit["vector_store_id"] for hit in search_all_matters()} == {ben.matter_id, secret_id}
    ana.set_member(secret_id, ben, None)
    assert search_all_matters() == own_hits

    def list_refusals(matter_id):
        tool = {"type": "file_search", "vector_store_ids": [matter_id]}
        calls = [
            (f"/v1/vector_stores/{matter_id}/search", {"query": "zeppelin"}),
            ("/v1/search", {"query": "zeppelin", "vector_store_ids": [matter_id]}),
            ("/v1/responses", ben.build_question("Zeppelin?", tools=[tool])),
        ]
        return [ben.request_json("POST", path, body, 404) for path, body in calls]

    assert list_refusals(secret_id) == list_refusals("vs_" + "0" * 24)


def test_index_is_never_on_disk_and_shrinks_with_an_erasure(cluster, ben):
    def count_index_bytes():
        return cluster.nodes[1].request_json("/v1/cluster")["search_index"]["bytes"]

    word = "q" + uuid.uuid4().hex + "0"
    ben.add_file(b"The rent is due.")
    assert ben.list_hits("rent")
    byte_count = count_index_bytes()
    contract = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
    file_id = ben.add_file(f"{contract} {word}".encode())
    assert ben.list_hits(word, **WORDS_ONLY)
    assert count_index_bytes() > byte_count
    for path in Path(cluster.nodes[1].data_dir).rglob("*.db*"):
        assert word.encode() not in path.read_bytes()
    ben.delete_file(ben.matter_id, file_id)
    assert ben.list_hits(word, **WORDS_ONLY) == []
    wait_until(lambda: count_index_bytes() <= byte_count)
    assert ben.list_hits("rent")


def test_file_search_reads_the_passages_of_the_last_question_only(cluster, ana):
    question = "Who carries the fire insurance?"
    first = ana.client.responses.create(**ana.build_question(question))
    call, message = first.output
    assert (call.type, call.queries, message.type) == ("file_search_call", [question], "message")
    assert (call.results[0].text, call.results[0].page) == (PAGES[2], 3)
    assert first.tools[0].vector_store_ids == [ana.matter_id]
    assert f"Document: lease.pdf\n\n[Page 3] {PAGES[2]}" in ana.read_prompt(first.id)
    cluster.verify_response(first.id, dataclasses.replace(ana.node, api_key=ana.api_key))
    assert ana.client.responses.input_items.list(first.id).data[0].content[0].text == question

    follow_up = "Which security deposit must be paid?"
    history = [{"role": "user", "content": question}, *first.output]
    for fields in [
        ana.build_question(follow_up, previous_response_id=first.id),
        ana.build_question([*history, {"role": "user", "content": follow_up}]),
    ]:
        prompt = ana.read_prompt(ana.client.responses.create(**fields).id)
        assert question in prompt and PAGES[1] in prompt and PAGES[2] not in prompt
    short = ana.client.responses.create(**ana.build_question("Why?", previous_response_id=first.id))
    assert short.output[0].queries == [f"{question} Why?"]


def test_question_after_many_distinct_words_is_searched(ben):
    ben.add_file(b"Zenith may keep eleven bicycles.")
    text = " ".join(f"word{index}" for index in range(400))
    body = ben.build_question(f"{text}\n\nHow many bicycles?")
    body["tools"][0] |= WORDS_ONLY
    call = ben.request_json("POST", "/v1/responses", body)["output"][0]
    assert (len(call["results"]), call["unsearched_file_count"]) == (1, 0)


@pytest.mark.parametrize("options", [{}, WORDS_ONLY])
def test_file_search_reads_each_file_of_a_small_matter_or_names_it(ben, options):
    def search_files(**fields):
        tool = {"type": "file_search", "vector_store_ids": [ben.matter_id]} | options | fields
        body = ben.build_question("Which law governs each contract?", tools=[tool])
        response = ben.request_json("POST", "/v1/responses", body)
        call = response["output"][0]
        read_ids = {hit["file_id"] for hit in call["results"]}
        assert call["unread_file_count"] == len(call["unread_file_ids"])
        assert set(call["unread_file_ids"]) == set(file_ids) - read_ids
        note = f"Files without an excerpt: {call['unread_file_count']}."
        assert (note in ben.read_prompt(response["id"])) == (read_ids != set(file_ids))
        return read_ids

    # The first file has more passages than a search compares by meaning, and all match best.
    clauses = "\f".join(f"This law governs each contract {index}." for index in range(200))
    file_ids = [ben.add_file(clauses.encode())]
    file_ids += [ben.add_file(f"Ohio law applies to lot {index}.".encode()) for index in range(5)]
    assert search_files() == set(file_ids)
    assert search_files(max_num_results=2) == {file_ids[0]}
    file_ids += [ben.add_file(f"Utah law applies to lot {index}.".encode()) for index in range(3)]
    assert search_files() == {file_ids[0]}


def force_search_answer(user, question, answer):
    """Returns the response, and its checked citations."""
    body = user.build_question(question, max_output_tokens=300)
    body["tools"][0]["max_num_results"] = 8
    body["text"] = {"format": {"type": "json_schema", "name": "a", "schema": {"const": answer}}}
    response = user.client.responses.create(**body)
    return response, user.request_json("GET", f"/v1/records/{response.id}/sources")["citations"]


def test_file_search_reads_hits_unchanged_and_cites_whole_names(ben):
    table = "Tenant\tPaid\tOverdue\nBeta\t\t1100"
    for name in ["lease.txt", "sublease.txt", "old lease.txt"]:
        ben.add_file(table.encode(), name)
    answer = " It is in sublease.txt and old lease.txt, on page 1. "
    response, citations = force_search_answer(ben, "Has Beta paid?", answer)
    assert ben.read_prompt(response.id).count(f"[Excerpt] {table}") == 3
    assert {hit.page for hit in response.output[0].results} == {None}
    assert [citation["match"] for citation in citations] == [None]
    cited_names = {item.filename for item in response.output[-1].content[0].annotations}
    assert cited_names == {"sublease.txt", "old lease.txt"}


def test_sources_of_a_search_answer_have_the_pages_of_the_file(ben):
    repairs = " ".join(
        f"The {party} repairs the {part} {'at its own cost and without delay, ' * 9}for ${cost}."
        for party, part, cost in [("tenant", "roof", 70), ("landlord", "lift", 90)]
    )
    ben.add_file(f"Acme lets.\fThe term is five years.\f{repairs}".encode())
    answer = " It is $70 on page 1. It is $90 on page 3. See “for $70. The landlord repairs”. "
    response, citations = force_search_answer(ben, "Who repairs the roof and the lift?", answer)
    assert [hit.page for hit in response.output[0].results].count(3) > 1
    assert [(item["type"], item["match"] and item["match"]["page"]) for item in citations] == [
        *[("amount", 3), ("page", None), ("amount", 3), ("page", 3), ("quotation", 3)]
    ]


def test_file_search_streams_and_resumes(ana):
    with ana.client.responses.stream(**ana.build_question("Security deposit amount?")) as stream:
        events = list(stream)
    assert [event.sequence_number for event in events] == list(range(len(events)))
    items = [event.item for event in events if event.type == "response.output_item.done"]
    assert [item.type for item in items] == ["file_search_call", "message"]
    path = f"/v1/responses/{events[0].response.id}?stream=true&starting_after=3"
    with ana.open_url("GET", path) as response:
        resumed_types = [event["type"] for event in read_events(response)]
    assert resumed_types == [event.type for event in events[4:]]


def test_file_search_follows_tool_choice(ana, ben):
    def list_item_types(choice):
        fields = ana.build_question("Deposit?", tool_choice=choice)
        return [item.type for item in ana.client.responses.create(**fields).output]

    assert list_item_types("none") == ["message"]
    assert list_item_types({"type": "file_search"}) == ["file_search_call", "message"]
    response = ben.client.responses.create(**ben.build_question("Zeppelin?"))
    assert response.output[0].results == []
    assert "found no passage" in ben.read_prompt(response.id)


def test_embeddings_are_equal_in_any_batch_and_format(ana):
    def embed_texts(texts, **options):
        reply = ana.client.embeddings.create(model="any", input=texts, **options)
        assert [item.index for item in reply.data] == list(range(len(reply.data)))
        return numpy.array([item.embedding for item in reply.data], dtype=numpy.float32)

    question = "Who insures the premises?"
    vectors = embed_texts(
        [question] + [f"passage: {page}" for page in PAGES] * 6, encoding_format="float"
    )
    assert vectors.shape == (19, 384)
    assert numpy.allclose(numpy.linalg.norm(vectors, axis=1), 1)
    assert numpy.argmax(vectors[1:4] @ vectors[0]) == 2
    assert (vectors[1:4] == vectors[16:]).all()
    # The client's default format is base64, which its strict validation refuses.
    client = openai.OpenAI(base_url=ana.node.url + "/v1", api_key=ana.api_key)
    reply = client.embeddings.create(model="any", input=f"query: {question}")
    assert reply.data[0].embedding == vectors[0].tolist()
    assert reply.usage.prompt_tokens > 5


@pytest.mark.parametrize(
    "fields", [{"input": ""}, {"input": [[1, 2]]}, {"input": "rent " * 520}, {"dimensions": 256}]
)
def test_invalid_embedding_request_is_refused(ana, fields):
    reply = ana.request_json("POST", "/v1/embeddings", {"input": "Rent"} | fields, 400)
    assert reply["error"]["param"] in fields

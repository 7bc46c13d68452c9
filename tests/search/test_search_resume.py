"""A resume of a file_search response by Last-Event-ID repeats no event."""

from api_support import read_events
from library_support import LibraryUser


def resume_after_first_token(cluster, uses_search):
    """Returns the sequence numbers of the resumed stream, and those that follow token 0."""
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    user.upload_file(matter_id, b"The rent is $500 for the office.\n")
    body = {"input": "What is the rent?", "stream": True, "max_output_tokens": 8, "min_tokens": 8}
    if uses_search:
        body["tools"] = [{"type": "file_search", "vector_store_ids": [matter_id]}]
    with user.open_url("POST", "/v1/responses", body) as response:
        events = list(read_events(response))
    response_id = events[0]["response"]["id"]
    token_number = next(event["sequence_number"] for event in events if "seqsplit" in event)
    path = f"/v1/responses/{response_id}?stream=true"
    with user.open_url("GET", path, headers={"Last-Event-ID": f"{response_id}:0"}) as response:
        numbers = [event["sequence_number"] for event in read_events(response)]
    return numbers, list(range(token_number + 1, len(events)))


def test_resume_with_file_search_starts_after_the_last_event(cluster):
    numbers, expected_numbers = resume_after_first_token(cluster, uses_search=True)
    assert numbers == expected_numbers, (numbers, expected_numbers)


def test_resume_without_file_search_starts_after_the_last_event(cluster):
    numbers, expected_numbers = resume_after_first_token(cluster, uses_search=False)
    assert numbers == expected_numbers

"""The README's known issues that concern the text which a deletion leaves."""

from api_support import CHAT_PATH, build_chat_body
from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser


@mark_known_issue("a matter's deletion writes no marker for each of its files")
def test_deletion_of_a_matter_erases_the_steps_of_a_private_review(cluster):
    ana = LibraryUser(cluster, "Ana")
    matter_id = ana.create_matter()
    documents = [{"file_id": ana.upload_file(matter_id, b"The rent is 5.")["id"]}]
    body = {"documents": documents, "columns": [{"question": "Rent?"}]}
    review_id = ana.request_json("POST", "/v1/reviews", body)["id"]
    ana.request_json("POST", f"/v1/reviews/{review_id}/run", {})
    assert ana.request_json("GET", "/v1/records")["data"]
    ana.request_json("DELETE", f"/v1/vector_stores/{matter_id}")
    records = ana.request_json("GET", "/v1/records")["data"]
    check_known_issue(records == [], f"{len(records)} records remain")


@mark_known_issue("only a hash of the earlier messages links such a follow-up to a turn")
def test_deletion_of_a_turn_names_a_follow_up_with_an_edited_answer(cluster):
    ana = LibraryUser(cluster, "Ana")
    body = build_chat_body("The code is 4711.")
    first_id = ana.request_json("POST", CHAT_PATH, body)["id"]
    body["messages"] += [
        {"role": "assistant", "content": "Edited"},
        {"role": "user", "content": "?"},
    ]
    second_id = ana.request_json("POST", CHAT_PATH, body)["id"]
    ids = ana.request_json("DELETE", f"/v1/records/{first_id}")["later_turns"]["ids"]
    check_known_issue(ids == [second_id], f"later_turns.ids is {ids}")

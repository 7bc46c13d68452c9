"""The check of the quotations in a real model's answer by sections."""

from library_support import LibraryUser

SENTENCE = "The Tenant shall pay a rent of $900 on the first day of each month."


def test_answer_lists_the_quotations_that_no_document_has(start_cluster):
    user = LibraryUser(start_cluster(model="ibm-granite/granite-4.0-350m", node_count=2), "Ana")

    def request_answer(text):
        question = 'Reply with exactly: The lease says "pets are welcome".'
        body = {"documents": [{"name": "lease.txt", "text": text}], "question": question}
        review_id = user.request_json("POST", "/v1/reviews", body)["id"]
        results = user.request_json("POST", f"/v1/reviews/{review_id}/run", {})["results"]
        return next(result for result in results if result["type"] == "answer")

    answer = request_answer(SENTENCE)
    [quotation] = answer["unconfirmed_quotations"]
    assert "pets are welcome" in quotation and quotation in answer["method"]
    answer = request_answer(f"{SENTENCE} Pets are welcome.")
    assert answer["unconfirmed_quotations"] == []
    assert "has each of its 1 quotation" in answer["method"], answer

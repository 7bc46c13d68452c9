"""The README's known issues about the instruction for numbers in a schema's prompt."""

import pytest
from api_support import CHAT_PATH, read_prompt
from known_issues import check_known_issue, mark_known_issue

SCHEMA = {"type": "object", "properties": {"name": {"type": "string"}, "value": {"type": "number"}}}


def request_prompt(cluster, text):
    body = {
        "messages": [{"role": "user", "content": text}],
        "response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": SCHEMA}},
        "max_tokens": 1,
    }
    return read_prompt(cluster, cluster.nodes[0].request_json(CHAT_PATH, body)["id"])


@mark_known_issue("a price with three decimals has the same form")
def test_value_of_a_euro_amount_without_a_sentence_is_stated(cluster):
    prompt = request_prompt(cluster, "Miete: 1.250 €")
    check_known_issue("means 1250." in prompt, prompt)


@mark_known_issue("the instruction about thousands separators applies to every number")
def test_decimal_number_beside_an_amount_with_point_groups_is_exempted(cluster):
    prompt = request_prompt(cluster, "The rent is 1.975,50 €. The index is 104.125.")
    assert "means 1975.50." in prompt
    check_known_issue("thousands separators" not in prompt or "means 104.125" in prompt, prompt)


@mark_known_issue("an amount with point groups has the same form and language")
@pytest.mark.parametrize(
    ("text", "value"),
    [("O contrato é regido pela Lei 8.245.", "8245"), ("Son 17.125 pesos por dólar.", "17125")],
    ids=["statute", "decimal point"],
)
def test_no_value_is_stated_for_another_number_in_a_foreign_sentence(cluster, text, value):
    prompt = request_prompt(cluster, text)
    check_known_issue(f"means {value}." not in prompt, prompt)

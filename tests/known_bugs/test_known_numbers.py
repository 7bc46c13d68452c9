"""The known issues about a value that a schema cannot spell as its text does."""

import json

from answers import test_number_values as number_values
from api_support import CHAT_PATH
from known_issues import check_known_issue, mark_known_issue

cluster = number_values.cluster


@mark_known_issue("the property's name does not show that its value is an identifier")
def test_number_with_a_leading_zero_keeps_its_digits(cluster):
    text = "The address is 5 Main St, Newark, NJ 07102. What is the zip code?"
    value = number_values.request_value(cluster, text, "answer", "number", uses_tool=False)
    check_known_issue(value == 7102, value)


@mark_known_issue("RFC 3339 allows only months after years, and the unit follows its digits")
def test_duration_that_omits_a_unit_keeps_its_value(cluster):
    properties = {"duration": {"type": "string", "format": "duration"}}
    schema = {"type": "object", "properties": properties, "required": ["duration"]}
    text = "The period is 1 year and 15 days. What is the period?"
    body = {"messages": [{"role": "user", "content": text}], "temperature": 0, "max_tokens": 40}
    body["response_format"] = {"type": "json_schema", "json_schema": {"schema": schema}}
    message = cluster.nodes[0].request_json(CHAT_PATH, body)["choices"][0]["message"]
    duration = json.loads(message["content"])["duration"]
    check_known_issue(duration in ("P1Y0M15D", "P1Y15D", "P380D"), duration)

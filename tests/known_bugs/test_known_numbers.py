"""The README's known issue about a number that JSON cannot spell as its text does."""

from answers import test_number_values as number_values
from known_issues import check_known_issue, mark_known_issue

cluster = number_values.cluster


@mark_known_issue("the property's name does not show that its value is an identifier")
def test_number_with_a_leading_zero_keeps_its_digits(cluster):
    text = "The address is 5 Main St, Newark, NJ 07102. What is the zip code?"
    value = number_values.request_value(cluster, text, "answer", "number", uses_tool=False)
    check_known_issue(value == 7102, value)

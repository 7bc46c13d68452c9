"""The README's known issue that concerns the routing probe."""

from api_support import SAMPLES_DIRECTORY
from known_issues import check_known_issue, mark_known_issue
from routing_benchmark.layouts import build_page_content, find_selection_obstacle
from seqsplit_client import Client


@mark_known_issue("the routing probe takes some exhaustive questions for lookups")
def test_question_whose_answers_can_be_anywhere_is_not_selected(start_cluster):
    model = "ibm-granite/granite-4.0-350m"
    cluster = start_cluster("--selection-floor", 0.85, model=model, node_count=2)
    client = Client(cluster.nodes[0].url, cluster.api_key)
    contract = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()

    def find_obstacle(question):
        content = build_page_content(contract, question)
        return find_selection_obstacle(client, [{"role": "user", "content": content}])

    assert find_obstacle("What are the payment terms?") is None
    check_known_issue(find_obstacle("Who can terminate, and why?"), "passages were selected")

"""The known issues that concern the routing probe."""

import pytest
from api_support import SAMPLES_DIRECTORY
from known_issues import check_known_issue, mark_known_issue
from local_cluster import LocalCluster
from routing_benchmark.layouts import build_page_content, find_selection_obstacle
from seqsplit_client import Client


@pytest.fixture(scope="module")
def find_obstacle(tmp_path_factory):
    """Returns a function that returns why no passages are selected for a question, or None."""
    directory = tmp_path_factory.mktemp("routing") / "cluster"
    model = "ibm-granite/granite-4.0-350m"
    contract = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
    with LocalCluster(directory, "--selection-floor", 0.85, model=model, node_count=2) as cluster:
        client = Client(cluster.nodes[0].url, cluster.api_key)
        yield lambda question: find_selection_obstacle(
            client, [{"role": "user", "content": build_page_content(contract, question)}]
        )


@mark_known_issue("the routing probe takes some exhaustive questions for lookups")
def test_question_whose_answers_can_be_anywhere_is_not_selected(find_obstacle):
    assert find_obstacle("What are the payment terms?") is None
    check_known_issue(find_obstacle("Who can terminate, and why?"), "passages were selected")

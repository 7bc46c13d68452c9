"""The known issue in README.md that concerns large settings on slow links."""

import os

import pytest
from known_issues import check_known_issue, mark_known_issue
from models.test_self_calibration import SETTINGS_PATH
from recovery.test_links import get_node, start_testbed


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@mark_known_issue("the transfer takes about as long as its timeout", is_strict=False)
def test_large_setting_is_stored_over_slow_links():
    with start_testbed("random:tiny,positions=1024", 3) as testbed:
        for index in range(3):
            testbed.set_link(f"node{index}", rate_mbit=0.5)
        documents = [f"{index}. " + "Clause 4711 applies. " * 2700 for index in range(9)]
        body = {"calibration": {"documents": documents}}
        # The client is on the node's host, because a saturated link drops its ARP requests.
        with (
            testbed.enter_host("node0"),
            get_node(testbed, 0).open_url(SETTINGS_PATH, body) as response,
        ):
            check_known_issue(response.status != 503, response.read())
            assert response.status == 200

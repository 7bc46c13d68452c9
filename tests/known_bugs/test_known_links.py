"""The known issues that concern slow and broken links."""

import os

import pytest
from known_issues import check_known_issue, mark_known_issue, run_disabled_test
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


@mark_known_issue("only a node's own reply ends the wait for its lease")
def test_change_beside_a_cut_link_takes_less_than_a_lease():
    output = run_disabled_test("catalog_test", "ChangeBesideACutLinkIsConfirmed*")
    check_known_issue("it awaits the end of a lease" not in output, output)
    assert "PASSED  ] 1 test" in output

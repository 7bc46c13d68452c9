"""A large setting is stored although its transfer outlasts a lease."""

import os

import pytest
from local_cluster import wait_until
from models.test_self_calibration import SETTINGS_PATH

from recovery.test_links import get_node, read_link_rates, start_testbed


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_large_setting_is_stored_although_its_transfer_outlasts_a_lease():
    with start_testbed("random:tiny,positions=1024", 3) as testbed:
        # The first probes are sized for the fast links, and would saturate the slow ones.
        wait_until(lambda: min(map(min, read_link_rates(testbed).values())) > 150)
        for index in range(3):
            testbed.set_link(f"node{index}", rate_mbit=1.5)
        documents = [f"{index}. " + "Clause 4711 applies. " * 2700 for index in range(9)]
        body = {"calibration": {"documents": documents}}
        # The client is on the node's host, because a saturated link drops its ARP requests.
        with (
            testbed.enter_host("node0"),
            get_node(testbed, 0).open_url(SETTINGS_PATH, body) as response,
        ):
            assert response.status == 200, response.read()

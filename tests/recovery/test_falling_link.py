"""Streams continue while a link that carries prefills and standby copies falls to 20 Mbit/s."""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import read_events
from local_cluster import wait_until

from recovery.test_full_cache import WIDE_MODEL, build_body, open_admitted_request
from recovery.test_links import get_node, start_testbed

# The duration of a job's lease. The scenario `falling_link` checks the target of 1 s, which a
# loaded host can miss.
MAX_PAUSE_S = 3


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_link_that_falls_to_20_mbit_pauses_no_stream_for_a_lease():
    with start_testbed(WIDE_MODEL + ",positions=8192", 3) as testbed:
        nodes = [get_node(testbed, index) for index in range(3)]
        prompt_indexes = itertools.count()
        is_done = threading.Event()
        pauses = [[] for _ in nodes]  # For each node, the end time and duration of each pause.

        def read_streams(index):
            with testbed.enter_host():
                while not is_done.is_set():
                    body = {**build_body(next(prompt_indexes), 1000, 4000), "stream": True}
                    with open_admitted_request(nodes[index], body) as response:
                        times = (time.monotonic() for _ in read_events(response))
                        for start_time, end_time in itertools.pairwise(times):
                            pauses[index].append((end_time, end_time - start_time))
                            if is_done.is_set():
                                break

        def request_prefills():
            with testbed.enter_host():
                while not is_done.is_set():
                    body = build_body(next(prompt_indexes), 2000, 2)
                    open_admitted_request(nodes[0], body).close()

        with ThreadPoolExecutor(4) as executor:
            futures = [executor.submit(read_streams, index) for index in range(3)]
            try:
                wait_until(lambda: all(pauses), 120)
                futures.append(executor.submit(request_prefills))
                time.sleep(1)
                fault_time = time.monotonic()
                link = testbed.set_link("node1", rate_mbit=20)
                time.sleep(6)
            finally:
                is_done.set()
            testbed.set_link("node1", rate_mbit=link.rate_mbit)
        for future in futures:
            future.result()
    durations = [
        duration for end_time, duration in itertools.chain(*pauses) if end_time > fault_time
    ]
    assert max(durations) < MAX_PAUSE_S

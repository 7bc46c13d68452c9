"""The known issues that concern membership."""

import re
import time

from known_issues import check_known_issue, mark_known_issue
from local_cluster import run_seqsplit, wait_until
from machine import parse_join_arguments


@mark_known_issue("a node's key is recorded at its first start, and a removal replaces its secret")
def test_node_is_admitted_after_a_removal_between_its_join_and_its_start(create_machine, tmp_path):
    founder, removed, joiner = map(create_machine, ["founder", "removed", "joiner"])
    output = run_seqsplit("init", *founder.flags, "--model", "random:tiny").stdout
    _, address, secret = parse_join_arguments(output)

    def count_running_nodes():
        return run_seqsplit("status", *founder.config, check=False).stdout.count(" up ")

    founder.start_node()
    run_seqsplit("join", address, secret, *removed.flags, "--node-id", "removed")
    removed.start_node()
    wait_until(lambda: count_running_nodes() == 2)
    run_seqsplit("join", address, secret, *joiner.flags)
    run_seqsplit("remove", "removed", "--force", *founder.config)
    wait_until(lambda: count_running_nodes() == 1)
    with open(tmp_path / "joiner.log", "w") as log:
        joiner.start_node(stderr=log)
    deadline = time.monotonic() + 10
    while count_running_nodes() < 2 and time.monotonic() < deadline:
        time.sleep(0.2)
    is_admitted = count_running_nodes() == 2
    if not is_admitted:
        remedy = "run the command that `seqsplit join-command` prints on a member"
        wait_until(lambda: remedy in (tmp_path / "joiner.log").read_text())
        assert remedy in run_seqsplit("doctor", *joiner.config, check=False).stdout
        flags = [*joiner.config, "--api-key", re.search(r"sk-\w+", output)[0]]
        wait_until(lambda: remedy in run_seqsplit("status", *flags, check=False).stderr)
    check_known_issue(is_admitted, "the joined node is not admitted")

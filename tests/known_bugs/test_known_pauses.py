"""The known issue in README.md that pauses a stream, in the simulated office with the 8B model."""

from known_issues import check_known_issue, mark_known_issue
from recovery.test_simulated_office import MAX_PAUSE_S, measure_longest_pause_s


@mark_known_issue("a side of a partition without the context has to recompute it")
def test_partition_pauses_a_whole_contract_briefly(tmp_path):
    commands = ["isolate owner", "isolate standby", "isolate n4", "wait 20"]
    pause_s = measure_longest_pause_s(tmp_path, *commands)
    check_known_issue(pause_s <= MAX_PAUSE_S, f"pause_s is {pause_s}")

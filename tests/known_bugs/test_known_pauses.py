"""The known issues in README.md that pause a stream, in the simulated office with the 8B model."""

import re
import subprocess

from known_issues import check_known_issue, mark_known_issue
from local_cluster import BINARY_PATH

# The target for a stream without a ready standby.
MAX_PAUSE_S = 4
SET_UP = """\
cluster office is_compressed=1
request alice tokens=12000 deadline_s=120 answer=3000 gateway=n5
await alice event=standby
alias owner client=alice role=owner
alias standby client=alice role=standby
"""


def check_longest_pause(tmp_path, *commands):
    path = tmp_path / "pause.scenario"
    path.write_text(SET_UP + "\n".join([*commands, "report alice"]))
    command = [BINARY_PATH.with_name("simulate"), "--scenario", path]
    trace = subprocess.run(command, capture_output=True, text=True).stdout
    assert "streaming=1" in trace and not re.search("FAILED|TIMEOUT", trace), trace
    pause_s = float(re.search(r"pause_s=(\S+)", trace).group(1))
    check_known_issue(pause_s <= MAX_PAUSE_S, f"pause_s is {pause_s}")


@mark_known_issue("a context without a copy is recomputed")
def test_crash_without_a_ready_standby_pauses_briefly(tmp_path):
    check_longest_pause(tmp_path, "crash standby", "wait 1", "crash owner", "wait 20")


@mark_known_issue("a node that was off has to fetch or recompute the context")
def test_crash_just_after_the_standbys_restart_pauses_briefly(tmp_path):
    check_longest_pause(
        tmp_path, "crash standby", "wait 1", "start standby", "wait 1", "crash owner", "wait 20"
    )


@mark_known_issue("a side of a partition without the context has to recompute it")
def test_partition_pauses_a_whole_contract_briefly(tmp_path):
    check_longest_pause(tmp_path, "isolate owner", "isolate standby", "isolate n4", "wait 20")

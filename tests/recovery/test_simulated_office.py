"""Pauses and moves in the simulated office with the 8B model."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from local_cluster import BINARY_PATH

ROOT_DIRECTORY = Path(__file__).parents[2]
SIMULATOR_PATH = BINARY_PATH.with_name("simulate")
# The target for a stream without a ready standby.
MAX_PAUSE_S = 4
SET_UP = """\
cluster office is_compressed=1
request alice tokens=12000 deadline_s=120 answer=3000 gateway=n5
await alice event=standby
alias owner client=alice role=owner
alias standby client=alice role=standby
"""


def measure_longest_pause_s(tmp_path, *commands):
    path = tmp_path / "pause.scenario"
    path.write_text(SET_UP + "\n".join([*commands, "report alice"]))
    command = [SIMULATOR_PATH, "--scenario", path]
    trace = subprocess.run(command, capture_output=True, text=True).stdout
    assert "streaming=1" in trace and not re.search("FAILED|TIMEOUT", trace), trace
    return float(re.search(r"pause_s=(\S+)", trace).group(1))


def test_crash_without_a_ready_standby_pauses_briefly(tmp_path):
    commands = ["crash standby", "wait 1", "crash owner", "wait 20"]
    assert measure_longest_pause_s(tmp_path, *commands) <= MAX_PAUSE_S


def test_crash_just_after_the_standbys_restart_pauses_briefly(tmp_path):
    commands = ["crash standby", "wait 1", "start standby", "wait 1", "crash owner", "wait 20"]
    assert measure_longest_pause_s(tmp_path, *commands) <= MAX_PAUSE_S


def test_partition_after_the_spares_are_copied_pauses_a_whole_contract_briefly(tmp_path):
    commands = ["wait 15", "isolate owner", "isolate standby", "isolate n4", "wait 20"]
    assert measure_longest_pause_s(tmp_path, *commands) <= MAX_PAUSE_S


# With these seeds, the scheduler first advises an owner whose sessions have all just moved.
@pytest.mark.parametrize("seed", ["1", "2", "4"])
def test_laptop_gets_a_session_of_an_owner_that_can_move_one(seed):
    path = ROOT_DIRECTORY / "src/simulator/scenarios/laptop.scenario"
    command = [SIMULATOR_PATH, "--scenario", path, "--seed", seed]
    assert subprocess.run(command, capture_output=True, text=True).stdout == path.read_text()


def test_simulated_fault_table_has_a_row_for_the_selected_trials():
    command = [sys.executable, ROOT_DIRECTORY / "tools/simulate_fault_table.py"]
    command += ["--simulate", SIMULATOR_PATH, "--seed-count", "1", "--session-count", "2"]
    command += ["--trials", "/crash/n[01]", "--window-s", "5"]
    rows = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    assert len(rows) == 3 and rows[2].startswith("| crash | 2 of 2 in 2 s |"), rows


def run_scenario(*commands):
    """Simulates `commands`, and returns the metrics of the clients named alice."""
    with tempfile.NamedTemporaryFile("w") as file:
        print(*commands, "report alice", sep="\n", file=file, flush=True)
        command = [SIMULATOR_PATH, "--scenario", file.name]
        trace = subprocess.run(command, capture_output=True, text=True).stdout
    assert not re.search("FAILED|TIMEOUT", trace), trace
    report = trace.rpartition("report alice")[2]
    return {name: float(value) for name, value in re.findall(r"(\w+)=(\S+)", report)}


@pytest.mark.parametrize("options", ["answer=60", "answer=150 is_flex=1 deadline_s=86400"])
def test_answer_leaves_a_node_that_is_50_times_slower(options):
    metrics = run_scenario(
        "cluster office machines=3",
        f"request alice tokens=600 {options}",
        "await alice event=token",
        "alias owner client=alice role=owner",
        "cpu owner share=0.02",
        "wait 90",
    )
    assert metrics["streaming"] == 0, metrics


def test_no_single_crash_makes_a_workers_session_recompute_its_prompt():
    for index in range(3):
        metrics = run_scenario(
            "cluster firm machines=3 lent=1",
            *(f"cpu n{index} share=0.4" for index in range(3)),
            "wait 20",
            f"request alice tokens=1200 deadline_s=30 answer=400 gateway=n{(index + 1) % 3}",
            "await alice event=standby",
            f"crash n{index}",
            "wait 20",
        )
        assert metrics["pause_s"] <= 2, metrics

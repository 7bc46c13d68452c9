"""The README's known issues of admission and moves, in the simulated office with the 8B model."""

import re
import subprocess

import pytest
from known_issues import check_known_issue, mark_known_issue
from recovery.test_simulated_office import SIMULATOR_PATH


@pytest.fixture
def run_scenario(tmp_path):
    """Returns a function that simulates `commands`, and returns the metrics of the clients."""

    def simulate(*commands):
        path = tmp_path / "known.scenario"
        path.write_text("\n".join([*commands, "report alice"]))
        command = [SIMULATOR_PATH, "--scenario", path]
        trace = subprocess.run(command, capture_output=True, text=True).stdout
        assert not re.search("FAILED|TIMEOUT", trace), trace
        report = trace.rpartition("report alice")[2]
        return {name: float(value) for name, value in re.findall(r"(\w+)=(\S+)", report)}

    return simulate


@mark_known_issue("no session with under 64 tokens left moves, and no flex session")
@pytest.mark.parametrize("options", ["answer=60", "answer=150 is_flex=1 deadline_s=86400"])
def test_answer_leaves_a_node_that_is_50_times_slower(run_scenario, options):
    metrics = run_scenario(
        "cluster office machines=3",
        f"request alice tokens=600 {options}",
        "await alice event=token",
        "alias owner client=alice role=owner",
        "cpu owner share=0.02",
        "wait 90",
    )
    check_known_issue(metrics["streaming"] == 0, metrics)


@mark_known_issue("a worker can select its own parent as its session's only standby")
def test_no_single_crash_makes_a_workers_session_recompute_its_prompt(run_scenario):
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
        check_known_issue(metrics["pause_s"] <= 2, metrics)


@mark_known_issue("a repeat keeps its admission, although the failover has used its slack")
def test_first_token_is_not_late_after_the_loss_of_the_gateway(run_scenario):
    for delay_s in (0.5, 1, 1.5):
        metrics = run_scenario(
            "cluster office",
            "request alice tokens=3000 key=k gateway=n1",
            f"wait {delay_s}",
            "crash n1",
            "await alice event=end",
        )
        check_known_issue(metrics["late"] == 0, metrics)


@mark_known_issue("a plan without the slow link no longer meets the deadline")
def test_admitted_request_is_answered_after_a_link_falls_to_20_mbit(run_scenario):
    metrics = run_scenario(
        "cluster office",
        "request alice tokens=3000 gateway=n1",
        "wait 0.3",
        "alias first client=alice role=0",
        "link first mbit=20",
        "await alice event=end",
    )
    check_known_issue(metrics["busy"] == 0, metrics)


@mark_known_issue("a task cannot move, so a slow first slice restarts the whole prompt")
def test_late_slowdown_does_not_double_a_prefill_of_37_s(run_scenario):
    metrics = run_scenario(
        "cluster office has_coarse_summary=1",
        *(f"cpu n{index} share=0.25" for index in range(6)),
        "wait 5",
        "request alice tokens=12000 deadline_s=300 answer=1",
        "wait 20",
        "alias first client=alice role=0",
        "cpu first share=0.05 is_measured=0",
        "await alice event=end timeout_s=250",
    )
    check_known_issue(metrics["first_token_s"] < 60, metrics)


@mark_known_issue("the summaries of plans that span both floors saturate the uplink")
def test_two_floors_with_a_slow_uplink_answer_5000_requests_an_hour(run_scenario):
    metrics = run_scenario(
        "cluster firm lent=64 uplink_mbit=100 is_compressed=1",
        "wait 90",
        "traffic alice count=40 interval_s=0.72 tokens=1600 answer=20",
        "wait 40",
    )
    check_known_issue(metrics["on_time"] >= 38, metrics)

"""The README's known issues of admission and moves, in the simulated office with the 8B model."""

import subprocess

from known_issues import check_known_issue, mark_known_issue
from recovery.test_simulated_office import SIMULATOR_PATH, run_scenario


@mark_known_issue("a repeat keeps its admission, although the failover has used its slack")
def test_first_token_is_not_late_after_the_loss_of_the_gateway():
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
def test_admitted_request_is_answered_after_a_link_falls_to_20_mbit():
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
def test_late_slowdown_does_not_double_a_prefill_of_37_s():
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
def test_two_floors_with_a_slow_uplink_answer_5000_requests_an_hour():
    metrics = run_scenario(
        "cluster firm lent=64 uplink_mbit=100 is_compressed=1",
        "wait 90",
        "traffic alice count=40 interval_s=0.72 tokens=1600 answer=20",
        "wait 40",
    )
    check_known_issue(metrics["on_time"] >= 38, metrics)


@mark_known_issue("no node reports that relayed chunks wait in a parent's queue", is_strict=False)
def test_overloaded_workers_report_no_stall(tmp_path):
    path = tmp_path / "overload.scenario"
    commands = [
        "cluster firm machines=3 lent=12 uplink_mbit=100",
        "wait 30",
        "traffic a count=10 interval_s=1 tokens=8000 answer=50 deadline_s=200",
        "traffic b count=30 interval_s=2 is_random=1 tokens=1500 answer=50",
        "wait 60",
    ]
    path.write_text("\n".join(commands))
    command = [SIMULATOR_PATH, "--verbose", "--seed", "2", "--scenario", path]
    log = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    assert b"FAILED" not in log
    stall_count = log.count(b": no chunk arrives\n")
    check_known_issue(stall_count == 0, f"{stall_count} jobs stalled")

"""The known issues of admission and moves, in the simulated office with the 8B model."""

import subprocess

from known_issues import check_known_issue, mark_known_issue, run_disabled_test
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


@mark_known_issue("an idle cluster admits a request whose prediction leaves no margin")
def test_admitted_request_is_answered_by_processors_that_are_7_percent_slower():
    commands = [
        "cluster office",
        "wait 5",
        *(f"cpu n{index} share=0.93 is_measured=0" for index in range(6)),
        "request alice tokens=3000 answer=1 deadline_s=2.6",
    ]
    is_refused_at_once = run_scenario(*commands, "wait 0.5")["busy"] == 1
    metrics = run_scenario(*commands, "await alice event=end")
    check_known_issue(is_refused_at_once or metrics["busy"] == 0, metrics)


@mark_known_issue("a prediction omits the time in which a stored context is read")
def test_admitted_request_is_answered_from_a_slow_disk():
    def run_request(*commands):
        return run_scenario(
            "cluster office",
            "prefill document principal=alice tokens=12000 is_stored=1 gateway=n1",
            "wait 60",
            *(f"{verb} n{index}" for verb in ("crash", "start") for index in range(6)),
            "wait 20",
            "offer_context n1",
            "wait 5",
            *commands,
            "request alice tokens=12000 question=20 answer=1",
            "await alice event=end",
        )

    assert run_request()["on_time"] == 1
    metrics = run_request("slow_disk n1")
    check_known_issue(metrics["busy"] == 0, metrics)


@mark_known_issue("a link that slows down during a survey resembles a shared channel")
def test_survey_finds_only_the_nodes_of_a_channel():
    output = run_disabled_test("zones_test", "EverySurveyFindsTheChannel")
    check_known_issue("surveys have wrong zones" not in output, output)
    assert "PASSED  ] 1 test" in output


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


@mark_known_issue(
    "no node reports that chunks wait at a parent or on a shared link", is_strict=False
)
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

"""Plants one bug at a time in the gateway, scheduler or worker, and expects a scenario to fail.

Most of these bugs cost only time, so no checker of the promises would report them.
"""

import subprocess

import pytest
from patched_build import ROOT_DIRECTORY

from checkers.test_simulator_planted_bugs import PlantedBug, build_simulator

SCENARIO_DIRECTORY = ROOT_DIRECTORY / "src/simulator/scenarios"

# By scenario. The last field is a part of the trace that only the bug produces.
PLANTED_BUGS = {
    "hash_mismatch": PlantedBug(
        "cluster/gateway/recovery_policy.cc",
        "entry.second.AcceptsTasks()",
        "entry.second.can_compute",
        "TIMEOUT",
    ),
    "hedge": PlantedBug(
        "cluster/gateway/recovery_policy.cc",
        "IsSignificantlyShorter(predicted_time, remaining_time)",
        "false",
        "FAILED max_first_token_s",
    ),
    "idempotency": PlantedBug(
        "cluster/scheduler/request_table.cc",
        "return {kDuplicate};",
        "continue;",
        "carol: job_assignment job=2",
    ),
    "interrupted_stream": PlantedBug(
        "cluster/scheduler/request_table.cc",
        "== wire::RequestLease::STATE_INTERRUPTED",
        "> wire::RequestLease::STATE_INTERRUPTED",
        "FAILED [recovery]",
    ),
    "lost_gateway": PlantedBug(
        "cluster/worker/worker_job.cc", "gateway_ = gateway;", "", "FAILED max_pause_s"
    ),
}


@pytest.mark.parametrize("scenario_name", PLANTED_BUGS)
def test_scenario_reports_planted_bug(scenario_name, tmp_path):
    bug = PLANTED_BUGS[scenario_name]
    executable_path = build_simulator(bug, tmp_path)
    scenario_path = SCENARIO_DIRECTORY / f"{scenario_name}.scenario"
    result = subprocess.run(
        [executable_path, "--scenario", scenario_path], capture_output=True, text=True
    )
    assert bug.expected_checker in result.stdout

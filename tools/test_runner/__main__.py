"""Runs each pytest file in its own namespaces, on the CPUs of this process's affinity mask."""

import argparse
import os
import signal
import sys
import time
from collections import Counter

from test_runner.jobs import ROOT_DIRECTORY, Job, list_jobs, record_durations
from test_runner.pytest_job import JobResult, run_pytest
from test_runner.sandbox import Sandbox, can_create_namespaces
from test_runner.schedule import CPU_SET_SIZE, run_jobs

BASE_TIMEOUT_S = 600
TIMEOUT_FACTOR = 4


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    """Returns the runner's options and pytest's."""
    parser = argparse.ArgumentParser(
        prog="scripts/run-tests", description=__doc__, epilog="Options after -- go to pytest."
    )
    parser.add_argument("targets", nargs="*", help="directories, files or node IDs; default: tests")
    parser.add_argument("--repeat", type=int, default=1, help="runs of each target")
    parser.add_argument("--timeout-s", type=float, help="replaces each file's deadline")
    parser.add_argument("--record", action="store_true", help="update tests/durations.json")
    parser.add_argument("--show-output", action="store_true", help="also for files that pass")
    parser.add_argument(
        "--no-namespaces", action="store_true", help="give each file only a process group"
    )
    end_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    return parser.parse_args(sys.argv[1:end_index]), sys.argv[end_index + 1 :]


def compute_timeout_s(job: Job, cpus: list[int]) -> float:
    slowdown = max(1, CPU_SET_SIZE / len(cpus))
    return (BASE_TIMEOUT_S + TIMEOUT_FACTOR * job.expected_duration_s) * slowdown


def format_progress(result: JobResult) -> str:
    duration_s, cpu_time_s = result.command.duration_s, result.command.cpu_time_s
    status = "FAILED" if result.failures else "ok"
    line = f"{status:6} {duration_s:4.0f} s {cpu_time_s / duration_s:4.1f} CPUs {result.job.target}"
    return "\n    ".join([line, *result.failures])


def print_summary(results: list[JobResult], shows_all_output: bool, duration_s: float) -> None:
    for result in results:
        if result.failures or shows_all_output:
            print(f"\n===== Output of {result.job.target} =====\n{result.output}")
    skip_counts = Counter(reason for result in results for reason in result.skip_reasons)
    for reason, count in skip_counts.most_common():
        print(f"SKIPPED [{count}] {reason}")
    failures = [failure for result in results for failure in result.failures]
    for failure in failures:
        print(f"FAILED {failure}")
    # Nodes refuse writes on a full disk, which fails unrelated tests.
    free_disk_bytes = min((result.free_disk_bytes for result in results), default=0)
    print(f"Lowest free space for temporary directories: {free_disk_bytes / 1e9:.1f} GB")
    expected_failure_count = sum(result.expected_failure_count for result in results)
    print(f"{len(results)} files in {duration_s:.0f} s, {expected_failure_count} expected failures")
    passed_count = sum(result.passed_count for result in results)
    print(f"{passed_count} passed, {len(failures)} failed, {skip_counts.total()} skipped")


def main() -> int:
    options, pytest_options = parse_arguments()
    jobs = list_jobs(options.targets or [str(ROOT_DIRECTORY / "tests")]) * options.repeat
    sandbox = Sandbox(uses_namespaces=not options.no_namespaces and can_create_namespaces())
    if not sandbox.uses_namespaces:
        print("Without namespaces, the files share the network and /dev/shm.")
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: sandbox.cancel_commands())
    results: list[JobResult] = []

    def run_job(job: Job, cpus: list[int]) -> None:
        if sandbox.is_cancelled():
            return
        timeout_s = options.timeout_s or compute_timeout_s(job, cpus)
        result = run_pytest(sandbox, job, cpus, timeout_s, pytest_options)
        results.append(result)
        print(f"[{len(results)}/{len(jobs)}] {format_progress(result)}\n", end="", flush=True)

    start_time = time.monotonic()
    run_jobs(jobs, sorted(os.sched_getaffinity(0)), run_job)
    print_summary(results, options.show_output, time.monotonic() - start_time)
    if options.record:
        record_durations({r.job.target: r.command.duration_s for r in results if not r.failures})
    has_tests = any(r.passed_count or r.skip_reasons or r.expected_failure_count for r in results)
    has_failures = any(result.failures for result in results)
    return 1 if has_failures or not has_tests or sandbox.is_cancelled() else 0


if __name__ == "__main__":
    sys.exit(main())

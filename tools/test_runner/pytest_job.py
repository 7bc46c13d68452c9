"""Runs pytest on one job, and collects its results before its directory is deleted."""

import contextlib
import re
import shutil
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from test_runner.jobs import ROOT_DIRECTORY, Job
from test_runner.sandbox import CommandResult, Sandbox

NO_TESTS_EXIT_CODE = 5
TIMEOUT_EXIT_CODE = 124
MAX_OUTPUT_SIZE = 60_000
MAX_LOG_SIZE = 6_000
MAX_LOG_COUNT = 3


@dataclass
class JobResult:
    job: Job
    command: CommandResult
    free_disk_bytes: int  # Before the job's directory was deleted.
    passed_count: int = 0
    expected_failure_count: int = 0
    skip_reasons: list[str] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)  # One line for each failed test.
    output: str = ""


def read_shortened_text(path: Path, max_size: int) -> str:
    """Returns the file's first and last `max_size` / 2 bytes."""
    omitted_size = path.stat().st_size - max_size
    with path.open("rb") as file:
        content = file.read(max_size // 2)
        if omitted_size > 0:
            file.seek(omitted_size, 1)
            content += b"\n[%d bytes omitted]\n" % omitted_size
        return (content + file.read()).decode(errors="replace")


def add_junit_results(path: Path, result: JobResult) -> None:
    file_name = result.job.target.partition("::")[0]
    for case in ElementTree.parse(path).iter("testcase"):
        if problems := case.findall("failure") + case.findall("error"):
            message = problems[0].get("message", "").partition("\n")[0][:200]
            result.failures.append(f"{file_name}::{case.get('name')} - {message}")
        elif (skip := case.find("skipped")) is None:
            result.passed_count += 1
        elif skip.get("type") == "pytest.xfail":
            result.expected_failure_count += 1
        else:
            result.skip_reasons.append(skip.get("message", ""))


def add_abnormal_exit(cause: str, directory: Path, result: JobResult) -> None:
    """Adds one failure, and the newest logs, which no fixture's teardown has printed."""
    started_tests = re.findall(r"^\S*\.py(::\S+)", result.output, re.MULTILINE)
    test_name = started_tests[-1] if started_tests else ""
    result.failures.append(f"{result.job.target.partition('::')[0]}{test_name} - {cause}")
    log_paths = [path for path in directory.glob("*/*.log") if not path.parent.is_symlink()]
    for path in sorted(log_paths, key=lambda path: path.stat().st_mtime)[-MAX_LOG_COUNT:]:
        result.output += f"\n--- {path.relative_to(directory)} ---\n"
        result.output += read_shortened_text(path, MAX_LOG_SIZE)


def run_pytest(
    sandbox: Sandbox, job: Job, cpus: list[int], timeout_s: float, pytest_options: list[str]
) -> JobResult:
    # The name is short because the path of a Unix socket has at most 107 bytes.
    with tempfile.TemporaryDirectory(prefix="t", ignore_cleanup_errors=True) as directory_name:
        directory = Path(directory_name)
        junit_path, output_path = directory / "junit.xml", directory / "output.txt"
        command = [sys.executable, "-m", "pytest", job.target, "--verbose", "-pno:cacheprovider"]
        command += [f"--basetemp={directory / 'pytest'}", f"--junitxml={junit_path}"]
        command_result = sandbox.run_command(
            [*command, *pytest_options],
            cpus=cpus,
            timeout_s=timeout_s,
            needs_host_network=job.needs_host_network,
            working_directory=ROOT_DIRECTORY,
            temporary_directory=directory,
            output_path=output_path,
        )
        result = JobResult(job, command_result, shutil.disk_usage(directory).free)
        result.output = read_shortened_text(output_path, MAX_OUTPUT_SIZE)
        # A killed pytest leaves no report or a partial one, and its exit code fails the job.
        with contextlib.suppress(FileNotFoundError, ElementTree.ParseError):
            add_junit_results(junit_path, result)
        if command_result.exit_code not in (0, NO_TESTS_EXIT_CODE) and not result.failures:
            cause = f"pytest exited with code {command_result.exit_code}"
            if command_result.exit_code == TIMEOUT_EXIT_CODE:
                cause = f"the file exceeded its deadline of {timeout_s:.0f} s"
            elif sandbox.is_cancelled():
                cause = "the run was cancelled"
            add_abnormal_exit(cause, directory / "pytest", result)
        return result

"""Marks the tests of the known issues."""

import subprocess
import time

import pytest
from local_cluster import BINARY_PATH


class KnownIssueError(AssertionError):
    """The only expected failure, so that a failed assertion in a test's set-up fails the run."""


def mark_known_issue(reason, is_strict=True):
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=is_strict)


def check_known_issue(is_correct, observation):
    if not is_correct:
        raise KnownIssueError(observation)


def run_disabled_test(program_name, test_name):
    """Returns the output of the disabled C++ test that shows a known issue."""
    command = [BINARY_PATH.with_name(program_name), "--gtest_also_run_disabled_tests"]
    command.append(f"--gtest_filter=*{test_name}")
    return subprocess.run(command, capture_output=True, text=True).stdout


def poll_until(get_result, timeout_s):
    """Returns the first true result, or the last false one after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result

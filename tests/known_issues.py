"""Marks the tests of the known issues in README.md."""

import pytest


class KnownIssueError(AssertionError):
    """The only expected failure, so that a failed assertion in a test's set-up fails the run."""


def mark_known_issue(reason, is_strict=True):
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=is_strict)


def check_known_issue(is_correct, observation):
    if not is_correct:
        raise KnownIssueError(observation)

"""The checker accepts resource use that levels off, and reports planted growth and leaks."""

import pytest
from faults.history import build_history
from faults.resources import (
    ALLOCATED_MEMORY,
    DISK_USE,
    JUDGED_NAMES,
    OPEN_FILES,
    SPAN_FILES,
    check_resources,
    describe_resources,
)

MB = 1 << 20


def build_sampled_history(name, compute_value, duration_s=3600, retention_s=600):
    """node0 has compute_value(time_s) for `name`. node1 has a constant, lower value."""
    events = [{"type": "settings", "time_s": 0, "retention_s": retention_s}]
    for time_s in range(0, duration_s + 1, 5):
        for node_id, value in (("node0", compute_value(time_s)), ("node1", 50)):
            fields = {"node_id": node_id, "values": {name: value}}
            events.append({"type": "sample", "time_s": time_s, **fields})
    return build_history(events)


def list_broken_promises(history):
    return [violation.promise for violation in check_resources(history)]


@pytest.mark.parametrize("name", JUDGED_NAMES)
@pytest.mark.parametrize(
    ("compute_value", "expected_promises"),
    [
        pytest.param(lambda time_s: min(time_s, 1200), [], id="warm-up"),
        pytest.param(lambda time_s: 500 if 3000 < time_s < 3100 else 100, [], id="burst"),
        pytest.param(lambda time_s: 110 if time_s > 2400 else 100, [], id="at-the-limit"),
        pytest.param(lambda time_s: 111 if time_s > 2400 else 100, ["growth"], id="past-the-limit"),
        pytest.param(lambda time_s: 100 + time_s / 60, ["growth"], id="linear"),
    ],
)
def test_growth_after_the_warm_up_is_a_violation(name, compute_value, expected_promises):
    assert list_broken_promises(build_sampled_history(name, compute_value)) == expected_promises


@pytest.mark.parametrize(
    ("name", "duration_s", "retention_s", "is_judged"),
    [
        (DISK_USE, 3600, 1200, True),
        (DISK_USE, 3600, 1201, False),
        (DISK_USE, 3600, 0, False),
        (OPEN_FILES, 1800, 0, True),
        (OPEN_FILES, 1795, 0, False),
    ],
)
def test_report_says_when_a_run_is_too_short_to_judge(name, duration_s, retention_s, is_judged):
    history = build_sampled_history(name, lambda time_s: time_s, duration_s, retention_s)
    [line] = [line for line in describe_resources(history) if line.startswith(name)]
    assert list_broken_promises(history) == (["growth"] if is_judged else [])
    assert line.endswith("not judged") != is_judged


@pytest.mark.parametrize(
    ("increases", "expected_promises"),
    [
        ({ALLOCATED_MEMORY: 64 * MB, OPEN_FILES: 4}, []),
        ({ALLOCATED_MEMORY: 900 * MB, "cache_bytes": 900 * MB}, []),
        ({ALLOCATED_MEMORY: 65 * MB}, ["leak"]),
        ({OPEN_FILES: 5}, ["leak"]),
    ],
)
def test_idle_node_must_return_to_its_initial_use(increases, expected_promises):
    first_values = {ALLOCATED_MEMORY: 100 * MB, "cache_bytes": 0, OPEN_FILES: 60}
    last_values = {name: value + increases.get(name, 0) for name, value in first_values.items()}
    events = [
        {"type": "idle_sample", "time_s": time_s, "node_id": "node0", "values": values}
        for time_s, values in ((0, first_values), (3600, last_values))
    ]
    assert list_broken_promises(build_history(events)) == expected_promises


@pytest.mark.parametrize(
    ("peak_mb", "purged_mb", "expected_promises"),
    [(200, 5, []), (201, 5, ["span_files"]), (200, 6, ["erasure"])],
)
def test_span_files_are_bounded_and_erased_by_a_purge(peak_mb, purged_mb, expected_promises):
    events = [{"type": "memory_budget", "time_s": 0, "byte_count": 100 * MB}]
    for event_type, size_mb in (("sample", 5), ("sample", peak_mb), ("purged_sample", purged_mb)):
        values = {SPAN_FILES: size_mb * MB}
        events.append({"type": event_type, "time_s": 0, "node_id": "node0", "values": values})
    assert list_broken_promises(build_history(events)) == expected_promises

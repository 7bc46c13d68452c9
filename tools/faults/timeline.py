"""Relates a history to the faults that its fault log lists."""

import statistics
from collections import defaultdict

from faults.history import Event, History
from faults.targets import (
    count_generating_sessions,
    list_on_time_flags,
    list_open_streams,
    measure_longest_gap,
)

# A gap that begins this soon after a fault has ended still counts toward that fault.
RECOVERY_WINDOW_S = 15


def measure_fault_gaps(history: History, fault: Event) -> list[float]:
    """Returns the longest gap of each long session's stream that was open when the fault began."""
    start_time_s, end_time_s = fault["start_time_s"], fault["time_s"] + RECOVERY_WINDOW_S
    streams = list_open_streams(history, start_time_s, "session")
    return [measure_longest_gap(r, start_time_s, end_time_s) for r in streams if r.end]


def format_gaps(gap_lists_s: list[list[float]]) -> list[str]:
    """Returns the median gap, and the median and the maximum of each fault's longest gap.

    A fault during which no stream was open has no gap.
    """
    worst_gaps_s = [max(gaps_s) for gaps_s in gap_lists_s if gaps_s]
    if not worst_gaps_s:
        return ["-"] * 3
    median_gap_s = statistics.median(gap for gaps_s in gap_lists_s for gap in gaps_s)
    values_s = median_gap_s, statistics.median(worst_gaps_s), max(worst_gaps_s)
    return [f"{value_s:.2f}" for value_s in values_s]


def describe_faults(history: History) -> list[str]:
    """Returns a table with a row for each kind of fault, or nothing without a fault log."""
    faults_by_name = defaultdict(list)
    for fault in history.faults:
        if fault["time_s"] < history.end_time_s:
            faults_by_name[fault["name"]].append(fault)
    headings = ("count", "min sessions", "median gap", "median worst", "worst gap", "on time")
    rows: list[tuple[str, ...]] = [("fault (gaps in s)", *headings)] if faults_by_name else []
    for name, faults in sorted(faults_by_name.items()):
        gap_lists_s = [measure_fault_gaps(history, fault) for fault in faults]
        flags = [
            flag
            for fault in faults
            for flag in list_on_time_flags(
                history, fault["start_time_s"], fault["time_s"] + RECOVERY_WINDOW_S
            )
        ]
        rows.append(
            (
                name,
                str(len(faults)),
                str(min(count_generating_sessions(history, f["start_time_s"]) for f in faults)),
                *format_gaps(gap_lists_s),
                f"{sum(flags)} of {len(flags)}",
            )
        )
    return [f"{name:<24}" + "".join(f"{cell:>14}" for cell in cells) for name, *cells in rows]

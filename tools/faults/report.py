"""Prints what a history shows."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

from faults.history import Event, History
from faults.resources import describe_resources
from faults.safety import find_violations, is_refused
from faults.targets import (
    Figure,
    get_median_first_token_time,
    list_on_time_flags,
    measure_longest_gap,
    measure_slow_link_admission,
    measure_trial,
)
from faults.timeline import describe_faults

MAX_PRINTED_VIOLATION_COUNT = 40


def format_figure_row(figures: Sequence[Figure | None]) -> str:
    """Formats one figure of several trials. An exclamation mark follows a miss."""
    first = next(figure for figure in figures if figure)
    target = f"{first.comparison} {first.limit:.3g}" if first.comparison else ""
    cells = [
        f"{round(figure.value, 2):g}{'!' if figure.is_missed() else ' '}"
        if figure and figure.value is not None
        else "- "
        for figure in figures
    ]
    return f"  {first.name:<38}{target:<9}" + "".join(f"{cell:>10}" for cell in cells)


def print_row(history: History, row_name: str, trials: Sequence[Event]) -> int:
    """Returns the number of missed targets."""
    labels = ["+".join(name.removeprefix("node") for name in t["node_ids"]) for t in trials]
    print(f"\n{row_name:<40}{'target':<9}" + "".join(f"{label + ' ':>10}" for label in labels))
    print(format_figure_row([Figure("start (s)", round(t["start_time_s"], 1)) for t in trials]))
    columns = [{figure.name: figure for figure in measure_trial(history, t)} for t in trials]
    names = dict.fromkeys(name for column in columns for name in column)
    rows = [[column.get(name) for column in columns] for name in names]
    if row_name == "slow-link":
        complete_trials = [trial for trial in trials if trial["is_complete"]]
        rows += [[figure] for figure in measure_slow_link_admission(history, complete_trials)]
    for row in rows:
        print(format_figure_row(row))
    return sum(bool(figure and figure.is_missed()) for row in rows for figure in row)


def print_traffic(history: History) -> None:
    requests = list(history.requests.values())
    print(f"{history.settings['model']}, {history.end_time_s:.0f} s")
    for kind in dict.fromkeys(request.sent["kind"] for request in requests):
        group = history.list_requests(kind)
        outcomes = Counter("refused" if is_refused(r) else r.get_outcome() for r in group)
        counts = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common())
        print(
            f"  {kind:<10} median first token {get_median_first_token_time(group):5.2f} s; {counts}"
        )
    flags = list_on_time_flags(history, 0, math.inf)
    print(f"  {sum(flags)} of {len(flags)} unseen contracts had their first token on time")
    admitted_count = sum(bool(request.tokens) for request in history.list_requests("new"))
    print(f"  {admitted_count - sum(flags)} were admitted but late")
    gaps_s = [
        measure_longest_gap(request, 0, history.end_time_s)
        for request in requests
        if request.tokens and request.end
    ]
    print(
        f"  {sum(len(request.tokens) for request in requests):,} tokens, "
        f"{sum(len(request.failovers) for request in requests if request.tokens)} failovers, "
        f"{sum(len(request.resume_indices) for request in requests)} witnessed failures, "
        f"{len(history.list_events('read'))} reads, "
        f"{len(history.list_events('delete'))} deletions, "
        f"{len(history.list_events('revocation'))} revocations, "
        f"{len(history.list_events('setting_write'))} setting changes, "
        f"{len(history.list_events('replay'))} replays, "
        f"{len(history.list_events('library_write'))} library changes, "
        f"longest gap {max(gaps_s, default=0):.1f} s"
    )
    print("", *describe_resources(history), sep="\n")


def print_report(history: History) -> bool:
    """Returns whether the history keeps every promise and meets every target."""
    print_traffic(history)
    if history.faults:
        print("", *describe_faults(history), sep="\n")
    trials_by_row = defaultdict(list)
    for trial in history.list_events("trial"):
        trials_by_row[trial["row"]].append(trial)
    miss_count = sum(print_row(history, name, trials) for name, trials in trials_by_row.items())
    violations = find_violations(history)
    print(f"\n{len(violations)} violations, {miss_count} missed targets")
    for promise, count in Counter(violation.promise for violation in violations).items():
        print(f"  {count} of {promise}")
    for promise, request_id, message in violations[:MAX_PRINTED_VIOLATION_COUNT]:
        print(f"  {promise}, request {request_id}: {message}")
    return not violations and not miss_count

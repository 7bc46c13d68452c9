"""The figures of a run, as JSON values and as text."""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from loadgen.runner import Result

PERCENTILES = {"min": 0, "p5": 5, "p50": 50, "p90": 90, "p99": 99, "max": 100}
TARGET_TOKENS_PER_SECOND = 10
PREDICTION_TOLERANCE = 0.15
DISTRIBUTION_LABELS = {
    "first_token_s": "First token (s)",
    "follow_up_first_token_s": "First token of a follow-up (s)",
    "predicted_over_measured": "Predicted / measured first token",
    "tokens_per_second": "Tokens/s per stream",
    "longest_gap_s": "Longest gap per stream (s)",
    "refusal_latency_s": "Refusal latency (s)",
    "prompt_tokens": "Prompt tokens",
    "cached_tokens": "Cached tokens",
    "read_share": "Share of the prompt read",
}
SHARE_LABELS = {
    "admitted_on_time": "Admitted requests on time",
    "follow_ups_on_time": "Follow-ups on time",
    "accurate_predictions": f"Predictions within {PREDICTION_TOLERANCE:.0%}",
    "fast_streams": f"Streams at {TARGET_TOKENS_PER_SECOND} tokens/s or more",
}


def compute_percentiles(optional_values: Iterable[float | None]) -> dict[str, float] | None:
    """Uses the nearest rank, so each percentile is a measured value."""
    values = sorted(value for value in optional_values if value is not None)
    if not values:
        return None
    return {
        name: values[max(0, math.ceil(len(values) * percentile / 100) - 1)]
        for name, percentile in PERCENTILES.items()
    }


def compute_share(conditions: Sequence[bool]) -> float | None:
    return sum(conditions) / len(conditions) if conditions else None


def describe_request(result: Result, origin_s: float, deadline_s: float) -> dict[str, Any]:
    times_s = [token.arrival_time_s for token in result.tokens]
    first_token_s = result.get_first_token_time_s()
    gaps_s = [later - earlier for earlier, later in itertools.pairwise(times_s)]
    predicted_s = result.predicted_first_token_s
    return {
        "conversation_index": result.conversation_index,
        "turn_index": result.turn_index,
        "document": result.document_name,
        "start_time_s": result.start_time_s - origin_s,
        "outcome": result.outcome,
        "error_code": result.error_code,
        "error_message": result.error_message,
        "response_id": result.tokens[0].response_id if result.tokens else None,
        "node_url": result.tokens[0].node_url if result.tokens else None,
        "is_on_time": first_token_s is not None and first_token_s <= deadline_s,
        "first_token_s": first_token_s,
        "predicted_first_token_s": predicted_s,
        "predicted_over_measured": predicted_s and first_token_s and predicted_s / first_token_s,
        "refusal_latency_s": (
            result.end_time_s - result.start_time_s if result.outcome == "refused" else None
        ),
        "token_count": len(times_s),
        "tokens_per_second": len(gaps_s) / sum(gaps_s) if any(gaps_s) else None,
        "longest_gap_s": max(gaps_s, default=None),
        "prompt_tokens": result.usage.get("prompt_tokens"),
        "cached_tokens": result.usage.get("prompt_tokens_details", {}).get("cached_tokens"),
        "read_share": result.read_share,
        "failover_count": result.failover_count,
    }


def build_report(results: Sequence[Result], origin_s: float, deadline_s: float) -> dict[str, Any]:
    """The headline counts the first request of each conversation. A refusal is a miss."""
    requests = [describe_request(result, origin_s, deadline_s) for result in results]
    first_turns = [request for request in requests if request["turn_index"] == 0]
    follow_ups = [request for request in requests if request["turn_index"] > 0]
    admitted = [request for request in first_turns if request["outcome"] != "refused"]

    def list_values(rows: Sequence[Mapping[str, Any]], name: str) -> list[Any]:
        return [row[name] for row in rows if row[name] is not None]

    def count_errors(outcome: str) -> dict[str, int]:
        return dict(Counter(row["error_code"] for row in requests if row["outcome"] == outcome))

    ratios = list_values(first_turns, "predicted_over_measured")
    rates = list_values(requests, "tokens_per_second")
    samples = {
        "follow_up_first_token_s": list_values(follow_ups, "first_token_s"),
        "tokens_per_second": rates,
        "longest_gap_s": list_values(requests, "longest_gap_s"),
        "refusal_latency_s": list_values(requests, "refusal_latency_s"),
    }
    return {
        "deadline_s": deadline_s,
        "origin_s": origin_s,
        "elapsed_s": max((result.end_time_s for result in results), default=origin_s) - origin_s,
        "offered_count": len(first_turns),
        "on_time_count": sum(list_values(first_turns, "is_on_time")),
        "follow_up_count": len(follow_ups),
        "headline_share": compute_share(list_values(first_turns, "is_on_time")),
        "shares": {
            "admitted_on_time": compute_share(list_values(admitted, "is_on_time")),
            "follow_ups_on_time": compute_share(list_values(follow_ups, "is_on_time")),
            "accurate_predictions": compute_share(
                [abs(ratio - 1) <= PREDICTION_TOLERANCE for ratio in ratios]
            ),
            "fast_streams": compute_share([rate >= TARGET_TOKENS_PER_SECOND for rate in rates]),
        },
        "distributions": {
            name: compute_percentiles(
                samples[name] if name in samples else list_values(first_turns, name)
            )
            for name in DISTRIBUTION_LABELS
        },
        "refusals": count_errors("refused"),
        "failures": count_errors("failed"),
        "failover_count": sum(list_values(requests, "failover_count")),
        "requests": requests,
    }


def format_report(report: Mapping[str, Any]) -> str:
    """`report` is build_report's result with "link_bytes" and "verification" added."""
    lines = [
        f"First token within {report['deadline_s']:g} s: {report['headline_share'] or 0:.1%} "
        f"({report['on_time_count']} of {report['offered_count']} offered "
        f"in {report['elapsed_s']:.0f} s)"
    ]
    for name, label in SHARE_LABELS.items():
        if report["shares"][name] is not None:
            lines.append(f"{label}: {report['shares'][name]:.1%}")
    for name in ("refusals", "failures"):
        counts = ", ".join(f"{count} {code}" for code, count in report[name].items())
        lines.append(f"{name.capitalize()}: {counts or 0}")
    failed_requests = [row for row in report["requests"] if row["outcome"] == "failed"]
    lines += [f"  {row['error_message']}" for row in failed_requests[:3]]
    lines.append(f"Failovers: {report['failover_count']}")
    lines += ["", " " * 33 + "".join(f"{name:>8}" for name in PERCENTILES)]
    for name, label in DISTRIBUTION_LABELS.items():
        if values := report["distributions"][name]:
            precision = 0 if values["max"] >= 1000 or values["max"] == 0 else 2
            lines.append(f"{label:33}" + "".join(f"{x:8.{precision}f}" for x in values.values()))
    if report["link_bytes"]:
        lines += ["", f"{'Link':24}{'Sent (MB)':>12}{'Received (MB)':>15}"]
        for name, counts in report["link_bytes"].items():
            sent_mb, received_mb = counts["sent_bytes"] / 1e6, counts["received_bytes"] / 1e6
            lines.append(f"{name:24}{sent_mb:12.1f}{received_mb:15.1f}")
    verification = report["verification"]
    lines += [
        "",
        f"Compared with their records: {verification['compared_count']} responses; "
        f"with the reference: {verification['verified_count']}; "
        f"problems: {len(verification['problems'])}",
        *(f"  {problem}" for problem in verification["problems"]),
    ]
    return "\n".join(lines)

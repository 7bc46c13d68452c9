"""Bounds on the time at which a record expires: a retention period after its last token."""

import math

from faults.history import History, Request
from faults.targets import measure_longest_gap

# From a token's commit to the client's timestamp, in a stream without a gap.
DELIVERY_TIMEOUT_S = 2
# Cluster time does not advance while every node is off, so a record can outlive its period.
EXPIRY_TIMEOUT_S = 60
# The retention period of a record with `store: false`, which its gateway may delete at any time.
TEMPORARY_RETENTION_S = 20


def get_retention_s(history: History) -> float:
    """Returns infinity if the cluster never deletes records."""
    return history.settings.get("retention_s") or math.inf


def may_have_expired(history: History, request: Request, time_s: float) -> bool:
    """The last token may have been stored before a gap that delayed its delivery."""
    if request.is_temporary():
        return True
    retention_s, last_time_s = get_retention_s(history), request.tokens[-1].time_s
    if time_s < request.sent["time_s"] + retention_s:
        return False
    if time_s >= last_time_s + retention_s:
        return True
    delay_s = measure_longest_gap(request, 0, last_time_s) + DELIVERY_TIMEOUT_S
    return time_s >= last_time_s - delay_s + retention_s


def must_have_expired(history: History, request: Request, time_s: float) -> bool:
    retention_s = TEMPORARY_RETENTION_S if request.is_temporary() else get_retention_s(history)
    return time_s > request.tokens[-1].time_s + retention_s + EXPIRY_TIMEOUT_S

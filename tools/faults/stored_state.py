"""Checks what nodes say about old state: replays, keys, settings and record lists."""

from collections import defaultdict
from collections.abc import Iterator

from faults.history import Event, History, Violation
from faults.retention import may_have_expired, must_have_expired

LEASE_DURATION_S = 4


def is_stale(change: Event, query: Event) -> bool:
    """Returns whether `query` got 200 although it began after `change` was confirmed."""
    return bool(query["status"] == 200 and query["start_time_s"] >= change["time_s"])


def check_revocations(history: History) -> Iterator[Violation]:
    revocations = {event["key_id"]: event for event in history.list_events("revocation")}
    for revocation in revocations.values():
        if revocation["status"] not in (200, 404):
            yield Violation("revocation", None, f"the revocation failed: {revocation}")
    for probe in history.list_events("key_probe"):
        revocation = revocations[probe["key_id"]]
        if probe["status"] not in (0, 200, 401) or is_stale(revocation, probe):
            yield Violation("revocation", None, f"{probe} followed {revocation}")


def check_rotations(history: History) -> Iterator[Violation]:
    """A 401 is possible: a rotation that was repeated on another node can take effect twice."""
    for read in history.list_events("rotated_read"):
        if read["status"] not in (200, 401):
            yield Violation("rotation", None, f"the new key cannot read the record: {read}")


def check_settings(history: History) -> Iterator[Violation]:
    """Each value is written once. An unconfirmed write may take effect at any later time."""
    initial_value = round(history.settings["accuracy_floor"], 6)
    initial_write = {"value": initial_value, "status": 200, "start_time_s": 0, "time_s": 0}
    writes = {w["value"]: w for w in [initial_write, *history.list_events("setting_write")]}
    for read in history.list_events("setting_read"):
        if read["status"] == 0:
            continue
        write = writes.get(read.get("value"))
        if not write or write["start_time_s"] > read["time_s"]:
            yield Violation("settings", None, f"no write explains {read}")
        elif write["status"] == 200 and any(
            later["status"] == 200
            and later["start_time_s"] > write["time_s"]
            and is_stale(later, read)
            for later in writes.values()
        ):
            yield Violation("settings", None, f"{read} returned an overwritten value")


def check_minorities(history: History) -> Iterator[Violation]:
    """A node in a fault's `minority_node_ids` answers nothing once its lease has expired."""
    for fault in history.faults:
        for query in history.other_events:
            if (
                query.get("node_id") in fault.get("minority_node_ids", [])
                and query.get("status")
                and query.get("start_time_s", 0) > fault["start_time_s"] + LEASE_DURATION_S
                and query["time_s"] < fault["time_s"]
            ):
                message = f"{query['node_id']} answered a {query['type']} at {query['time_s']} s"
                yield Violation("majority", None, message)


def check_concurrent_requests(history: History) -> Iterator[Violation]:
    response_ids: dict[str, str] = {}
    for event in history.list_events("concurrent_request"):
        response_id = event.get("response_id")
        if not response_id or response_ids.setdefault(event["key"], response_id) != response_id:
            yield Violation("idempotency", None, f"{event} did not get its key's response")


def check_replays(history: History) -> Iterator[Violation]:
    """A replay through a node is a resume; one through any node is a repeated request."""
    deletions = {event["request_id"]: event for event in history.list_events("delete")}
    for replay in history.list_events("replay"):
        request_id, node_id = replay["request_id"], replay["node_id"]
        request = history.requests[request_id]
        promise = "immutability" if node_id else "idempotency"
        if request_id in deletions and deletions[request_id]["start_time_s"] <= replay["time_s"]:
            continue
        # After the expiry, a resume gets 404 and a repeated request starts a new response.
        if may_have_expired(history, request, replay["time_s"]) and (
            replay["status"] == 404 or not node_id
        ):
            continue
        # A request that was sent twice before its first token can have two responses.
        if not node_id and any(f["time_s"] < request.tokens[0].time_s for f in request.failovers):
            continue
        delivered = {
            t.token_index: [t.response_id, *t.get_identity(), t.text] for t in request.tokens
        }
        expected_tokens = [delivered[i] for i in sorted(delivered) if i > replay["starting_after"]]
        if replay["status"] == 0 and node_id:
            del expected_tokens[len(replay["tokens"]) :]
        elif replay["status"] != 200:
            yield Violation("resumption", request_id, f"a replay failed: {replay['message']}")
            continue
        if replay["tokens"] != expected_tokens:
            yield Violation(promise, request_id, f"the replay at {replay['time_s']} s differs")


def check_lists(history: History) -> Iterator[Violation]:
    """A partial list is a first page during the faults, so it may lack any record."""
    deletions = {event["request_id"]: event for event in history.list_events("delete")}
    request_ids_by_response = defaultdict(list)
    for request_id, request in history.requests.items():
        if request.tokens:
            request_ids_by_response[request.tokens[0].response_id].append(request_id)
    for listing in history.list_events("list"):
        response_ids = set(listing["response_ids"])
        if len(response_ids) != len(listing["response_ids"]):
            yield Violation("list", None, f"the list of key {listing['key_index']} repeats an ID")
        listed_ids = [i for entry in response_ids for i in request_ids_by_response.get(entry, [])]
        for request_id in sorted(listed_ids) if listing.get("is_partial") else history.requests:
            request = history.requests[request_id]
            is_listed = bool(request.tokens) and request.tokens[0].response_id in response_ids
            if request.sent["key_index"] != listing["key_index"]:
                if is_listed:
                    yield Violation("isolation", request_id, "another key's list has the record")
            elif request.is_temporary():
                if is_listed:
                    yield Violation("retention", request_id, "the list has a temporary record")
            elif request_id in deletions:
                if is_listed and listing["start_time_s"] >= deletions[request_id]["time_s"]:
                    yield Violation("deletion", request_id, "the list has the deleted record")
            elif is_listed:
                if must_have_expired(history, request, listing["start_time_s"]):
                    yield Violation("retention", request_id, "the list has the expired record")
            elif request.tokens and not may_have_expired(history, request, listing["time_s"]):
                yield Violation("list", request_id, "the list lacks the record")


def check_stored_state(history: History) -> Iterator[Violation]:
    for check in (
        check_revocations,
        check_rotations,
        check_settings,
        check_minorities,
        check_concurrent_requests,
        check_replays,
        check_lists,
    ):
        yield from check(history)

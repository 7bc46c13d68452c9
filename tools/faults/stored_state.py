"""Checks what nodes say about old state: replays, revoked keys and record lists."""

from collections.abc import Iterator

from faults.history import Event, History, Violation
from faults.retention import may_have_expired, must_have_expired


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
    deleted_request_ids = {event["request_id"] for event in history.list_events("delete")}
    for listing in history.list_events("list"):
        response_ids = set(listing["response_ids"])
        if len(response_ids) != len(listing["response_ids"]):
            yield Violation("list", None, f"the list of key {listing['key_index']} repeats an ID")
        for request_id, request in history.requests.items():
            is_listed = bool(request.tokens) and request.tokens[0].response_id in response_ids
            if request.sent["key_index"] != listing["key_index"]:
                if is_listed:
                    yield Violation("isolation", request_id, "another key's list has the record")
            elif request_id in deleted_request_ids:
                if is_listed:
                    yield Violation("deletion", request_id, "the list has the deleted record")
            elif is_listed:
                if must_have_expired(history, request, listing["start_time_s"]):
                    yield Violation("retention", request_id, "the list has the expired record")
            elif request.tokens and not may_have_expired(history, request, listing["time_s"]):
                yield Violation("list", request_id, "the list lacks the record")


def check_stored_state(history: History) -> Iterator[Violation]:
    for check in (check_revocations, check_replays, check_lists):
        yield from check(history)

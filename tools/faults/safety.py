"""Checks a history against the promises. It uses nothing but what the clients saw."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from faults.audit_log import check_audit_log
from faults.history import Event, History, Request, Token, Violation, get_stored_identity
from faults.library import check_library
from faults.recorder import hash_tokens
from faults.resources import check_resources
from faults.retention import may_have_expired, must_have_expired
from faults.stored_state import check_stored_state, is_stale
from faults.structured import check_structured_answers

REFUSALS = {(503, "busy"), (422, "deadline_unreachable")}
RATE_LIMIT_STATUS = 429

Findings = Iterator[tuple[str, str]]  # The promise and the message.


def is_refused(request: Request) -> bool:
    end = request.end or {}
    status = end.get("status")
    return not request.tokens and (
        (status, end.get("code")) in REFUSALS or status == RATE_LIMIT_STATUS
    )


def get_distinct_tokens(request: Request) -> dict[int, Token]:
    """Returns the first delivery of each index."""
    return {token.token_index: token for token in reversed(request.tokens)}


def check_stream(request: Request) -> Findings:
    first_deliveries = get_distinct_tokens(request)
    previous_index = -1
    for position, token in enumerate(request.tokens):
        previous_index = request.resume_indices.get(position, previous_index)
        if token.token_index != previous_index + 1:
            yield "order", f"token {token.token_index} followed token {previous_index}"
        previous_index = token.token_index
        if not token.plan_id or token.plan_id != request.tokens[0].plan_id:
            yield "plan_id", f"token {token.token_index} has plan ID {token.plan_id!r}"
        if token.response_id != request.tokens[0].response_id:
            yield "order", f"token {token.token_index} belongs to {token.response_id}"
        first = first_deliveries[token.token_index]
        if (first.get_identity(), first.text) != (token.get_identity(), token.text):
            yield "immutability", f"{first} was replayed as {token}"


def check_outcome(request: Request, is_run_finished: bool) -> Findings:
    outcome = request.get_outcome()
    token_count = len(get_distinct_tokens(request))
    parameters = request.sent["parameters"]
    # A witness tries one node once, so before its first token that node may simply be down.
    is_witness_without_node = (request.sent["kind"], outcome) == ("witness", "unavailable")
    if outcome == "completed":
        if not parameters.get("min_tokens", 0) <= token_count <= parameters["max_tokens"]:
            yield "completeness", f"the stream ended after {token_count} tokens; sent {parameters}"
        end = request.end or {}
        stop_reason = "tool_calls" if "tools" in parameters else "stop"
        if end["finish_reason"] not in ("length", stop_reason):
            yield "completeness", f"the finish reason is {end['finish_reason']!r}"
        if (end["usage"] or {}).get("completion_tokens", token_count) != token_count:
            yield "completeness", f"{token_count} tokens were delivered; usage is {end['usage']}"
    elif outcome == "protocol_error":
        yield "order", str(request.end)
    elif outcome == "abandoned" or (outcome == "unfinished" and not is_run_finished):
        return
    elif request.tokens:
        yield "resumption", f"the stream stopped after {token_count} tokens: {request.end}"
    elif not is_refused(request) and not is_witness_without_node:
        yield "refusal", f"neither a token nor an explicit refusal: {request.end}"


def count_read_tokens(record: Event) -> int:
    plan = record["plan"]
    ranges = plan.get("kept_ranges") or plan.get("repeating_ranges")
    if not ranges:
        return len(record["prompt_tokens"])
    gap_count = sum(first["end"] != second["begin"] for first, second in itertools.pairwise(ranges))
    kept_count: int = sum(entry["end"] - entry["begin"] for entry in ranges)
    note_token_count = len(plan["excerpt_note"]["tokens"]) if "excerpt_note" in plan else 0
    return kept_count + int(gap_count) * len(plan["gap_tokens"]) + note_token_count


def check_header(request: Request, record: Event, settings: Event) -> Findings:
    requested_floor = request.sent["parameters"].get("accuracy_floor", 0)
    accuracy_floor = max(settings["accuracy_floor"], requested_floor)
    selection_floor = settings.get("selection_floor")
    if record["id"] != request.tokens[0].response_id:
        yield "record", f"the read returned the record {record['id']}"
    if record["plan_id"] != request.tokens[0].plan_id:
        yield "plan_id", f"the record has plan ID {record['plan_id']}"
    if record["calibrated_accuracy"] < accuracy_floor:
        yield "floor", f"accuracy {record['calibrated_accuracy']} is below {accuracy_floor}"
    if "kept_ranges" in record["plan"]:
        if selection_floor is None or "accuracy_floor" in request.sent["parameters"]:
            yield "floor", "passages were selected, which the settings or the request forbid"
        elif record["selection_score"] < selection_floor:
            yield "floor", f"selection score {record['selection_score']} is below {selection_floor}"
        ranges = record["plan"]["kept_ranges"]
        if (ranges[0]["begin"], ranges[-1]["end"]) != (0, len(record["prompt_tokens"])):
            yield "selection", "the kept ranges lack the start or the end of the prompt"
    slices = record["plan"]["slices"]
    begins = [*(entry["begin"] for entry in slices), count_read_tokens(record)]
    if begins != [0, *(entry["end"] for entry in slices)]:
        yield "record", f"the slices {slices} do not partition the prompt"
    for name in ("max_tokens", "min_tokens", "temperature"):
        if round(record["sampling"][name], 6) != request.sent["parameters"].get(name, 0):
            yield "record", f"the record has {name} = {record['sampling'][name]}"


def check_stored_tokens(request: Request, read: Event) -> Findings:
    stored = read["record"]["tokens"]
    tokens = sorted(get_distinct_tokens(request).values(), key=lambda token: token.token_index)
    if [token["index"] for token in stored] != list(range(len(stored))):
        yield "record", "the stored indices are not consecutive"
    for token in tokens:
        if token.token_index < len(stored):
            if token.get_identity() != get_stored_identity(stored[token.token_index]):
                yield "immutability", f"{token} is stored as {stored[token.token_index]}"
        elif token.time_s <= read["start_time_s"]:
            yield "durability", f"{token} is not among {len(stored)} read at {read['time_s']} s"
    if request.end and request.end["outcome"] == "completed":
        if len(stored) > len(tokens):
            yield "completeness", f"{len(tokens)} of {len(stored)} stored tokens were delivered"
        text = "".join(token.text for token in tokens)
        if request.end["time_s"] <= read["start_time_s"] and text != read["record"]["text"]:
            yield "record", "the delivered text differs from the stored text"
        state = read["record"]["state"]
        if request.end["time_s"] <= read["start_time_s"] and state != "completed":
            yield "record", f"the stream completed, but the record's state is {state}"


def check_successive_reads(earlier: Event, later: Event) -> Findings:
    old_record, new_record = earlier["record"], later["record"]
    for name in ("plan", "prompt_tokens", "sampling", "nonce"):
        if old_record[name] != new_record[name]:
            yield "immutability", f"the record's {name} changed"
    if new_record["tokens"][: len(old_record["tokens"])] != old_record["tokens"]:
        counts = f"{len(old_record['tokens'])} tokens, then {len(new_record['tokens'])}"
        yield "immutability", f"a later read does not extend an earlier one: {counts}"
    if old_record["state"] == "cancelled" and new_record["state"] == "in_progress":
        yield "cancellation", "a cancelled response is in progress again"


def check_read_status(history: History, read: Event, deletion: Event | None) -> Findings:
    request = history.requests[read["request_id"]]
    description = f"the read through {read['node_id'] or 'any node'} at {read['time_s']} s"
    if read["key_index"] != request.sent["key_index"]:
        if read["status"] not in (0, 404):
            yield "isolation", f"{description} with another key had status {read['status']}"
    elif read["status"] == 404 and may_have_expired(history, request, read["time_s"]):
        return
    elif read["status"] == 200 and must_have_expired(history, request, read["start_time_s"]):
        yield "retention", f"{description} returned the expired record"
    elif deletion is None or read["time_s"] < deletion["start_time_s"]:
        # One node may be down. A read through any node is repeated until one replies.
        if read["status"] != 200 and (read["status"] or not read["node_id"]):
            yield "durability", f"{description} failed: {read['message']}"
    elif is_stale(deletion, read):
        yield "deletion", f"{description} returned the deleted record"


def check_record(request: Request, events: list[Event], history: History) -> Findings:
    """`events` are the request's reads, deletion and prompt hash."""
    deletion = next((event for event in events if event["type"] == "delete"), None)
    if deletion and deletion["status"] not in (200, 404):  # A repeated deletion finds nothing.
        yield "deletion", f"the deletion failed: {deletion['message']}"
    previous_read = None
    for read in (event for event in events if event["type"] == "read"):
        yield from check_read_status(history, read, deletion)
        if read["status"] != 200:
            continue
        yield from check_header(request, read["record"], history.settings)
        yield from check_stored_tokens(request, read)
        if read.get("is_cancel") and read["record"]["state"] == "in_progress":
            yield "cancellation", "the response is in progress after its cancellation"
        if previous_read:
            yield from check_successive_reads(previous_read, read)
        previous_read = read
    for prompt in (event for event in events if event["type"] == "prompt"):
        stored_tokens = previous_read["record"]["prompt_tokens"] if previous_read else None
        if stored_tokens and hash_tokens(stored_tokens) != prompt["prompt_hash"]:
            yield "record", "the stored prompt is not the one that was sent"


def check_read_coverage(request: Request, events: list[Event]) -> Findings:
    """A record that is read only after its expiry is never compared with its stream."""
    last_time_s = request.tokens[-1].time_s
    if not any(event.get("is_final") for event in events):
        yield "harness", "the record was not read after the last fault"
    elif not request.is_temporary() and not any(
        event["type"] == "delete"
        or ("record" in event and event["status"] == 200 and event["start_time_s"] >= last_time_s)
        for event in events
    ):
        yield "harness", "no read returned the record after its last token"


def check_cache_isolation(history: History) -> Iterator[Violation]:
    """A request for a prompt that was sent only outside its cache scope has no cached tokens."""
    groups = dict(enumerate(history.settings.get("key_groups", [])))

    def get_cache_scope(request: Request) -> str:
        return str(groups.get(request.sent["key_index"]) or request.sent["key_index"])

    # A request that was split again, or sent again, may reuse its own slices.
    resplit_ids = {
        response_id
        for sample in history.list_events("sample")
        for response_id in sample["resplit_response_ids"]
    }
    # The two earliest requests of each scope include the earliest one besides any given request.
    earliest_requests: dict[str, dict[str, list[Request]]] = defaultdict(lambda: defaultdict(list))
    for request in sorted(history.requests.values(), key=lambda r: r.sent["time_s"]):
        requests = earliest_requests[request.sent["prompt_name"]][get_cache_scope(request)]
        if len(requests) < 2:
            requests.append(request)
    for request_id, request in history.requests.items():
        usage = (request.end or {}).get("usage")
        if not usage or request.failovers or request.tokens[0].response_id in resplit_ids:
            continue
        earlier_scopes = {
            scope
            for scope, requests in earliest_requests[request.sent["prompt_name"]].items()
            for other in requests
            if other is not request and other.sent["time_s"] < request.tokens[0].time_s
        }
        cached_count = usage["prompt_tokens_details"]["cached_tokens"]
        is_foreign = earlier_scopes and get_cache_scope(request) not in earlier_scopes
        if cached_count and is_foreign:
            yield Violation("isolation", request_id, f"{cached_count} tokens from another's cache")


def check_identifiers(history: History) -> Iterator[Violation]:
    request_ids: dict[str, int] = {}
    for request_id, request in history.requests.items():
        for token in request.tokens[:1]:
            if request_ids.setdefault(token.response_id, request_id) != request_id:
                yield Violation("record", request_id, f"{token.response_id} names two requests")
    plans: dict[str, Event] = {}
    for record in history.get_longest_records().values():
        if plans.setdefault(record["plan_id"], record["plan"]) != record["plan"]:
            yield Violation("plan_id", None, f"{record['plan_id']} names two plans")


def find_violations(history: History) -> list[Violation]:
    """Returns the first violation of each promise by each request, and those of the whole run."""
    is_run_finished = bool(history.list_events("audited"))
    events_by_request = defaultdict(list)
    for event in history.other_events:
        events_by_request[event.get("request_id")].append(event)
    violations = []
    for request_id, request in history.requests.items():
        events = events_by_request[request_id]
        findings = [*check_stream(request), *check_outcome(request, is_run_finished)]
        findings += check_record(request, events, history)
        if is_run_finished and request.tokens:
            findings += check_read_coverage(request, events)
        violations += [
            Violation(promise, request_id, message)
            for promise, message in dict(reversed(findings)).items()
        ]
    violations += [*check_cache_isolation(history), *check_identifiers(history)]
    violations += [*check_stored_state(history), *check_resources(history)]
    violations += [*check_structured_answers(history), *check_audit_log(history)]
    violations += check_library(history)
    violations += [
        Violation("harness", None, event["message"]) for event in history.list_events("exception")
    ]
    if not is_run_finished or not any(request.tokens for request in history.requests.values()):
        violations.append(Violation("harness", None, "the run has no final audit, or no token"))
    return violations

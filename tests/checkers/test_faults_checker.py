"""The checker accepts a correct history, and names the promise that each planted defect breaks."""

import copy
import gzip
import itertools
import json
import math
import sys

import pytest
from faults.history import build_history, read_fault_log, read_history
from faults.recorder import hash_tokens
from faults.reference import compare_with_reference, group_records
from faults.retention import may_have_expired
from faults.safety import find_violations
from faults.targets import measure_slow_link_admission, measure_trial
from faults.timeline import describe_faults

PROMPT = list(range(100))
PARAMETERS = {"max_tokens": 4, "min_tokens": 4, "temperature": 0}


def build_request(request_id, time_s, kind="new", key_index=0, prompt_name="contract"):
    fields = {"kind": kind, "key_index": key_index, "prompt_name": prompt_name}
    fields["parameters"] = dict(PARAMETERS)
    return {"type": "request", "time_s": time_s, "request_id": request_id, **fields}


def build_token(request_id, time_s, index, node_id="node0"):
    fields = {"node_id": node_id, "response_id": f"resp_{request_id}", "token_index": index}
    fields.update(
        token_id=50 + index, plan_id="plan", logits_hash=f"hash{index}", text="abcd"[index % 4]
    )
    return {"type": "token", "time_s": time_s, "request_id": request_id, **fields}


def build_end(request_id, time_s, outcome="completed", **fields):
    if outcome == "completed":
        fields["usage"] = {"prompt_tokens_details": {"cached_tokens": 0}, "completion_tokens": 4}
        fields["finish_reason"] = "length"
    return {"type": "end", "time_s": time_s, "request_id": request_id, "outcome": outcome, **fields}


def build_record(request_id, token_count=4):
    return {
        "id": f"resp_{request_id}",
        "plan_id": "plan",
        "plan": {"slices": [{"begin": 0, "end": 64}, {"begin": 64, "end": 100}]},
        "calibrated_accuracy": 0.96,
        "prompt_tokens": list(PROMPT),
        "sampling": dict(PARAMETERS),
        "nonce": "nonce",
        "state": "completed" if token_count == 4 else "in_progress",
        "text": "abcd"[:token_count],
        "tokens": [
            {"index": i, "token_id": 50 + i, "plan_id": "plan", "logits_hash": f"hash{i}"}
            for i in range(token_count)
        ],
    }


def build_read(request_id, time_s, token_count=4, **changes):
    fields = {"start_time_s": time_s - 0.1, "node_id": None, "key_index": 0, "is_final": False}
    fields.update(status=200, record=build_record(request_id, token_count), message="")
    return {"type": "read", "time_s": time_s, "request_id": request_id, **fields, **changes}


def build_replay(time_s, node_id, starting_after):
    fields = {"request_id": 0, "node_id": node_id, "starting_after": starting_after, "status": 200}
    tokens = [["resp_0", i, 50 + i, "plan", f"hash{i}", "abcd"[i]] for i in range(4)]
    fields.update(tokens=tokens[starting_after + 1 :], message="")
    return {"type": "replay", "time_s": time_s, **fields}


def build_list(time_s, key_index, response_ids):
    fields = {"key_index": key_index, "response_ids": response_ids}
    return {"type": "list", "time_s": time_s, "start_time_s": time_s, **fields}


def build_key_probe(time_s, node_id, status):
    fields = {"key_id": "key", "node_id": node_id, "status": status, "is_final": False}
    return {"type": "key_probe", "time_s": time_s, "start_time_s": time_s, **fields}


def build_query(event_type, time_s, **fields):
    return {
        "type": event_type,
        "start_time_s": time_s - 0.1,
        "time_s": time_s,
        "status": 200,
        **fields,
    }


def build_sample(time_s, resident_mb):
    fields = {"values": {"process_resident_memory_bytes": resident_mb << 20}, "node_id": "node0"}
    return {"type": "sample", "time_s": time_s, "resplit_response_ids": [], **fields}


def build_correct_events():
    """Request 0 is witnessed across a crash, 1 is deleted and 2 is refused."""
    deletion = {"start_time_s": 9.9, "status": 200, "reply": {"unreached_nodes": ["node2"]}}
    return {
        "settings": {"type": "settings", "time_s": 0, "accuracy_floor": 0.95},
        "request": build_request(0, 0),
        "token0": build_token(0, 1.0, 0),
        "token1": build_token(0, 1.1, 1),
        "read_after_crash": build_read(0, 2, token_count=2),
        "resume": {"type": "resume", "time_s": 2, "request_id": 0, "starting_after": 0},
        "replayed_token1": build_token(0, 3.0, 1),
        "token2": build_token(0, 3.1, 2),
        "token3": build_token(0, 3.2, 3),
        "end": build_end(0, 4),
        "foreign_read": build_read(0, 5, key_index=1, status=404),
        "read_of_dead_node": build_read(0, 5.5, node_id="node1", status=0),
        "other_request": build_request(1, 6, key_index=1),
        **{f"other_token{index}": build_token(1, 7 + index / 10, index) for index in range(4)},
        "other_end": build_end(1, 8),
        "other_read": build_read(1, 9, key_index=1),
        "delete": {"type": "delete", "time_s": 10, "request_id": 1, **deletion},
        "partitioned_read": build_read(1, 11, key_index=1, node_id="node2", status=0),
        "refused_request": build_request(2, 12),
        "refusal": build_end(2, 12.1, "error", status=503, code="busy"),
        "prompt": {
            "type": "prompt",
            "time_s": 13,
            "request_id": 0,
            "prompt_hash": hash_tokens(PROMPT),
        },
        "final_read": build_read(0, 14, is_final=True),
        "deleted_read": build_read(1, 15, key_index=1, status=404, is_final=True),
        "audited": {"type": "audited", "time_s": 16},
        "revocation": {"type": "revocation", "time_s": 10, "key_id": "key", **deletion},
        "key_probe": build_key_probe(11, "node1", 401),
        "partitioned_key_probe": build_key_probe(11, "node2", 0),
        "replay": build_replay(12, "node1", 1),
        "repeated_request": build_replay(17, None, -1),
        "list": build_list(17, 0, ["resp_0"]),
        "other_list": build_list(17, 1, []),
        "page_before_deletion": {**build_list(9.95, 1, ["resp_1"]), "is_partial": True},
        "page_in_partition": {**build_list(11, 0, []), "is_partial": True},
        "rotated_read": build_query("rotated_read", 12),
        "unconfirmed_write": build_query("setting_write", 1, value=0.950001, status=0),
        "setting_write": build_query("setting_write", 3, value=0.950002),
        "concurrent_setting_read": build_query("setting_read", 3.05, value=0.95),
        "setting_read": build_query("setting_read", 4, value=0.950002),
        "late_setting_read": build_query("setting_read", 5, value=0.950001),
        "concurrent0": build_query("concurrent_request", 18, key="a", response_id="resp_7"),
        "concurrent1": build_query("concurrent_request", 18, key="a", response_id="resp_7"),
        "budget": {"type": "memory_budget", "time_s": 0, "byte_count": 1000 << 20},
        "first_sample": build_sample(0, 500),
        "last_sample": build_sample(15, 1756),
    }


def list_broken_promises(events):
    return {violation.promise for violation in find_violations(build_history(events.values()))}


def test_correct_history_has_no_violation():
    assert list_broken_promises(build_correct_events()) == set()


@pytest.mark.parametrize(
    ("path", "value", "expected_promise"),
    [
        ("token2.token_index", 1, "order"),
        ("token2.response_id", "resp_9", "order"),
        ("resume.starting_after", 1, "order"),
        ("end.outcome", "protocol_error", "order"),
        ("token2.plan_id", "", "plan_id"),
        ("token3.plan_id", "other", "plan_id"),
        ("final_read.record.plan_id", "other", "plan_id"),
        ("replayed_token1.token_id", 7, "immutability"),
        ("replayed_token1.text", "x", "immutability"),
        ("token3.logits_hash", "other", "immutability"),
        ("final_read.record.nonce", "other", "immutability"),
        ("final_read.record", build_record(0, 1), "immutability"),
        ("read_after_crash.record", build_record(0, 1), "durability"),
        ("read_after_crash.status", 404, "durability"),
        ("read_of_dead_node.status", 404, "durability"),
        ("final_read.status", 0, "durability"),
        ("end.outcome", "unavailable", "resumption"),
        ("end", build_end(0, 4, "error", status=503, code="busy"), "resumption"),
        ("request.parameters.min_tokens", 5, "completeness"),
        ("final_read.record", build_record(0, 5), "completeness"),
        ("final_read.record.text", "abc", "record"),
        ("final_read.record.sampling.temperature", 1, "record"),
        ("other_read.record.plan.slices", [{"begin": 0, "end": 64}], "record"),
        ("other_token0.response_id", "resp_0", "record"),
        ("prompt.prompt_hash", hash_tokens(PROMPT[:-1]), "record"),
        ("final_read.record.calibrated_accuracy", 0.949, "floor"),
        ("refusal.code", "internal_error", "refusal"),
        ("refusal", build_end(2, 12, "unavailable"), "refusal"),
        ("foreign_read.status", 200, "isolation"),
        ("other_end.usage.prompt_tokens_details.cached_tokens", 64, "isolation"),
        ("deleted_read.status", 200, "deletion"),
        ("read_after_crash.is_cancel", True, "cancellation"),
        ("end.finish_reason", None, "completeness"),
        ("end.usage.completion_tokens", 5, "completeness"),
        ("final_read.record.state", "in_progress", "record"),
        ("key_probe.status", 200, "revocation"),
        ("revocation.status", 500, "revocation"),
        ("replay.starting_after", 0, "immutability"),
        ("replay.tokens", [], "immutability"),
        ("replay.status", 404, "resumption"),
        ("repeated_request.tokens", [["resp_9", 0, 50, "plan", "hash0", "a"]], "idempotency"),
        ("list.response_ids", [], "list"),
        ("list.response_ids", ["resp_0", "resp_0"], "list"),
        ("other_list.response_ids", ["resp_0"], "isolation"),
        ("other_list.response_ids", ["resp_1"], "deletion"),
        ("page_before_deletion.start_time_s", 10, "deletion"),
        ("page_in_partition.response_ids", ["resp_1"], "isolation"),
        ("request.parameters.accuracy_floor", 0.97, "floor"),
        ("rotated_read.status", 404, "rotation"),
        ("setting_read.value", 0.95, "settings"),
        ("setting_read.value", 0.5, "settings"),
        ("setting_write.start_time_s", 4.5, "settings"),
        ("unconfirmed_write.status", 200, "settings"),
        ("concurrent1.response_id", "resp_8", "idempotency"),
        ("last_sample", build_sample(15, 1757), "memory"),
    ],
)
def test_changed_field_breaks_its_promise(path, value, expected_promise):
    events = parent = build_correct_events()
    *parent_names, name = path.split(".")
    for parent_name in parent_names:
        parent = parent[parent_name]
    parent[name] = value
    assert expected_promise in list_broken_promises(events)


@pytest.mark.parametrize(
    ("name", "expected_promise"),
    [
        ("token0", "order"),
        ("token2", "order"),
        ("resume", "order"),
        ("token3", "completeness"),
        ("end", "resumption"),
        ("refusal", "refusal"),
        ("delete", "durability"),
        ("final_read", "harness"),
        ("audited", "harness"),
    ],
)
def test_missing_event_breaks_its_promise(name, expected_promise):
    events = build_correct_events()
    del events[name]
    assert expected_promise in list_broken_promises(events)


@pytest.mark.parametrize(
    ("event", "expected_promises"),
    [
        (build_read(0, 599, status=404), {"durability"}),
        (build_read(0, 600, status=404), set()),
        (build_read(0, 600, status=500), {"durability"}),
        (build_read(0, 600, token_count=3), {"durability", "immutability", "record"}),
        (build_read(0, 663), set()),
        (build_read(0, 664), {"retention"}),
        (build_list(599, 0, []), {"list"}),
        (build_list(600, 0, []), set()),
        (build_list(663, 0, ["resp_0"]), set()),
        (build_list(664, 0, ["resp_0"]), {"retention"}),
        ({**build_replay(599, "node1", 1), "status": 404}, {"resumption"}),
        ({**build_replay(600, "node1", 1), "status": 404}, set()),
        ({**build_replay(600, "node1", 1), "tokens": []}, {"immutability"}),
        ({**build_replay(599, None, -1), "tokens": []}, {"idempotency"}),
        ({**build_replay(600, None, -1), "tokens": []}, set()),
    ],
)
def test_record_is_gone_only_after_the_retention_period(event, expected_promises):
    """Request 0 is sent at 0 s and has its last token at 3.2 s, after a gap of 1.9 s."""
    events = {**build_correct_events(), "late_event": event}
    events["settings"]["retention_s"] = 600
    assert list_broken_promises(events) == expected_promises


@pytest.mark.parametrize(
    ("pause_s", "time_s", "is_allowed"),
    [(0, 617, False), (0, 618, True), (5, 612, False), (5, 613, True)],
)
def test_retention_period_starts_at_the_last_token(pause_s, time_s, is_allowed):
    history = build_timed_history({0: pause_s})
    history.settings["retention_s"] = 600
    assert may_have_expired(history, history.requests[0], time_s) == is_allowed


def test_record_never_expires_with_a_retention_period_of_zero():
    events = {**build_correct_events(), "late_read": build_read(0, 1e6, status=404)}
    events["settings"]["retention_s"] = 0
    assert list_broken_promises(events) == {"durability"}


def test_record_must_be_read_between_its_last_token_and_its_expiry():
    events = {**build_correct_events(), "final_read": build_read(0, 700, status=404, is_final=True)}
    events["settings"]["retention_s"] = 600
    assert list_broken_promises(events) == {"harness"}
    assert list_broken_promises({**events, "read_before_expiry": build_read(0, 480)}) == set()


def test_reordered_tokens_break_the_order():
    events = build_correct_events()
    events["token2"], events["token3"] = events["token3"], events["token2"]
    assert list_broken_promises(events) == {"order"}


def test_partition_excuses_no_stale_reply_of_an_unreached_node(tmp_path):
    events = build_correct_events()
    events["partitioned_read"] = build_read(1, 11, key_index=1, node_id="node2")
    events["partitioned_key_probe"]["status"] = 200
    history = build_history(events.values())
    history.settings["start_unix_s"] = 1000
    fault = {"name": "partition", "start_unix_s": 1009, "end_unix_s": 1012}
    (tmp_path / "faults.jsonl").write_text(json.dumps(fault))
    history.faults = read_fault_log(tmp_path / "faults.jsonl", history)
    promises = {violation.promise for violation in find_violations(history)}
    assert promises == {"deletion", "revocation"}


@pytest.mark.parametrize(
    ("start_time_s", "end_time_s", "node_id", "expected_promises"),
    [
        (6, 12, "node1", {"majority"}),
        (7, 12, "node1", set()),
        (6, 11, "node1", set()),
        (6, 12, "node2", set()),
    ],
)
def test_minority_answers_only_during_its_lease(
    start_time_s, end_time_s, node_id, expected_promises
):
    """At 11 s, node1 answers a key probe and node2 is unavailable."""
    history = build_history(build_correct_events().values())
    history.faults = [
        {"start_time_s": start_time_s, "time_s": end_time_s, "minority_node_ids": [node_id]}
    ]
    assert {violation.promise for violation in find_violations(history)} == expected_promises


@pytest.mark.parametrize(
    ("key_groups", "expected_promises"),
    [(["tax", "tax"], set()), (["tax", "leases"], {"isolation"}), (["", ""], {"isolation"})],
)
def test_only_a_group_shares_cached_tokens_and_never_records(key_groups, expected_promises):
    events = build_correct_events()
    events["settings"]["key_groups"] = key_groups
    events["other_end"]["usage"]["prompt_tokens_details"]["cached_tokens"] = 64
    assert list_broken_promises(events) == expected_promises
    events["foreign_read"]["status"] = 200
    assert list_broken_promises(events) == {"isolation"}


@pytest.mark.parametrize(
    ("event", "expected_promises"),
    [
        (build_read(0, 4, status=404), set()),
        (build_read(0, 83), set()),
        (build_read(0, 84), {"retention"}),
        (build_list(2, 0, ["resp_0"]), {"retention"}),
    ],
)
def test_temporary_record_expires_and_is_never_listed(event, expected_promises):
    events = {**build_correct_events(), "list": event}
    events["request"]["parameters"]["store"] = False
    assert list_broken_promises(events) == expected_promises


def test_compressed_history_with_a_partial_last_line_is_read(tmp_path):
    events = list(build_correct_events().values())
    text = "".join(json.dumps(event) + "\n" for event in events) + '{"type": "tok'
    (tmp_path / "history.jsonl.gz").write_bytes(gzip.compress(text.encode()))
    assert read_history(tmp_path / "history.jsonl.gz") == build_history(events)


def test_longest_versions_of_the_records_are_grouped_by_prompt():
    other_read = build_read(3, 20, token_count=1)
    other_read["record"]["prompt_tokens"][0] = -1
    groups = group_records(build_history([*build_correct_events().values(), other_read]))
    assert groups == [[build_record(0), build_record(1)], [other_read["record"]]]


def test_reference_comparison_finds_a_changed_or_missing_token():
    record = build_record(0)
    output = "\n".join(map(json.dumps, record["tokens"]))
    command = [sys.executable, "-c", f"print({output!r})"]
    assert compare_with_reference(record, command) is None
    assert compare_with_reference(build_record(0, 2), command) is None
    assert "reference None" in compare_with_reference(build_record(0, 5), command)
    changed_record = copy.deepcopy(record)
    changed_record["tokens"][3]["logits_hash"] = "other"
    assert "'other'" in compare_with_reference(changed_record, command)


def build_timed_history(pauses_s, session_count=25, outcome="abandoned"):
    """Each session has 10 tokens/s for 20 s. Session N pauses for pauses_s[N] at 10 s."""
    events = [{"type": "settings", "time_s": 0, "deadline_ms": 4000}]
    for request_id in range(session_count):
        events.append(build_request(request_id, 0, "session", prompt_name=str(request_id)))
        pause_end_s = 10 + pauses_s.get(request_id, 0)
        times_s = [step / 10 for step in range(200) if not 10 < step / 10 < pause_end_s]
        node_id = f"node{request_id % 6}"
        events += [build_token(request_id, t, i, node_id) for i, t in enumerate(times_s)]
        events.append(build_end(request_id, 20, outcome if pause_end_s > 20 else "abandoned"))
    for request_id, kind, start_s, end_s in [
        (100, "idle", 0, 1),
        (101, "loaded", 2, 3.5),
        (102, "probe", 9.5, 9.5 + pauses_s.get("probe", 1.5)),
        (103, "new", 1, 3),
        (104, "new", 11, 11 + pauses_s.get("new", 2)),
    ]:
        events += [build_request(request_id, start_s, kind), build_token(request_id, end_s, 0)]
        events.append(build_end(request_id, end_s))
    return build_history(events)


def build_trial(row):
    placements = {f"resp_{i}": {"owner": "node0", "is_standby_ready": i != 2} for i in range(25)}
    fields = {"node_ids": ["node0"], "placements": placements, "probe_request_id": 102}
    fields["control_window"] = [0, 5]
    return {"row": row, "start_time_s": 10, "time_s": 15, "is_complete": True, **fields}


@pytest.mark.parametrize(
    ("row", "pauses_s", "expected_misses"),
    [
        ("kill", {0: 3.9, 1: 1.4, 2: 3.9, "probe": 3.4}, []),
        ("kill", {1: 1.6}, ["gap (s)"]),
        ("kill", {0: 4.1}, ["gap (s), gateway lost or no standby"]),
        ("kill", {2: 8}, ["gap (s), gateway lost or no standby"]),
        ("kill", {"probe": 3.6}, ["first token of a prefill, delay (s)"]),
        ("slow-link", {0: 3, 1: 0.9}, []),
        ("slow-link", {1: 1.1}, ["gap (s), client on another node"]),
        ("slow-link", dict.fromkeys(range(13), 0.8), ["median rate, share of that"]),
        ("slow-link", {"new": 4.1}, ["on time under the fault (%)"]),
        ("partition", {3: 8}, []),
    ],
)
def test_trial_misses_exactly_the_exceeded_targets(row, pauses_s, expected_misses):
    history, trial = build_timed_history(pauses_s), build_trial(row)
    figures = [*measure_trial(history, trial), *measure_slow_link_admission(history, [trial])]
    assert [figure.name for figure in figures if figure.is_missed()] == expected_misses


def test_fault_under_24_sessions_does_not_count():
    figures = measure_trial(build_timed_history({}, session_count=24), build_trial("kill"))
    assert [figure.name for figure in figures if figure.is_missed()] == ["sessions generating"]


def test_stream_that_never_continues_is_a_miss():
    history = build_timed_history({3: math.inf}, outcome="unavailable")
    figures = measure_trial(history, build_trial("partition"))
    assert [f.name for f in figures if f.is_missed()] == ["streams that did not resume"]


def test_fault_without_an_open_stream_has_no_gap():
    history = build_timed_history({0: 3})
    history.faults = [{"name": "pause", "start_time_s": -2, "time_s": -1}]
    assert describe_faults(history)[1].split()[2:6] == ["0", "-", "-", "-"]
    history.faults.append({"name": "pause", "start_time_s": 9, "time_s": 12})
    assert describe_faults(history)[1].split()[2:6] == ["0", "0.10", "3.00", "3.00"]


def test_check_takes_linear_time_in_requests_and_first_pages():
    def count_request_accesses(request_count):
        access_counter = itertools.count()

        class CountingEvent(dict):
            def __getitem__(self, name):
                next(access_counter)
                return super().__getitem__(name)

        events = [{"type": "settings", "time_s": 0, "accuracy_floor": 0.95}]
        for index in range(request_count):
            events.append(CountingEvent(build_request(index, index)))
            events += [build_token(index, index, 0), build_end(index, index)]
            events.append({**build_list(index, 0, [f"resp_{index}"]), "is_partial": True})
        find_violations(build_history(events))
        return next(access_counter)

    assert count_request_accesses(200) < 2.1 * count_request_accesses(100)


def test_gaps_are_summarized_by_kind_of_fault():
    history = build_timed_history({0: 3, 1: 1})
    history.faults = [{"name": "pause", "start_time_s": 9, "time_s": 12}]
    assert describe_faults(history)[1].split() == [
        "pause",
        "1",
        "25",
        "0.10",
        "3.00",
        "3.00",
        "1",
        "of",
        "1",
    ]


@pytest.mark.parametrize(
    ("selection_floor", "kept_end", "expected_promises"),
    [
        (0.85, 100, set()),
        (0.95, 100, {"floor"}),
        (None, 100, {"floor"}),
        (0.85, 99, {"record", "selection"}),
    ],
)
def test_selected_passages_must_reach_the_floor_and_fill_the_slices(
    selection_floor, kept_end, expected_promises
):
    events = build_correct_events()
    events["settings"]["selection_floor"] = selection_floor
    kept_ranges = [{"begin": 0, "end": 10}, {"begin": 12, "end": kept_end}]
    for record in (event["record"] for event in events.values() if "record" in event):
        record["selection_score"] = 0.9
        record["plan"].update(kept_ranges=kept_ranges, gap_tokens=[7, 8])
    assert set(list_broken_promises(events)) == expected_promises

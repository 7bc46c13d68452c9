"""Clients that change and reread old state during the faults, and list it after them."""

import itertools
import random
import threading
import uuid
from concurrent.futures import Future, ThreadPoolExecutor

from faults import structured
from faults.administrator import CHANGE_INTERVAL_S, Administrator
from faults.history import Event
from faults.recorder import Call
from faults.workload import AUDIT_THREAD_COUNT, Workload, build_messages, build_parameters

PROBE_INTERVAL_S = 2
# Short, so that a probe is among the first requests that a returning node answers.
PROBE_RETRY_INTERVAL_S = 0.2
PROBES_PER_RECORD_READ = 5
REPEATED_REQUEST_COUNT = 100
CONCURRENT_TRIAL_COUNT = 5
TEMPORARY_TOKEN_COUNT = 100
# Each record is read at this share of the retention period. The rest covers a fault.
LAST_READ_RETENTION_SHARE = 0.8


class Auditor:
    """Its threads stop with `workload`, except the reads before expiry: see audit_final_state."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._recorder = workload.recorder
        self._administrator = Administrator(workload.recorder)
        self._are_records_audited = threading.Event()
        self._reader_thread: threading.Thread | None = None

    def start_threads(self) -> None:
        self._workload.start_thread(self._administrator.run_key_changes)
        self._workload.start_thread(
            self._administrator.run_setting_changes, self._workload.options.seed
        )
        self._workload.start_thread(self._run_deletions)
        self._workload.start_thread(self._run_temporary_calls)
        self._workload.start_thread(self._run_structured_calls)
        self._reader_thread = self._workload.start_unmanaged_thread(self._run_reads_before_expiry)
        for node_id in self._recorder.node_urls:
            self._workload.start_thread(self._run_probes, node_id)

    def _list_completed_calls(self, *kinds: str, is_expired: bool = False) -> list[Call]:
        return [
            call
            for call in self._recorder.calls
            if call.kind in kinds
            and call.outcome == "completed"
            and not call.is_deleted
            and self._recorder.may_have_expired(call) == is_expired
        ]

    def _run_reads_before_expiry(self) -> None:
        """Reads each record that would expire before the final audit could read it.

        The threads of this process share the GIL, so the readers keep up with the streams only if
        they are as many. One that waits for a faulty node then also delays no other record.
        """
        read_age_s = LAST_READ_RETENTION_SHARE * self._recorder.retention_s
        stream_count = self._workload.options.session_count + len(self._recorder.node_urls)
        read_request_ids = set()
        futures: list[Future[None]] = []
        with ThreadPoolExecutor(stream_count + AUDIT_THREAD_COUNT) as executor:
            while not self._are_records_audited.wait(PROBE_INTERVAL_S):
                for call in list(self._recorder.calls):
                    if call.request_id in read_request_ids or not call.outcome:
                        continue
                    if call.response_id and self._recorder.get_age_s(call) >= read_age_s:
                        futures.append(executor.submit(self._recorder.read_record, call))
                        read_request_ids.add(call.request_id)
        for future in futures:
            future.result()

    def _run_deletions(self) -> None:
        """Deletes witnesses' records, so that a node with a fault misses some deletions."""
        generator = random.Random(self._workload.options.seed)
        while not self._recorder.is_stopping.wait(CHANGE_INTERVAL_S):
            if calls := self._list_completed_calls("witness"):
                call = generator.choice(calls)
                self._recorder.read_record(call)
                self._recorder.delete_record(call)

    def _run_temporary_calls(self) -> None:
        """Sends one request with `store: false` after another, and then reads an earlier one."""
        generator = random.Random(f"{self._workload.options.seed}-temporary")
        calls = []
        while not self._recorder.is_stopping.wait(PROBE_INTERVAL_S):
            prompt_name = uuid.uuid4().hex
            parameters = {**build_parameters(TEMPORARY_TOKEN_COUNT, generator), "store": False}
            messages = build_messages(prompt_name, "", "What is a lease?")
            call = Call("temporary", 0, prompt_name, messages, parameters)
            self._recorder.run_call(call)
            if call.response_id:
                calls.append(call)
                self._recorder.read_record(generator.choice(calls))

    def _run_structured_calls(self) -> None:
        """Alternates between a JSON Schema and a required tool call."""
        generator = random.Random(f"{self._workload.options.seed}-structured")
        prompt_name = uuid.uuid4().hex
        messages = build_messages(prompt_name, "", "What are the terms of a lease?")
        for grammar in itertools.cycle([structured.SCHEMA_PARAMETERS, structured.TOOL_PARAMETERS]):
            if self._recorder.is_stopping.wait(PROBE_INTERVAL_S):
                return
            parameters = {**build_parameters(structured.MAX_TOKEN_COUNT, generator), **grammar}
            del parameters["min_tokens"]
            self._recorder.run_call(Call("structured", 1, prompt_name, messages, parameters))

    def _run_probes(self, node_id: str) -> None:
        """Asks one node for the setting, a list, a deleted record and a revoked key."""
        generator = random.Random(f"{self._workload.options.seed}-probes-{node_id}")
        has_replied = True
        for index in itertools.count():
            interval_s = PROBE_INTERVAL_S if has_replied else PROBE_RETRY_INTERVAL_S
            if self._recorder.is_stopping.wait(interval_s):
                return
            is_read_due = not has_replied or index % PROBES_PER_RECORD_READ == 0
            candidates = slice(-1 if index % 2 or not has_replied else 0, None)
            if keys := self._administrator.revoked_keys[candidates]:
                has_replied = self._probe_key(generator.choice(keys), node_id) != 0
            self._administrator.read_setting(node_id)
            self._list_first_page(generator.choice([0, index % len(self._recorder.keys)]), node_id)
            if calls := self._recorder.deleted_calls[candidates]:
                self._recorder.read_record(generator.choice(calls), node_id)
            if is_read_due and (calls := self._list_completed_calls("witness", "new", "reused")):
                self._recorder.read_record(generator.choice(calls), node_id)
                self._replay_stream(generator.choice(calls), node_id, generator)
            if is_read_due and (calls := self._list_completed_calls("session", is_expired=True)):
                self._recorder.read_record(generator.choice(calls), node_id)

    def _probe_key(self, key: Event, node_id: str, is_final: bool = False) -> int:
        """Returns the HTTP status, or 0 if the node is unavailable."""
        client = self._recorder.create_client(key["api_key"], node_id)
        with self._recorder.record_event(
            "key_probe", key_id=key["id"], node_id=node_id, is_final=is_final
        ) as fields:
            client.request_json("GET", "/v1/me")
        return int(fields["status"])

    def _replay_stream(self, call: Call, node_id: str, generator: random.Random) -> None:
        assert call.response_id
        starting_after = generator.randrange(-1, len(call.texts) - 1)
        client = self._recorder.get_client(call.key_index, node_id)
        stream = client.resume_stream(call.response_id, starting_after)
        self._recorder.record_replay(call, stream, node_id)

    def _repeat_request(self, call: Call) -> None:
        stream = self._recorder.get_client(call.key_index).stream_chat(
            call.messages, idempotency_key=call.idempotency_key, **call.parameters
        )
        self._recorder.record_replay(call, stream, node_id=None)

    def _send_concurrent_request(self, idempotency_key: str, node_id: str) -> None:
        messages = build_messages(idempotency_key, "", "What is a lease?")
        client = self._recorder.get_client(0, node_id)
        stream = client.stream_chat(messages, idempotency_key=idempotency_key, max_tokens=2)
        with self._recorder.record_event("concurrent_request", key=idempotency_key) as fields:
            fields["response_id"] = list(stream)[0].response_id

    def _list_first_page(self, key_index: int, node_id: str) -> None:
        client = self._recorder.get_client(key_index, node_id)
        with self._recorder.record_event(
            "list", key_index=key_index, node_id=node_id, is_partial=True, response_ids=[]
        ) as fields:
            page = client.request_json("GET", "/v1/records")
            fields["response_ids"] = [entry["id"] for entry in page["data"]]

    def _list_records(self, key_index: int) -> None:
        client = self._recorder.get_client(key_index)
        response_ids: list[str] = []
        fields: Event = {"key_index": key_index, "start_time_s": self._recorder.writer.get_time()}
        page: Event = {"has_more": True, "last_id": ""}
        while page["has_more"]:
            page = client.request_json("GET", f"/v1/records?limit=200&after={page['last_id']}")
            response_ids += [entry["id"] for entry in page["data"]]
        self._recorder.writer.append_event("list", response_ids=response_ids, **fields)

    def audit_final_state(self) -> None:
        """Call it after Workload.audit_records, while every node is up."""
        self._are_records_audited.set()
        if self._reader_thread:
            self._reader_thread.join()
        calls = self._list_completed_calls("new", "reused", "follow_up")
        calls = random.Random(0).sample(calls, min(len(calls), REPEATED_REQUEST_COUNT))
        node_ids = itertools.cycle(self._recorder.node_urls)
        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
            list(executor.map(self._list_records, range(len(self._recorder.keys))))
            list(executor.map(self._repeat_request, calls))
            revoked_keys = self._administrator.revoked_keys
            list(executor.map(self._probe_key, revoked_keys, node_ids, itertools.repeat(True)))
            for _ in range(CONCURRENT_TRIAL_COUNT):
                keys = itertools.repeat(uuid.uuid4().hex)
                list(executor.map(self._send_concurrent_request, keys, self._recorder.node_urls))
        self._administrator.undo_changes()

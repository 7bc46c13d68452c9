"""Clients that change and reread old state during the faults, and list it after them."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

from seqsplit_client import Client, ClientError

from faults.history import Event
from faults.recorder import FAILOVER_TIMEOUT_S, Call, describe_failure
from faults.workload import AUDIT_THREAD_COUNT, Workload

CHANGE_INTERVAL_S = 5
PROBE_INTERVAL_S = 2
# Short, so that a probe is among the first requests that a returning node answers.
PROBE_RETRY_INTERVAL_S = 0.2
PROBES_PER_RECORD_READ = 5
REPEATED_REQUEST_COUNT = 100
# Each record is read at this share of the retention period. The rest covers a fault.
LAST_READ_RETENTION_SHARE = 0.8


class Auditor:
    """Its threads belong to `workload`, and stop with it."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._recorder = workload.recorder
        self._revoked_keys: list[Event] = []

    def start_threads(self) -> None:
        self._workload.start_thread(self._run_changes)
        self._workload.start_thread(self._run_reads_before_expiry)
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
        """Reads each record that would expire before the final audit could read it."""
        read_age_s = LAST_READ_RETENTION_SHARE * self._recorder.retention_s
        read_request_ids = set()
        while not self._recorder.is_stopping.wait(PROBE_INTERVAL_S):
            for call in list(self._recorder.calls):
                is_due = call.response_id and self._recorder.get_age_s(call) >= read_age_s
                if is_due and call.request_id not in read_request_ids:
                    self._recorder.read_record(call)
                    read_request_ids.add(call.request_id)

    def _run_changes(self) -> None:
        """Deletes a witness's record and revokes a new key, so that a node misses some of each."""
        generator = random.Random(self._workload.options.seed)
        admin_client = Client(
            list(self._recorder.node_urls.values()),
            self._recorder.admin_key,
            ca_file=self._recorder.ca_file,
            failover_timeout_s=FAILOVER_TIMEOUT_S,
        )
        while not self._recorder.is_stopping.wait(CHANGE_INTERVAL_S):
            if calls := self._list_completed_calls("witness"):
                call = generator.choice(calls)
                self._recorder.read_record(call)
                self._recorder.delete_record(call)
            key = admin_client.request_json("POST", "/v1/admin/keys", {"name": "faults-revoked"})
            fields: Event = {"key_id": key["id"], "start_time_s": self._recorder.writer.get_time()}
            try:
                reply = admin_client.request_json("DELETE", f"/v1/admin/keys/{key['id']}")
                fields.update(status=200, reply=reply)
            except ClientError as error:
                fields.update(describe_failure(error))
            self._recorder.writer.append_event("revocation", **fields)
            self._revoked_keys.append(key)

    def _run_probes(self, node_id: str) -> None:
        """Asks one node for the latest or a random deleted record and revoked key."""
        generator = random.Random(f"{self._workload.options.seed}-probes-{node_id}")
        has_replied = True
        for index in itertools.count():
            interval_s = PROBE_INTERVAL_S if has_replied else PROBE_RETRY_INTERVAL_S
            if self._recorder.is_stopping.wait(interval_s):
                return
            is_read_due = not has_replied or index % PROBES_PER_RECORD_READ == 0
            candidates = slice(-1 if index % 2 or not has_replied else 0, None)
            if keys := self._revoked_keys[candidates]:
                has_replied = self._probe_key(generator.choice(keys), node_id) != 0
            if calls := self._recorder.deleted_calls[candidates]:
                self._recorder.read_record(generator.choice(calls), node_id)
            if is_read_due and (calls := self._list_completed_calls("witness", "new", "reused")):
                self._recorder.read_record(generator.choice(calls), node_id)
                self._replay_stream(generator.choice(calls), node_id, generator)
            if is_read_due and (calls := self._list_completed_calls("session", is_expired=True)):
                self._recorder.read_record(generator.choice(calls), node_id)

    def _probe_key(self, key: Event, node_id: str, is_final: bool = False) -> int:
        """Returns the HTTP status, or 0 if the node is unavailable."""
        url, ca_file = self._recorder.node_urls[node_id], self._recorder.ca_file
        client = Client(url, key["api_key"], ca_file=ca_file, failover_timeout_s=0)
        fields: Event = {"key_id": key["id"], "node_id": node_id, "is_final": is_final}
        fields.update(start_time_s=self._recorder.writer.get_time(), status=200)
        try:
            client.request_json("GET", "/v1/me")
        except ClientError as error:
            fields.update(describe_failure(error))
        self._recorder.writer.append_event("key_probe", **fields)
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
        """Call it after the clients have stopped, while every node is up."""
        calls = self._list_completed_calls("new", "reused", "follow_up")
        calls = random.Random(0).sample(calls, min(len(calls), REPEATED_REQUEST_COUNT))
        node_ids = itertools.cycle(self._recorder.node_urls)
        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
            list(executor.map(self._list_records, range(len(self._recorder.keys))))
            list(executor.map(self._repeat_request, calls))
            list(
                executor.map(self._probe_key, self._revoked_keys, node_ids, itertools.repeat(True))
            )

"""A client that changes keys, people and a setting during the faults."""

import contextlib
import itertools
import random

from seqsplit_client import ApiError

from faults.history import Event
from faults.recorder import Recorder

CHANGE_INTERVAL_S = 5
# Makes each written accuracy floor unique, and is too small to change a plan.
ACCURACY_FLOOR_STEP = 1e-6
PERSON_NAME = "faults-revoked"
KEYS_PATH = "/v1/admin/keys"
SETTINGS_PATH = "/v1/admin/settings"


class Administrator:
    """The run_* methods return when the recorder stops."""

    def __init__(self, recorder: Recorder) -> None:
        self.revoked_keys: list[Event] = []
        self._recorder = recorder
        self._client = recorder.create_client(recorder.admin_key)

    def run_key_changes(self) -> None:
        """Alternates between a revocation and a rotation with a purge, for users and admins."""
        for role, is_rotated in itertools.cycle(
            itertools.product(("user", "admin"), (False, True))
        ):
            if self._recorder.is_stopping.wait(CHANGE_INTERVAL_S):
                return
            body = {"name": PERSON_NAME, "role": role}
            key = self._client.request_json("POST", KEYS_PATH, body)
            if is_rotated:
                self._revoke_key(self._rotate_key(key), "DELETE", f"/v1/admin/people/{key['id']}")
            else:
                self._revoke_key(key, "DELETE", f"{KEYS_PATH}/{key['id']}")

    def _revoke_key(self, key: Event, method: str, path: str, body: Event | None = None) -> Event:
        """Returns the reply, which stays out of the history because it can contain a key."""
        reply: Event = {}
        with self._recorder.record_event("revocation", key_id=key["id"], path=path):
            reply = self._client.request_json(method, path, body)
        self.revoked_keys.append(key)
        return reply

    def _rotate_key(self, key: Event) -> Event:
        """Stores a response with `key`, and reads it with the replacement, which is returned."""
        response_id = None
        with contextlib.suppress(ApiError):  # A refusal leaves no record to read.
            body = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1}
            client = self._recorder.create_client(key["api_key"])
            response_id = client.request_json("POST", "/v1/chat/completions", body)["id"]
        new_key = self._revoke_key(
            key, "POST", f"{KEYS_PATH}/{key['id']}/rotate", {"hand_over_records": True}
        )
        if response_id:
            with self._recorder.record_event("rotated_read", response_id=response_id):
                self._recorder.create_client(new_key["api_key"]).get_record(response_id)
        self._recorder.is_stopping.wait(CHANGE_INTERVAL_S)
        return new_key

    def run_setting_changes(self, seed: int) -> None:
        """Sends each value once, so that a confirmed write cannot take effect a second time."""
        generator = random.Random(f"{seed}-settings")
        initial_floor = self._recorder.accuracy_floor
        step = ACCURACY_FLOOR_STEP if initial_floor < 0.99 else -ACCURACY_FLOOR_STEP
        for index in itertools.count(1):
            if self._recorder.is_stopping.wait(CHANGE_INTERVAL_S):
                return
            node_id = generator.choice(list(self._recorder.node_urls))
            client = self._recorder.create_client(self._recorder.admin_key, node_id)
            value = round(initial_floor + index * step, 6)
            with self._recorder.record_event("setting_write", node_id=node_id, value=value):
                client.request_json("POST", SETTINGS_PATH, {"accuracy_floor": value})

    def read_setting(self, node_id: str) -> None:
        client = self._recorder.create_client(self._recorder.admin_key, node_id)
        with self._recorder.record_event("setting_read", node_id=node_id) as fields:
            fields["value"] = round(client.request_json("GET", SETTINGS_PATH)["accuracy_floor"], 6)

    def undo_changes(self) -> None:
        """A creation that was repeated after a lost reply leaves a key that nobody knows."""
        body = {"accuracy_floor": self._recorder.accuracy_floor}
        self._client.request_json("POST", SETTINGS_PATH, body)
        for key in self._client.request_json("GET", KEYS_PATH)["data"]:
            if key["name"] == PERSON_NAME:
                self._client.request_json("DELETE", f"{KEYS_PATH}/{key['id']}")

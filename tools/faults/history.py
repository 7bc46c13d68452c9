"""The history file: one JSON event a line, with times in seconds since the start of the run."""

import gzip
import json
import operator
import sys
import threading
import time
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]


class HistoryWriter:
    """Appends events. Thread-safe. A running history can be checked.

    Tokens are written with the next event of another type. If each waited for the file's lock, the
    streams' threads would queue there, and that wait would be recorded as a gap.
    """

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._pending_lines: deque[str] = deque()
        self._origin_s = time.monotonic()

    def get_time(self) -> float:
        return self.convert_time(time.monotonic())

    def convert_time(self, monotonic_time_s: float) -> float:
        return round(monotonic_time_s - self._origin_s, 4)

    def append_event(self, event_type: str, **fields: Any) -> None:
        line = json.dumps({"type": event_type, "time_s": self.get_time(), **fields})
        lines = self._pending_lines
        lines.append(line + "\n")
        if event_type != "token":
            with self._lock:
                self._file.write("".join(lines.popleft() for _ in range(len(lines))))


class Token(NamedTuple):
    time_s: float
    node_id: str
    response_id: str
    token_index: int
    token_id: int
    plan_id: str
    logits_hash: str
    text: str

    def get_identity(self) -> tuple[int, int, str, str]:
        return self.token_index, self.token_id, self.plan_id, self.logits_hash


# Many tokens have equal values of these, and a history of 30 minutes can have 20 million tokens.
SHARED_TOKEN_FIELD_NAMES = ("node_id", "response_id", "plan_id", "text")
get_token_fields = operator.itemgetter(*Token._fields)


class Violation(NamedTuple):
    promise: str
    request_id: int | None
    message: str


def get_stored_identity(token: Event) -> tuple[int, int, str, str]:
    """Returns Token.get_identity for an element of a record or a line of `seqsplit reference`."""
    return token["index"], token["token_id"], token["plan_id"], token["logits_hash"]


@dataclass
class Request:
    """One chat completion, through all its connections."""

    sent: Event
    tokens: list[Token] = field(default_factory=list)
    # `starting_after` of each deliberate resume, by the length of `tokens` at that time.
    resume_indices: dict[int, int] = field(default_factory=dict)
    failovers: list[Event] = field(default_factory=list)
    end: Event | None = None

    def get_first_token_time(self) -> float | None:
        return self.tokens[0].time_s - self.sent["time_s"] if self.tokens else None

    def is_temporary(self) -> bool:
        return self.sent["parameters"].get("store") is False

    def get_outcome(self) -> str:
        return self.end["outcome"] if self.end else "unfinished"


@dataclass
class History:
    settings: Event = field(default_factory=dict)
    requests: dict[int, Request] = field(default_factory=dict)
    other_events: list[Event] = field(default_factory=list)
    faults: list[Event] = field(default_factory=list)  # From read_fault_log.
    end_time_s: float = 0

    def list_events(self, event_type: str) -> list[Event]:
        return [event for event in self.other_events if event["type"] == event_type]

    def list_requests(self, *kinds: str) -> list[Request]:
        return [request for request in self.requests.values() if request.sent["kind"] in kinds]

    def get_longest_records(self) -> dict[str, Event]:
        """Returns the longest version of each record that was read, by response ID."""
        records = [read["record"] for read in self.list_events("read") if read["status"] == 200]
        return {record["id"]: record for record in sorted(records, key=lambda r: len(r["tokens"]))}


def build_history(events: Iterable[Event]) -> History:
    history = History()
    for event in events:
        history.end_time_s = max(history.end_time_s, event["time_s"])
        match event["type"]:
            case "settings":
                history.settings = event
            case "request":
                history.requests[event["request_id"]] = Request(event)
            case "token":
                for name in SHARED_TOKEN_FIELD_NAMES:
                    event[name] = sys.intern(event[name])
                history.requests[event["request_id"]].tokens.append(Token(*get_token_fields(event)))
            case "resume":
                request = history.requests[event["request_id"]]
                request.resume_indices[len(request.tokens)] = event["starting_after"]
            case "failover":
                history.requests[event["request_id"]].failovers.append(event)
            case "end":
                history.requests[event["request_id"]].end = event
            case _:
                history.other_events.append(event)
    return history


def read_history(path: Path) -> History:
    """Reads a plain or gzip-compressed file. An unterminated last line is ignored."""
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
        return build_history(json.loads(line) for line in file if line.endswith("\n"))


def read_fault_log(path: Path, history: History) -> list[Event]:
    """Returns the faults with the history's times as `start_time_s` and `time_s`, their end."""
    origin_s = history.settings["start_unix_s"]
    return [
        {
            **fault,
            "start_time_s": fault["start_unix_s"] - origin_s,
            "time_s": fault["end_unix_s"] - origin_s,
        }
        for fault in map(json.loads, path.read_text().splitlines())
    ]

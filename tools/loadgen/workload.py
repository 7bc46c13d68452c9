"""The conversations of a run and their arrival times, which are a function of the seed."""

import random
from collections.abc import Iterator
from dataclasses import dataclass

from loadgen.documents import Document

MAX_TURN_COUNT = 16


@dataclass(frozen=True)
class Workload:
    arrivals: str = "poisson"  # Or "burst", or "sequential": each waits for the previous answer.
    rate_per_hour: float = 300
    burst_size: int = 5
    burst_window_s: float = 1
    duration_s: float = 60
    request_count: int | None = None  # Replaces duration_s.
    zipf_exponent: float = 1
    reuses_documents: bool = False
    follow_up_probability: float = 0
    think_time_s: float = 2  # Between an answer and its follow-up, or the next sequential arrival.
    seed: int = 0


@dataclass(frozen=True)
class Conversation:
    index: int
    arrival_time_s: float
    document: Document
    first_line: str  # Makes the prompt differ from earlier ones, so that it has no cache hit.
    questions: tuple[str, ...]  # The first question, then the follow-ups.


def generate_arrival_times(workload: Workload, generator: random.Random) -> Iterator[float]:
    """Bursts start as a Poisson process, at the same mean request rate."""
    burst_size = workload.burst_size if workload.arrivals == "burst" else 1
    time_s = 0.0
    while True:
        if workload.arrivals != "sequential":
            time_s += generator.expovariate(workload.rate_per_hour / 3600 / burst_size)
        for index in range(burst_size):
            yield time_s + workload.burst_window_s * index / burst_size


def build_conversations(
    workload: Workload, documents: list[Document], run_id: str
) -> list[Conversation]:
    """Returns them in order of arrival."""
    if workload.arrivals == "sequential" and workload.request_count is None:
        raise ValueError("sequential arrivals need --requests")
    generator = random.Random(workload.seed)
    ranked_documents = generator.sample(documents, len(documents))
    weights = [rank**-workload.zipf_exponent for rank in range(1, len(documents) + 1)]
    conversations = []
    for index, time_s in enumerate(generate_arrival_times(workload, generator)):
        if index == workload.request_count:
            break
        if workload.request_count is None and time_s > workload.duration_s:
            break
        [document] = generator.choices(ranked_documents, weights)
        turn_count = 1
        while turn_count < MAX_TURN_COUNT and generator.random() < workload.follow_up_probability:
            turn_count += 1
        first_line = f"File {run_id}" if workload.reuses_documents else f"File {index}-{run_id}"
        questions = tuple(generator.choices(document.questions, k=turn_count))
        conversations.append(Conversation(index, time_s, document, first_line, questions))
    return sorted(conversations, key=lambda conversation: conversation.arrival_time_s)

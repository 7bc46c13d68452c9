"""Measures stream gaps and deadlines under faults in the simulated office with the 8B model.

See docs/internals/faults.md.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

NODE_COUNT = 6
SESSION_INTERVAL_S = 16
SETTLING_TIME_S = 60
ARRIVAL_COMMAND = (
    "traffic arrival count=20 interval_s=12 is_random=1 tokens=12000 selects_passages=1"
    " answer=128 key=retry"
)
CLUSTER_OPTIONS = {"clusters": "has_coarse_summary=1", "retrieval": "is_compressed=1"}


@dataclass(frozen=True)
class Row:
    """`fault` and `preparation` are scenario commands in which {0} to {2} are distinct nodes."""

    name: str
    max_gap_s: float
    fault: str
    preparation: str = ""


ROWS = (
    Row("none", 1, ""),
    Row("crash", 2, "crash {0}"),
    Row("crash-5s-after-restart", 4, "crash {0}", "crash {1}; wait 15; start {1}; wait 5"),
    Row("crash-40s-after-restart", 4, "crash {0}", "crash {1}; wait 15; start {1}; wait 40"),
    Row("crash-with-one-off", 4, "crash {0}", "crash {1}; wait 85"),
    Row("slow-link", 1, "link {0} mbit=20"),
    Row("busy-cpu", 1, "cpu {0} share=0.5"),
    Row("join", 1, "start laptop"),
    Row("sigterm", 1, "drain {0}; wait 0.05; fail_over {0}"),
    Row("two-crashes", 10, "crash {0}; crash {1}"),
    Row("partition", 10, "partition {0},{1},{2}; wait 0.75; fail_over {minority}"),
)


@dataclass(frozen=True)
class Trial:
    name: str
    sessions: dict[str, float]
    arrivals: dict[str, float]

    def get_gap_s(self) -> float:
        return max(self.sessions["pause_s"], self.arrivals.get("pause_s", 0))

    def count_interrupted_streams(self) -> int:
        """Counts the streams that ended with an error. A real client would resume them later."""
        return int(self.sessions["interrupted"] + self.arrivals.get("interrupted", 0))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--simulate", default="build/bin/simulate", help="the simulator's path")
    parser.add_argument("--first-seed", type=int, default=0, help="of consecutive seeds")
    parser.add_argument("--seed-count", type=int, default=5, help="each has six trials of a row")
    parser.add_argument("--session-count", type=int, default=25, help="on different contracts")
    parser.add_argument("--memory-budget-mb", type=int, default=4550, help="of each node")
    parser.add_argument(
        "--compression", choices=CLUSTER_OPTIONS, default="clusters", help="of whole contracts"
    )
    parser.add_argument("--window-s", type=float, default=30, help="measured from each fault")
    parser.add_argument("--trials", default="", help="a regular expression for SEED/ROW/NODE")
    parser.add_argument("--verbose", action="store_true", help="print the messages of the trials")
    return parser.parse_args()


def list_trial_commands(row: Row, seed: int, node_index: int, window_s: float) -> list[str]:
    # Five consecutive seeds cover every pair of nodes.
    offsets = (0, 1 + seed % (NODE_COUNT - 1), 1 + (seed + 2) % (NODE_COUNT - 1))
    nodes = [f"n{(node_index + offset) % NODE_COUNT}" for offset in offsets]
    other_nodes = [f"n{index}" for index in range(NODE_COUNT) if f"n{index}" not in nodes]
    script = (
        f"{ARRIVAL_COMMAND}; wait {5 + node_index}; {row.preparation}; reset_metrics; {row.fault};"
        f" wait {window_s}; report session; report arrival; memory"
    )
    minority = other_nodes if "n0" in nodes else nodes
    return script.format(*nodes, minority=",".join(minority)).split("; ")


def generate_script(arguments: argparse.Namespace, seed: int) -> Iterator[str]:
    options = CLUSTER_OPTIONS[arguments.compression]
    yield f"cluster office {options} memory_mb={arguments.memory_budget_mb}"
    yield (
        f"traffic session count={arguments.session_count} interval_s={SESSION_INTERVAL_S}"
        " tokens=12000 question=30 deadline_s=120 answer=800 answer_limit=1500 questions=1000"
    )
    yield f"wait {arguments.session_count * SESSION_INTERVAL_S + SETTLING_TIME_S}"
    for row in ROWS:
        for node_index in range(NODE_COUNT):
            name = f"{seed}/{row.name}/n{node_index}"
            if not re.search(arguments.trials, name):
                continue
            yield "fork"
            arrival_seed = seed * NODE_COUNT + node_index
            yield f"trial {name} arrival_seed={arrival_seed} is_verbose={int(arguments.verbose)}"
            yield from list_trial_commands(row, seed, node_index, arguments.window_s)
            yield "end"


def parse_metrics(output: str, prefix: str) -> dict[str, float]:
    line = output.partition(f"\n  {prefix}:")[2].partition("\n")[0]
    return {name: float(value) for name, value in re.findall(r"(\w+)=(\S+)", line)}


def run_seed(arguments: argparse.Namespace, seed: int) -> list[Trial]:
    with tempfile.NamedTemporaryFile("w", suffix=".scenario") as script:
        print(*generate_script(arguments, seed), sep="\n", file=script, flush=True)
        command = [arguments.simulate, "--scenario", script.name, "--seed", str(seed)]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    # Status 1 only says that the output differs from the script.
    if result.returncode not in (0, 1) or "\n  FAILED" in result.stdout:
        sys.exit(f"{result.stdout}seed {seed} failed with status {result.returncode}")
    if arguments.verbose:
        print(result.stdout)
    return [
        Trial(output.split()[0], parse_metrics(output, "session"), parse_metrics(output, "arrival"))
        for output in re.split(r"^trial ", result.stdout, flags=re.MULTILINE)[1:]
    ]


def format_row(row: Row, trials: Sequence[Trial]) -> str:
    def count_arrivals(*outcomes: str) -> int:
        return int(sum(trial.arrivals.get(name, 0) for trial in trials for name in outcomes))

    gaps_s = [trial.get_gap_s() for trial in trials]
    passed_count = sum(
        trial.get_gap_s() <= row.max_gap_s and trial.count_interrupted_streams() == 0
        for trial in trials
    )
    cells = (
        row.name,
        f"{passed_count} of {len(trials)} in {row.max_gap_s} s",
        f"{statistics.median(gaps_s):.2f}",
        f"{max(gaps_s):.2f} ({max(trials, key=Trial.get_gap_s).name})",
        f"{statistics.mean(trial.sessions['tokens_per_s'] for trial in trials):.0f}",
        f"{min(trial.sessions.get('lowest_tokens_per_s', 0) for trial in trials):.1f}",
        f"{count_arrivals('on_time')} of {count_arrivals('on_time', 'late', 'busy', 'failed')}",
        str(count_arrivals("late")),
        str(sum(trial.count_interrupted_streams() for trial in trials)),
    )
    return f"| {' | '.join(cells)} |"


def main() -> None:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = executor.map(lambda seed: run_seed(arguments, seed), seeds)
        trials = [trial for seed_trials in results for trial in seed_trials]
    print(
        "| Fault | Trials on target | Median gap, s | Worst gap, s | Tokens/s of all sessions"
        " | Of the slowest stream | Requests on time | Late | Interrupted streams |"
    )
    print("|---" * 9 + "|")
    for row in ROWS:
        if row_trials := [trial for trial in trials if trial.name.split("/")[1] == row.name]:
            print(format_row(row, row_trials))


if __name__ == "__main__":
    main()

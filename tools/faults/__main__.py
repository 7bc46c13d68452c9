"""Records what clients see under faults, and checks it. See docs/internals/faults.md."""

import argparse
import dataclasses
import functools
import gc
import itertools
import json
import multiprocessing
import signal
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from loadgen.documents import read_documents
from seqsplit_client import ClientError
from testbed import Testbed, TestbedError
from testbed.cluster import DEFAULT_BINARY_DIRECTORY, DEFAULT_MODEL

from faults.churn import ChurnInjector, start_workers
from faults.history import HistoryWriter, read_fault_log, read_history
from faults.injection import Injector
from faults.recorder import Recorder
from faults.reference import count_tokens, find_differences, group_records
from faults.report import print_report
from faults.runs import pin_to_support_cpus, run_table, run_workload
from faults.scenarios import ROWS
from faults.targets import DEFAULT_GAP_LIMITS
from faults.workload import WorkloadOptions

SAMPLES_DIRECTORY = Path(__file__).resolve().parents[2] / "samples"
KEY_COUNT = 8
RUN_DEFAULTS = WorkloadOptions(session_count=6, follow_up_probability=0.3, reuse_probability=0.3)
# One more than a trial needs, because a session pauses between two of its responses.
TABLE_DEFAULTS = WorkloadOptions(session_count=26)
CHURN_DEFAULTS = dataclasses.replace(RUN_DEFAULTS, duration_s=300, rate_per_hour=5000)


def add_workload_arguments(parser: argparse.ArgumentParser, defaults: WorkloadOptions) -> None:
    parser.add_argument("--documents", type=Path, default=SAMPLES_DIRECTORY, help="*.txt files")
    parser.add_argument("--tokens", type=int, default=12000, help="contract length; 0 keeps it")
    for name, value in dataclasses.asdict(defaults).items():
        value_type = int if name.endswith(("count", "seed")) else float
        flag = "--" + name.replace("_", "-")
        parser.add_argument(flag, type=value_type, default=value, help="default: %(default)s")


def get_workload_options(arguments: argparse.Namespace) -> WorkloadOptions:
    names = [field.name for field in dataclasses.fields(WorkloadOptions)]
    return WorkloadOptions(**{name: getattr(arguments, name) for name in names})


def run_run_command(arguments: argparse.Namespace) -> bool:
    if bool(arguments.backup_command) != bool(arguments.restore_command):
        raise ValueError("pass both --backup-command and --restore-command, or neither")
    if arguments.cluster:
        cluster = json.loads(arguments.cluster.read_text())
        urls, api_key = [node["url"] for node in cluster["nodes"]], cluster["api_key"]
    elif arguments.url and arguments.api_key_file:
        urls, api_key = arguments.url.split(","), arguments.api_key_file.read_text().strip()
    else:
        raise ValueError("pass --cluster, or --url and --api-key-file")
    documents = read_documents(arguments.documents)
    options = get_workload_options(arguments)
    writer = HistoryWriter(arguments.history)
    recorder = Recorder(writer, urls, api_key, KEY_COUNT, arguments.ca_file)
    if arguments.memory_budget_mb:
        writer.append_event("memory_budget", byte_count=arguments.memory_budget_mb << 20)
    with run_workload(
        recorder,
        documents,
        arguments.tokens,
        options,
        has_auditor=True,
        backup_command=arguments.backup_command,
        restore_command=arguments.restore_command,
    ) as workload:
        workload.start_sessions()
        print("The sessions are generating; faults may start.", file=sys.stderr)
        workload.restart_arrivals(options.seed)
        time.sleep(options.duration_s)
    return run_check_command(arguments)


def start_testbed(
    arguments: argparse.Namespace, profile_name: str, node_count: int | None = None
) -> Testbed:
    return Testbed.start(
        arguments.name,
        profile_name=profile_name,
        model=arguments.model,
        node_count=node_count,
        thread_count=arguments.threads,
        data_directory=arguments.data_dir,
        serve_arguments=arguments.serve_argument,
        binary_directory=arguments.binary_directory,
    )


def create_recorder(testbed: Testbed, writer: HistoryWriter) -> Recorder:
    cluster = testbed.describe_cluster()
    urls = [node["url"] for node in cluster["nodes"]]
    return Recorder(writer, urls, cluster["api_key"], KEY_COUNT)


def run_table_command(arguments: argparse.Namespace) -> bool:
    row_names = arguments.rows.split(",")
    if unknown_names := set(row_names) - ROWS.keys():
        raise ValueError(f"unknown rows {sorted(unknown_names)}; the rows are {', '.join(ROWS)}")
    documents = read_documents(arguments.documents)
    options = get_workload_options(arguments)
    writer = HistoryWriter(arguments.history)
    gap_limits = {name: getattr(arguments, name) for name in DEFAULT_GAP_LIMITS}
    writer.append_event("gap_limits", **gap_limits)
    testbed = start_testbed(arguments, "office-local")
    with testbed, testbed.enter_host():
        pin_to_support_cpus(testbed)
        recorder = create_recorder(testbed, writer)
        with run_workload(recorder, documents, arguments.tokens, options) as workload:
            injector = Injector(
                testbed, workload, arguments.slow_link_duration_s, arguments.settling_time_s
            )
            node_ids = arguments.nodes.split(",") if arguments.nodes else injector.node_ids
            run_table(injector, row_names, node_ids)
    return run_check_command(arguments)


def run_churn_command(arguments: argparse.Namespace) -> bool:
    documents = read_documents(arguments.documents)
    options = get_workload_options(arguments)
    writer = HistoryWriter(arguments.history)
    arguments.fault_log = arguments.history.with_suffix(".faults.jsonl")
    testbed = start_testbed(arguments, "unshaped", arguments.storage_node_count)
    with testbed, testbed.enter_host():
        recorder = create_recorder(testbed, writer)
        worker_ids = start_workers(testbed, arguments.worker_count)
        with run_workload(
            recorder, documents, arguments.tokens, options, has_auditor=True
        ) as workload:
            workload.start_sessions()
            workload.restart_arrivals(options.seed)
            injector = ChurnInjector(testbed, arguments.fault_log, options.duration_s, options.seed)
            # In this process, the clients' threads would delay each fault by seconds.
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
                fault_count = executor.submit(
                    injector.inject_faults, list(recorder.node_urls), worker_ids
                ).result()
    print(f"Faults of workers: {fault_count}")
    return run_check_command(arguments)


def run_check_command(arguments: argparse.Namespace) -> bool:
    gc.disable()  # A history has no cycles, and each full collection would visit all its objects.
    history = read_history(arguments.history)
    if arguments.fault_log:
        history.faults = read_fault_log(arguments.fault_log, history)
    return print_report(history)


def run_verify_command(arguments: argparse.Namespace) -> bool:
    if not 0 <= arguments.shard_index < arguments.shard_count:
        raise ValueError("--shard-index must be at least 0 and less than --shard-count")
    history = read_history(arguments.history)
    groups = group_records(history)[arguments.shard_index :: arguments.shard_count]
    model = arguments.model or history.settings["model"]
    verify_group = functools.partial(
        find_differences,
        binary_path=arguments.binary_directory / "seqsplit",
        options=["--model", model, "--threads", str(arguments.threads)],
        decodes=arguments.decode,
    )
    with ThreadPoolExecutor(arguments.jobs) as executor:
        differences = list(itertools.chain(*executor.map(verify_group, groups)))
    records = list(itertools.chain(*groups))
    print(f"{len(records)} records, {count_tokens(records):,} tokens: {len(differences)} differ")
    print(*differences, sep="\n")
    return bool(records) and not differences


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/faults", description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    commands = {
        "run": (run_run_command, "run the workload on any cluster, under faults from outside"),
        "table": (run_table_command, "run the table of faults on the office-local testbed"),
        "churn": (run_churn_command, "run the workload on a testbed whose workers come and go"),
        "check": (run_check_command, "check a history again"),
        "verify": (run_verify_command, "compare a history's records with the reference run"),
    }
    run, table, churn, check, verify = [
        subparsers.add_parser(n, help=c[1]) for n, c in commands.items()
    ]
    for name, (function, _) in commands.items():
        subparsers.choices[name].set_defaults(function=function)
        subparsers.choices[name].add_argument("history", type=Path, help="the history file")
    add_workload_arguments(run, RUN_DEFAULTS)
    run.add_argument("--cluster", type=Path, help="cluster.json")
    run.add_argument("--url", help="comma-separated URLs of the nodes")
    run.add_argument("--api-key-file", type=Path, help="an admin key")
    run.add_argument("--ca-file")
    run.add_argument("--memory-budget-mb", type=int, help="the nodes' setting, to check it")
    run.add_argument("--backup-command", default="", help="a shell command, run at half time")
    run.add_argument("--restore-command", default="", help="prints a restored node's URL last")
    for subparser in (run, check):
        subparser.add_argument("--fault-log", type=Path, help="the injected faults, as JSON lines")
    table.set_defaults(fault_log=None)
    add_workload_arguments(table, TABLE_DEFAULTS)
    table.add_argument("--rows", default=",".join(ROWS), help="default: %(default)s")
    table.add_argument("--nodes", help="comma-separated node IDs; default: each in turn")
    table.add_argument("--slow-link-duration-s", type=float, default=12)
    table.add_argument(
        "--settling-time-s",
        type=float,
        default=1.5,
        help="from every session's first token after a fault to the next fault",
    )
    for name, limit_s in DEFAULT_GAP_LIMITS.items():
        flag = "--" + name.replace("_", "-")
        table.add_argument(flag, type=float, default=limit_s, help="target; default: %(default)s")
    add_workload_arguments(churn, CHURN_DEFAULTS)
    churn.add_argument("--storage-node-count", type=int, choices=range(3, 10), default=5)
    churn.add_argument("--worker-count", type=int, default=64)
    for subparser in (table, churn):
        subparser.add_argument("--name", default="faults", help="the testbed's name")
        subparser.add_argument("--model", default=DEFAULT_MODEL)
        subparser.add_argument("--threads", type=int, help="threads of each node")
        subparser.add_argument("--data-dir", type=Path, help="keeps the nodes' logs and data")
        subparser.add_argument("--serve-argument", action="append", default=[])
    churn.set_defaults(model="random:tiny", threads=1)
    verify.add_argument("--model", help="default: the cluster's")
    verify.add_argument("--decode", action="store_true", help="use `seqsplit reference`")
    verify.add_argument("--jobs", type=int, default=1, help="reference runs at a time")
    verify.add_argument("--threads", type=int, default=4, help="threads of each reference run")
    verify.add_argument("--shard-index", type=int, default=0)
    verify.add_argument("--shard-count", type=int, default=1)
    for subparser in (table, churn, verify):
        subparser.add_argument("--binary-directory", type=Path, default=DEFAULT_BINARY_DIRECTORY)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the testbed too.
    try:
        return 0 if arguments.function(arguments) else 1
    except (ClientError, OSError, subprocess.CalledProcessError, TestbedError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())

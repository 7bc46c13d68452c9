"""The testbed's command line. See docs/internals/testbed.md."""

import argparse
import dataclasses
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from testbed.cluster import DEFAULT_BINARY_DIRECTORY, DEFAULT_MODEL, Testbed
from testbed.measure import measure_delays_ms, measure_rate_mbit
from testbed.profiles import PROFILES, Link, Location
from testbed.state import CLIENT, list_testbed_names
from testbed.system import TestbedError

Arguments = argparse.Namespace
LINK_FIELD_NAMES = [field.name for field in dataclasses.fields(Link)]
PROBE_INTERVAL_S = 0.015  # Longer than the Wi-Fi jitter, so that probes do not delay each other.


def get_link_changes(arguments: Arguments) -> dict[str, float]:
    values = vars(arguments)
    return {name: values[name] for name in LINK_FIELD_NAMES if values[name] is not None}


def run_up(testbed: Testbed, arguments: Arguments) -> None:
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    serve_arguments = list(arguments.serve_argument)
    for name in ("deadline_ms", "accuracy_floor"):
        if (value := getattr(arguments, name)) is not None:
            serve_arguments.append(f"--{name.replace('_', '-')}={value}")
    Testbed.start(
        testbed.name,
        profile_name=arguments.profile,
        model=arguments.model,
        node_count=arguments.nodes,
        thread_count=arguments.threads,
        data_directory=arguments.data_dir,
        serve_arguments=serve_arguments,
        pins_cpus=not arguments.no_pin,
        congestion_control=arguments.congestion_control,
        binary_directory=arguments.binary_dir,
        starts_nodes=not arguments.network_only,
        timeout_s=arguments.timeout_s,
    )
    print(format_status(testbed), file=sys.stderr, flush=True)
    if arguments.detach:
        return
    with testbed:
        if arguments.command:
            sys.exit(subprocess.call(testbed.build_command(arguments.command)))
        while testbed.name in list_testbed_names():
            time.sleep(0.5)


def format_status(testbed: Testbed) -> str:
    state = testbed.get_state()
    lines = [f"Testbed {state.name} (TCP {state.congestion_control}): {testbed.get_cluster_path()}"]
    for host in state.hosts.values():
        is_running = host.process is not None and host.process.is_running()
        condition = "" if host.name == CLIENT else "running" if is_running else "stopped"
        link = [
            f"{field.name}={value:g}"
            for settings in (host.link, host.location)
            for field in dataclasses.fields(settings)
            if (value := getattr(settings, field.name)) != field.default
        ]
        cpus = ",".join(map(str, host.cpus)) or "unpinned"
        lines.append(
            f"  {host.name:8}{host.address:13}{condition:9}cpus={cpus:13} {' '.join(link)}"
        )
    if state.blocked_pairs:
        lines.append("  Blocked: " + " ".join(map("->".join, state.blocked_pairs)))
    lines.append("Each node counts as a machine, although all share this host and its disk.")
    return "\n".join(lines)


def run_exec(testbed: Testbed, arguments: Arguments) -> None:
    if not arguments.command:
        raise TestbedError("exec needs a command after --")
    command = testbed.build_command(arguments.command, arguments.host)
    os.execvp(command[0], command)


def run_restart(testbed: Testbed, arguments: Arguments) -> None:
    testbed.restart_nodes(*arguments.nodes, empties_disk=arguments.empty_disk)
    if arguments.wait:
        testbed.wait_until_ready(*arguments.nodes)


def run_add_node(testbed: Testbed, arguments: Arguments) -> None:
    link = Link(**get_link_changes(arguments))
    location = Location(
        **{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Location)}
    )
    node_id = testbed.add_node(link, arguments.threads, arguments.serve_argument, location)
    print(node_id)
    if arguments.wait:
        testbed.wait_until_ready(node_id)


def run_measure(testbed: Testbed, arguments: Arguments) -> None:
    path = (testbed, arguments.sender, arguments.receiver)
    probe_count = max(1, int(arguments.duration_s / PROBE_INTERVAL_S))
    delays_ms = measure_delays_ms(*path, probe_count, PROBE_INTERVAL_S)
    print(f"Lost probes: {probe_count - len(delays_ms)} of {probe_count}")
    if delays_ms:
        median_ms = delays_ms[len(delays_ms) // 2]
        print(
            f"One-way delay: {delays_ms[0]:.2f} / {median_ms:.2f} / {delays_ms[-1]:.2f} ms", end=""
        )
        print(" (minimum / median / maximum)")
        print(f"TCP rate: {measure_rate_mbit(*path, arguments.duration_s):.1f} Mbit/s")


def add_up_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--profile", choices=PROFILES, default="office-local")
    parser.add_argument("--model", default=DEFAULT_MODEL)
    parser.add_argument("--nodes", type=int, help="default: 6")
    parser.add_argument("--data-dir", type=Path, help="default: a directory that down deletes")
    parser.add_argument("--deadline-ms", type=int)
    parser.add_argument("--accuracy-floor", type=float)
    parser.add_argument("--no-pin", action="store_true", help="do not pin nodes to CPUs")
    parser.add_argument("--congestion-control", help="default: this host's")
    parser.add_argument("--binary-dir", type=Path, default=DEFAULT_BINARY_DIRECTORY)
    parser.add_argument("--network-only", action="store_true", help="start no node processes")
    parser.add_argument("--timeout-s", type=float, default=600, help="for readiness")
    parser.add_argument("--detach", action="store_true", help="return once the nodes are ready")


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="testbed", description=__doc__)
    name_default = os.environ.get("SEQSPLIT_TESTBED", "default")
    parser.add_argument(
        "--name", default=name_default, help="default: $SEQSPLIT_TESTBED or default"
    )
    subparsers = parser.add_subparsers(required=True, metavar="SUBCOMMAND")

    def add_subcommand(
        name: str, description: str, run: Callable[[Testbed, Arguments], object], *positionals: str
    ) -> argparse.ArgumentParser:
        subparser = subparsers.add_parser(name, help=description, description=description)
        subparser.set_defaults(run=run)
        subparser.add_argument("--name", default=argparse.SUPPRESS, help="the testbed's name")
        for positional in positionals:
            subparser.add_argument(positional, nargs="+" if positional.endswith("s") else None)
        return subparser

    up = add_subcommand("up", "start a testbed; stop it on Ctrl-C, or after -- COMMAND", run_up)
    add_up_options(up)
    add_subcommand("down", "stop the testbed", lambda testbed, _: testbed.stop())
    add_subcommand("list", "name the testbeds", lambda *_: print(*list_testbed_names(), sep="\n"))
    add_subcommand("status", "show the hosts", lambda testbed, _: print(format_status(testbed)))
    execute = add_subcommand("exec", "run -- COMMAND on a host's network and CPUs", run_exec)
    execute.add_argument("--host", default=CLIENT)
    set_link = add_subcommand(
        "set-link",
        "change the given settings of a host's link",
        lambda testbed, arguments: testbed.set_link(arguments.host, **get_link_changes(arguments)),
        "host",
    )
    add_subcommand(
        "partition",
        "block traffic between sides, such as: node0,node1 node2",
        lambda testbed, arguments: testbed.partition_network(
            *(side.split(",") for side in arguments.sides), is_one_way=arguments.one_way
        ),
        "sides",
    ).add_argument("--one-way", action="store_true", help="block only towards later sides")
    add_subcommand("heal", "end the partition", lambda testbed, _: testbed.heal_network())
    add_subcommand(
        "kill",
        "send SIGKILL with no connection reset",
        lambda testbed, arguments: testbed.kill_nodes(
            *arguments.nodes, resets_connections=arguments.reset
        ),
        "nodes",
    ).add_argument("--reset", action="store_true", help="let the kernel close the connections")
    signals = {"pause": signal.SIGSTOP, "resume": signal.SIGCONT, "terminate": signal.SIGTERM}
    for name, number in signals.items():
        add_subcommand(
            name,
            f"send {number.name}",
            lambda testbed, arguments: testbed.signal_node(arguments.node, arguments.signal),
            "node",
        ).set_defaults(signal=number)
    restart = add_subcommand("restart", "start nodes again", run_restart, "nodes")
    restart.add_argument("--empty-disk", action="store_true")
    add_node = add_subcommand("add-node", "start one more node", run_add_node)
    add_subcommand(
        "load-cpu",
        "run busy loops on a node's CPUs",
        lambda testbed, arguments: testbed.set_cpu_load(
            arguments.node, arguments.processes_per_cpu
        ),
        "node",
    ).add_argument("--processes-per-cpu", type=int, default=1, help="0 ends the load")
    add_subcommand(
        "link-bytes",
        "print each host's sent and received bytes as JSON",
        lambda testbed, _: print(json.dumps(testbed.read_link_bytes(), indent=2)),
    )
    measure = add_subcommand("measure", "measure a path", run_measure, "sender", "receiver")
    measure.add_argument("--duration-s", type=float, default=3)
    for subparser in (set_link, add_node):
        for name in LINK_FIELD_NAMES:
            subparser.add_argument("--" + name.replace("_", "-"), type=float)
    for name, default in dataclasses.asdict(Location()).items():
        option = "--" + name.replace("_", "-")
        if isinstance(default, bool):
            add_node.add_argument(option, action="store_true")
        else:
            add_node.add_argument(option, type=int, default=default)
    for subparser in (up, add_node):
        subparser.add_argument("--threads", type=int, help="for each node")
        subparser.add_argument(
            "--serve-argument", action="append", default=[], help="as --serve-argument=--lend-only"
        )
    for subparser in (restart, add_node):
        subparser.add_argument("--wait", action="store_true", help="return once ready")
    return parser


def main() -> None:
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = build_parser().parse_args(sys.argv[1:separator_index])
    arguments.command = sys.argv[separator_index + 1 :]
    try:
        arguments.run(Testbed(arguments.name), arguments)
    except (TestbedError, OSError) as error:
        sys.exit(f"testbed: {error}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)


if __name__ == "__main__":
    main()

"""The namespaces, links and packet filter of a testbed. Nothing changes the root namespace.

Each host's eth0 is a veth whose peer, named after the host, is a port of the bridge in the switch
namespace. A link with delay or loss runs port - bridge - tap - link_relay - tap - bridge instead.
"""

import json
import os
import signal
from pathlib import Path

from testbed.profiles import Link
from testbed.state import SWITCH, SWITCH_ADDRESS, Host, State
from testbed.system import (
    NAMESPACE_DIRECTORY,
    Process,
    TestbedError,
    enter_namespace,
    read_start_time,
    run_command,
    wait_until,
    write_file_atomically,
)

# A larger burst lets a summary through unshaped. Offload frames must fit in the burst.
TOKEN_BUCKET_OPTIONS = ("burst", "16kb", "latency", "20ms")
GSO_MAX_BYTES = 14000
CONGESTION_CONTROL_PATH = Path("/proc/sys/net/ipv4/tcp_congestion_control")


def run_ip_commands(state: State, host_name: str, *commands: str) -> None:
    namespace = state.get_namespace(host_name)
    run_command("ip", "-n", namespace, "-batch", "-", input_text="\n".join(commands) + "\n")


def create_namespace(state: State, host_name: str) -> None:
    run_command("ip", "netns", "add", state.get_namespace(host_name))
    with enter_namespace(state.get_namespace(host_name)):
        # IPv6 autoconfiguration would add to the byte counts.
        if (path := Path("/proc/sys/net/ipv6/conf/default/disable_ipv6")).exists():
            path.write_text("1")
        try:
            CONGESTION_CONTROL_PATH.write_text(state.congestion_control)
        except OSError as error:
            raise TestbedError(
                f"cannot select congestion control {state.congestion_control!r} "
                f"({error.strerror}); it must be in net.ipv4.tcp_allowed_congestion_control"
            ) from error
    run_ip_commands(state, host_name, "link set lo up")


def create_switch(state: State) -> None:
    """The switch has its own address, which partitions do not affect, for health checks."""
    create_namespace(state, SWITCH)
    run_ip_commands(
        state,
        SWITCH,
        "link add bridge0 address 02:00:00:00:00:fe type bridge mcast_snooping 0",
        f"address add {SWITCH_ADDRESS}/24 dev bridge0",
        "link set bridge0 up",
    )


def get_bridge_name(host: Host) -> str:
    return f"bridge{host.location.floor}"


def limit_switch_device(state: State, device: str, rate_mbit: float) -> None:
    token_bucket = ("tbf", "rate", f"{rate_mbit}mbit", *TOKEN_BUCKET_OPTIONS)
    run_command(
        "tc",
        "-n",
        state.get_namespace(SWITCH),
        "qdisc",
        "add",
        "dev",
        device,
        "root",
        *token_bucket,
    )


def create_floor(state: State, host: Host) -> None:
    bridge, floor = get_bridge_name(host), host.location.floor
    run_ip_commands(
        state,
        SWITCH,
        f"link add {bridge} up type bridge mcast_snooping 0",
        f"link add uplink{floor} type veth peer name downlink{floor}",
        f"link set uplink{floor} master {bridge} up",
        f"link set downlink{floor} master bridge0 up",
    )
    for device in (f"uplink{floor}", f"downlink{floor}"):
        limit_switch_device(state, device, host.location.uplink_mbit)


def join_channel(state: State, host: Host) -> None:
    """Both directions of the host's port pass the channel's one token bucket."""
    device = f"channel{host.location.channel}"
    if device not in read_byte_counts(state):
        run_ip_commands(state, SWITCH, f"link add {device} up txqueuelen 10000 type ifb")
        limit_switch_device(state, device, host.location.channel_mbit)
    action = f"u32 match u32 0 0 action mirred egress redirect dev {device}"
    commands = [f"qdisc add dev {host.name} clsact"]
    commands += [f"filter add dev {host.name} {hook} {action}" for hook in ("ingress", "egress")]
    run_command(
        "tc",
        "-n",
        state.get_namespace(SWITCH),
        "-batch",
        "-",
        input_text="\n".join(commands) + "\n",
    )


def connect_host(state: State, host: Host) -> None:
    if host.location.floor and get_bridge_name(host) not in read_byte_counts(state):
        create_floor(state, host)
    create_namespace(state, host.name)
    peer = f"peer name eth0 netns {state.get_namespace(host.name)}"
    run_ip_commands(
        state,
        SWITCH,
        f"link add {host.name} type veth {peer}",
        f"link set {host.name} master {get_bridge_name(host)} up",
    )
    run_ip_commands(
        state,
        host.name,
        f"link set eth0 gso_max_size {GSO_MAX_BYTES} up",
        f"address add {host.address}/24 dev eth0",
    )
    link, host.link = host.link, Link()
    apply_link(state, host, link)
    if host.location.channel:
        join_channel(state, host)
    if host.location.channel or host.location.is_behind_nat:
        apply_packet_filter(state)


def apply_link(state: State, host: Host, link: Link) -> None:
    for host_name, device in ((host.name, "eth0"), (SWITCH, host.name)):
        qdisc_command = ("tc", "-n", state.get_namespace(host_name), "qdisc")
        if link.rate_mbit:
            token_bucket = ("tbf", "rate", f"{link.rate_mbit}mbit", *TOKEN_BUCKET_OPTIONS)
            run_command(*qdisc_command, "replace", "dev", device, "root", *token_bucket)
        elif host.link.rate_mbit:
            run_command(*qdisc_command, "delete", "dev", device, "root")
    settings_path = state.data_directory / f"{host.name}.link"
    write_file_atomically(
        settings_path,
        f"{link.delay_ms} {link.jitter_ms} {link.loss_percent} "
        f"{link.spike_ms} {link.spike_interval_ms}\n",
    )
    if host.relay:
        host.relay.send_signal(signal.SIGHUP)
    elif link.needs_relay():
        insert_relay(state, host, settings_path)
    host.link = link


def insert_relay(state: State, host: Host, settings_path: Path) -> None:
    outer_tap, inner_tap, bridge = (f"{host.name}-{suffix}" for suffix in ("outer", "inner", "br"))
    arguments = (str(state.binary_directory / "link_relay"), outer_tap, inner_tap)
    command = state.build_command(SWITCH, state.support_cpus, *arguments, str(settings_path))
    log_path = state.data_directory / f"{host.name}.relay.log"
    host.relay = Process.spawn(command, log_path)
    wait_until(lambda: inner_tap in read_byte_counts(state), 10, f"the relay runs; see {log_path}")
    run_ip_commands(
        state,
        SWITCH,
        f"link add {bridge} up type bridge mcast_snooping 0",
        f"link set {outer_tap} txqueuelen 10000 master {bridge} up",
        f"link set {inner_tap} txqueuelen 10000 master {get_bridge_name(host)} up",
        f"link set {host.name} master {bridge}",
    )


def apply_packet_filter(state: State) -> None:
    """Drops IP packets silently. ARP passes, so that no sender learns of the fault from it."""
    rules = [
        f"ip saddr {state.hosts[sender].address} ip daddr {state.hosts[receiver].address} drop"
        for sender, receiver in state.blocked_pairs
    ]
    for host in state.hosts.values():
        if host.is_isolated:
            rules += [f"ip saddr {host.address} drop", f"ip daddr {host.address} drop"]
        if host.location.is_behind_nat:
            rules.append(f"ip daddr {host.address} tcp flags & (syn | ack) == syn drop")
        for peer in state.hosts.values():
            if (
                host.location.has_client_isolation
                and 0 < host.location.channel == peer.location.channel
            ):
                rules.append(f"ip saddr {host.address} ip daddr {peer.address} drop")
    script = [
        "flush ruleset",
        "add table bridge faults",
        "add chain bridge faults forward { type filter hook forward priority 0; }",
        *(f"add rule bridge faults forward {rule}" for rule in rules),
    ]
    run_command(*state.build_command(SWITCH, [], "nft", "-f", "-"), input_text="\n".join(script))


def read_byte_counts(state: State) -> dict[str, dict[str, int]]:
    """Returns, for each device of the switch, the bytes that its far end has sent and received."""
    output = run_command("ip", "-n", state.get_namespace(SWITCH), "-json", "-stats", "link")
    return {
        device["ifname"]: {
            "sent_bytes": device["stats64"]["rx"]["bytes"],
            "received_bytes": device["stats64"]["tx"]["bytes"],
        }
        for device in json.loads(output)
    }


def delete_namespaces(state: State) -> None:
    """Also kills the processes in them, other than this one."""
    for path in NAMESPACE_DIRECTORY.glob(state.get_namespace("*")):
        for pid in map(int, run_command("ip", "netns", "pids", path.name).split()):
            if pid != os.getpid():
                Process(pid, read_start_time(pid)).stop()
        run_command("ip", "netns", "delete", path.name)

"""Nodes that detect their own addresses, on a switch in private network namespaces."""

import contextlib
import json
import os
import subprocess
import time
import uuid

import pytest
from local_cluster import BINARY_PATH, run_seqsplit, wait_until
from testbed.system import enter_namespace

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

HOSTS = ["pc0", "pc1", "pc2"]


class Office:
    """Host number N has 10.90.0.1N. pc2's default route is on a bridge that reaches no peer."""

    def __init__(self, directory, stack):
        self.directory, self.stack = directory, stack
        self.prefix = f"test-{uuid.uuid4().hex}-"
        for host in ["switch", *HOSTS]:
            subprocess.run(["ip", "netns", "add", self.prefix + host], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", self.prefix + host])
        self.run_ip("switch", "link add br0 up type bridge")
        for index, host in enumerate(HOSTS):
            peer = f"peer name eth0 netns {self.prefix}{host}"
            self.run_ip("switch", f"link add {host} up master br0 type veth {peer}")
            self.run_ip(host, "link set lo up", "link set eth0 up")
            self.set_address(host, f"10.90.0.1{index}")
        self.run_ip("pc2", "link add docker0 up type veth peer name guest", "link set guest up")
        self.run_ip("pc2", "address add 10.93.0.1/24 dev docker0", "route add default dev docker0")

    def run_ip(self, host, *commands):
        command = ["ip", "-netns", self.prefix + host, "-batch", "-"]
        subprocess.run(command, input="\n".join(commands), text=True, check=True)

    def set_address(self, host, address):
        self.run_ip(host, "address flush dev eth0", f"address add {address}/24 dev eth0")

    def run_command(self, host, *arguments, **options):
        with enter_namespace(self.prefix + host):
            return run_seqsplit(*arguments, "--config", self.directory / f"{host}.toml", **options)

    def start_node(self, host, *setup_arguments):
        flags = ["--data-dir", self.directory / host, "--node-id", host, "--machine-id", host]
        self.run_command(host, *setup_arguments, *flags, "--threads", 1)
        command = [BINARY_PATH, "serve", "--config", self.directory / f"{host}.toml"]
        with enter_namespace(self.prefix + host), open(self.directory / "log", "a") as log:
            process = self.stack.enter_context(subprocess.Popen(command, stderr=log))
        self.stack.callback(process.kill)

    def wait_until_healthy(self, address_prefix):
        """Waits until every node has its new URL, and answers there with a valid certificate."""
        expected = [(True, f"https://{address_prefix}{index}:7400") for index in range(len(HOSTS))]

        def is_healthy():
            status = json.loads(
                self.run_command("pc0", "status", "--json", check=False).stdout or "{}"
            )
            members = [(node["is_reachable"], node["url"]) for node in status.get("nodes", [])]
            return (
                members == expected
                and self.run_command("pc0", "doctor", check=False).returncode == 0
            )

        wait_until(is_healthy, 60)


@pytest.fixture
def office(tmp_path):
    with contextlib.ExitStack() as stack:
        office = Office(tmp_path, stack)
        office.start_node("pc0", "init", "--model", "random:tiny")
        stack.callback(lambda: print((tmp_path / "log").read_text()))
        secret = (tmp_path / "pc0/secret").read_text().strip()
        for host in HOSTS[1:]:
            office.start_node(host, "join", "10.90.0.10:7401", secret)
        office.wait_until_healthy("10.90.0.1")
        yield office


def test_node_keeps_its_address_while_its_cable_is_out(office):
    office.run_ip("switch", "link set pc2 down")
    time.sleep(5)
    office.run_ip("switch", "link set pc2 up")
    office.wait_until_healthy("10.90.0.1")
    assert "10.93.0.1" not in (office.directory / "log").read_text()


def test_members_find_each_other_after_every_address_changes(office):
    for index, host in enumerate(HOSTS):
        office.set_address(host, f"192.168.7.2{index}")
    office.wait_until_healthy("192.168.7.2")

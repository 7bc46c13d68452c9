"""A node that has missed a revocation does not answer without it."""

import os
import signal
import struct
import subprocess
import time

from api_support import create_key
from local_cluster import wait_until

KEYS_PATH = "/v1/admin/keys"
# Subtracts the seconds in the file OFFSET_PATH from the wall clock and the lease's clock.
CLOCK_OFFSET_SOURCE = """
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long* offset_s;

__attribute__((constructor)) static void map_offset(void) {
  offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (offset_s && (clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME)) time->tv_sec -= *offset_s;
  return result;
}
"""


def revoke_key(node, key):
    node.request_json(f"{KEYS_PATH}/{key['id']}", method="DELETE")


def test_revoked_metrics_key_is_refused_by_a_node_without_a_majority(start_cluster):
    cluster = start_cluster()
    first, second, node = cluster.nodes
    key = node.request_json(KEYS_PATH, {"name": "Prometheus", "role": "metrics"})
    node.stop()
    revoke_key(first, key)
    first.stop()
    second.stop()
    cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: node.open_url("/health").status == 503)
    reply = node.request_json("/metrics", expected_status=503, api_key=key["api_key"])
    assert f"Switch on or reconnect: {first.id}, {second.id}." in reply["error"]["message"]


def test_node_whose_clocks_stopped_refuses_a_revoked_key(start_cluster, tmp_path):
    cluster = start_cluster()
    first, second, paused_node = cluster.nodes
    offset_path = tmp_path / "clock-offset"
    offset_path.write_bytes(struct.pack("l", 0))
    library_path = tmp_path / "clock-offset.so"
    command = ["cc", "-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"', "-o", library_path]
    subprocess.run([*command, "-xc", "-"], input=CLOCK_OFFSET_SOURCE, text=True, check=True)
    paused_node.stop()
    paused_node.command[:0] = ["env", f"LD_PRELOAD={library_path}"]
    cluster.start_node(paused_node)
    key = create_key(cluster, "Ana")
    wait_until(lambda: paused_node.open_url("/v1/me", api_key=key["api_key"]).status == 200)

    paused_node.send_signal(signal.SIGSTOP)
    os.waitpid(paused_node.pid, os.WUNTRACED)
    pause_time = time.monotonic()
    # Without open connections, the revocation cannot wait in the paused node's socket buffers.
    wait_until(lambda: not first.get_members()[paused_node.id]["is_reachable"])
    for node in (first, second):
        node.stop()
    for node in (first, second):
        cluster.start_node(node, wait_until_ready=False)
    wait_until(first.is_ready)
    revoke_key(first, key)
    for node in (first, second):
        node.stop()
    with offset_path.open("r+b") as offset_file:
        offset_file.write(struct.pack("l", int(time.monotonic() - pause_time)))
    paused_node.send_signal(signal.SIGCONT)
    paused_node.request_json("/v1/me", expected_status=503, api_key=key["api_key"])

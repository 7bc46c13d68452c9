"""The known issues in README.md that concern keys and erasure."""

import os
import signal
import struct
import subprocess
import time

from api_support import create_key, read_prompt
from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until
from test_stated_limits import get_key_status, roll_back_revocation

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


@mark_known_issue("a node without a majority checks /metrics against the keys that it last knew")
def test_revoked_metrics_key_is_refused_by_a_node_without_a_majority(start_cluster):
    cluster = start_cluster()
    first, second, node = cluster.nodes
    key = node.request_json(KEYS_PATH, {"name": "Prometheus", "role": "metrics"})
    node.stop()
    revoke_key(first, key)
    first.stop()
    second.stop()
    cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: node.open_url("/metrics").status == 200)
    status = node.open_url("/metrics", api_key=key["api_key"]).status
    check_known_issue(status in (401, 503), f"status {status}")


@mark_known_issue("the admin receives the rotated key, which opens the person's records")
def test_admin_cannot_read_records_by_rotating_their_key(cluster):
    node = cluster.nodes[0]
    key = create_key(cluster, "Ana")
    reply = node.request_json(
        "/v1/responses", {"input": "Hi", "max_output_tokens": 16}, api_key=key["api_key"]
    )
    path = f"/v1/records/{reply['id']}"
    node.request_json(path, expected_status=404)
    new_key = node.request_json(f"{KEYS_PATH}/{key['id']}/rotate", {})
    status = node.open_url(path, api_key=new_key["api_key"]).status
    check_known_issue(status == 404, f"status {status}")


@mark_known_issue("a lease is measured on a clock that stops with its machine", is_strict=False)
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
    status = paused_node.open_url("/v1/me", api_key=key["api_key"]).status
    check_known_issue(status in (401, 503), f"status {status}")


@mark_known_issue("each turn's record holds the whole conversation so far")
def test_deleted_turn_is_erased_from_later_turns(cluster):
    node = cluster.nodes[0]
    body = {"input": "The code is 4711.", "max_output_tokens": 16}
    first_id = node.request_json("/v1/responses", body)["id"]
    body |= {"input": "And then?", "previous_response_id": first_id}
    second_id = node.request_json("/v1/responses", body)["id"]
    node.request_json(f"/v1/records/{first_id}", method="DELETE")
    is_deleted = node.open_url(f"/v1/records/{second_id}").status == 404
    check_known_issue(is_deleted or "4711" not in read_prompt(cluster, second_id), "it is readable")


@mark_known_issue("no running node has a trace of the revocation")
def test_revocation_survives_an_unannounced_disk_snapshot(start_cluster, tmp_path):
    cluster = start_cluster()
    key = roll_back_revocation(cluster, tmp_path)
    wait_until(cluster.nodes[0].is_ready)
    status = get_key_status(cluster.nodes[0], key)
    check_known_issue(status == 401, f"status {status}")

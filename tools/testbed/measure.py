"""Measures the path between two hosts of a testbed, to check the shaping."""

import contextlib
import socket
import struct
import threading
import time

from testbed.cluster import Testbed

PROBE_FORMAT = struct.Struct("d")
PROBE_TIMEOUT_S = 0.6
WARM_UP_S = 0.5


def create_socket(testbed: Testbed, host_name: str, kind: socket.SocketKind) -> socket.socket:
    with testbed.enter_host(host_name):
        endpoint = socket.socket(socket.AF_INET, kind)
    endpoint.bind((testbed.get_state().hosts[host_name].address, 0))
    return endpoint


def connect_hosts(
    testbed: Testbed, sender_name: str, receiver_name: str
) -> tuple[socket.socket, socket.socket]:
    """Returns the two ends of a TCP connection."""
    with create_socket(testbed, receiver_name, socket.SOCK_STREAM) as listener:
        listener.listen()
        sender = create_socket(testbed, sender_name, socket.SOCK_STREAM)
        for endpoint in (listener, sender):
            endpoint.settimeout(5)
        sender.connect(listener.getsockname())
        return sender, listener.accept()[0]


def measure_rate_mbit(
    testbed: Testbed, sender_name: str, receiver_name: str, duration_s: float
) -> float:
    """Returns the payload rate of one TCP connection after a warm-up."""
    sender, receiver = connect_hosts(testbed, sender_name, receiver_name)

    def send_bytes() -> None:
        block = bytes(1 << 20)
        with sender, contextlib.suppress(OSError):
            while True:
                sender.send(block)

    thread = threading.Thread(target=send_bytes)
    thread.start()
    buffer = bytearray(1 << 20)
    byte_count = 0
    start_time = time.monotonic() + WARM_UP_S
    with receiver:
        receiver.settimeout(5)
        while time.monotonic() < start_time + duration_s:
            size = receiver.recv_into(buffer)
            byte_count += size if time.monotonic() > start_time else 0
    thread.join()
    return 8e-6 * byte_count / duration_s


def measure_delays_ms(
    testbed: Testbed, sender_name: str, receiver_name: str, probe_count: int, interval_s: float
) -> list[float]:
    """Returns the one-way delay of each UDP probe that arrived, in ascending order."""
    delays_ms: list[float] = []
    with (
        create_socket(testbed, sender_name, socket.SOCK_DGRAM) as sender,
        create_socket(testbed, receiver_name, socket.SOCK_DGRAM) as receiver,
    ):

        def send_probes() -> None:
            for _ in range(probe_count):
                sender.sendto(PROBE_FORMAT.pack(time.monotonic()), receiver.getsockname())
                time.sleep(interval_s)

        thread = threading.Thread(target=send_probes)
        thread.start()
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        receiver.settimeout(PROBE_TIMEOUT_S)
        while len(delays_ms) < probe_count:
            try:
                [send_time] = PROBE_FORMAT.unpack(receiver.recv(PROBE_FORMAT.size))
                delays_ms.append(1000 * (time.monotonic() - send_time))
            except TimeoutError:
                if not thread.is_alive():
                    break
        thread.join()
    return sorted(delays_ms)

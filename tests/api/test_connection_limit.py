"""A machine without a key cannot take a node's connections from the others."""

import contextlib
import resource
import socket
from http.client import HTTPConnection
from urllib.parse import urlsplit

CONNECTION_LIMIT = 2048
OTHER_MACHINE = ("127.0.0.2", 0)


def connect_from_other_machine(address):
    connection = socket.socket()
    connection.settimeout(30)
    connection.bind(OTHER_MACHINE)
    # Without this, no other test's node could listen on 0.0.0.0 with this port for a minute.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    connection.connect((address.hostname, address.port))
    return connection


def test_unauthenticated_connections_yield_to_another_machine(start_cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    node = start_cluster(node_count=2).nodes[0]
    address = urlsplit(node.url)

    def read_status(connection):
        connection.request("GET", "/v1/me", headers={"Authorization": f"Bearer {node.api_key}"})
        with connection.getresponse() as response:
            response.read()
            return response.status

    with contextlib.ExitStack() as stack:
        authenticated = HTTPConnection(address.netloc)
        authenticated.sock = stack.enter_context(connect_from_other_machine(address))
        assert read_status(authenticated) == 200
        idle_connections = [
            stack.enter_context(connect_from_other_machine(address))
            for _ in range(CONNECTION_LIMIT)
        ]
        assert node.complete_chat()["choices"]
        assert idle_connections[0].recv(1) == b""
        assert read_status(authenticated) == 200

"""The bytes that each host has sent and received."""

import re
from collections.abc import Sequence

from seqsplit_client.failover import NODE_FAILURES
from seqsplit_client.transport import Request, Transport

LinkBytes = dict[str, dict[str, int]]


def read_link_metrics(urls: Sequence[str], api_key: str, ca_file: str | None) -> LinkBytes:
    """Returns the payload bytes between nodes, from /metrics. A node that is down is left out."""
    transport = Transport(api_key, ca_file, silence_timeout_s=2)
    link_bytes: LinkBytes = {}
    for url in urls:
        try:
            with transport.open_response(url, Request("GET", "/metrics")) as response:
                text = response.read().decode()
        except NODE_FAILURES:
            continue
        link_bytes[url] = {}
        for name in ("sent_bytes", "received_bytes"):
            values = re.findall(rf"^seqsplit_link_{name}_total{{.*}} (\S+)$", text, re.MULTILINE)
            link_bytes[url][name] = round(sum(map(float, values)))
    return link_bytes


def subtract_link_bytes(final: LinkBytes, initial: LinkBytes) -> LinkBytes:
    """A counter that has decreased was reset by a restart, so it counts from 0."""
    differences: LinkBytes = {}
    for host, counts in final.items():
        differences[host] = {}
        for name, count in counts.items():
            initial_count = initial.get(host, {}).get(name, 0)
            differences[host][name] = count - initial_count if count >= initial_count else count
    return differences

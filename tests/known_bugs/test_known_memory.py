"""The known issue in README.md that concerns the memory beside the budget."""

import contextlib

from api.test_request_memory import (
    ALLOWANCE_BYTES,
    create_keys,
    read_memory_bytes,
    read_status,
    send_header,
)
from api_support import CHAT_PATH, build_chat_body
from known_issues import check_known_issue, mark_known_issue

CHOICE_COUNT = 16
TOKEN_COUNT = 4096
# The budget pays for the answers' keys and values, which take at most 1 KiB for each token.
CONTEXT_BYTE_COUNT = CHOICE_COUNT * TOKEN_COUNT << 10


@mark_known_issue("the quotas of bodies and log probabilities are separate", is_strict=False)
def test_uploads_beside_log_probabilities_stay_within_the_memory_bound(start_cluster):
    cluster = start_cluster(node_count=2)
    node, keys = cluster.nodes[0], create_keys(cluster, 4)
    start_bytes = read_memory_bytes(node, "VmRSS")
    body = build_chat_body(token_count=TOKEN_COUNT, n=CHOICE_COUNT, logprobs=True, top_logprobs=20)
    # The node holds the unread reply, and each upload that lacks its last byte.
    with node.open_url(CHAT_PATH, body, timeout_s=600) as reply, contextlib.ExitStack() as stack:
        assert reply.status == 200
        for byte_count, request_count in ((4 << 20, 24), (128 << 10, 170)):
            for index in range(request_count):
                connection = send_header(stack, node, keys[index % len(keys)], byte_count)
                assert read_status(connection) == 100
                connection.sendall(b" " * (byte_count - 1))
        growth_bytes = read_memory_bytes(node, "VmHWM") - start_bytes - CONTEXT_BYTE_COUNT
    check_known_issue(
        growth_bytes <= ALLOWANCE_BYTES, f"{growth_bytes >> 20} MiB beside the budget"
    )

"""The ways in which clients send a document and a request, and the cluster's decision on one."""

import base64
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from seqsplit_client import ApiError, Client

Content = str | list[dict[str, Any]]
OBSTACLE_PREFIX = "(no passages were selected: "
DIGEST_NOTE = "a digest was selected"


def build_page_content(document: str, request: str) -> Content:
    return [
        {"type": "text", "text": f"Document: contract.txt\n\n{document}", "is_file": True},
        {"type": "text", "text": f"\nQuestion: {request}"},
    ]


def build_file_content(document: str, request: str) -> Content:
    file = {"filename": "contract.txt", "file_data": base64.b64encode(document.encode()).decode()}
    return [{"type": "file", "file": file}, {"type": "text", "text": request}]


LAYOUTS: dict[str, Callable[[str, str], Content]] = {
    "page": build_page_content,
    "file": build_file_content,
    "request-last": lambda document, request: f"{document}\n\n{request}",
    "request-first": lambda document, request: f"{request}\n\n{document}",
}


def find_selection_obstacle(client: Client, messages: Sequence[Mapping[str, Any]]) -> str | None:
    """Returns why the prompt must be read whole, DIGEST_NOTE, or None for passages.

    No prompt meets a deadline of 1 ms, so the refusal states the decision without any prefill.
    """
    body = {"messages": messages, "max_tokens": 1, "deadline_ms": 1}
    try:
        client.request_json("POST", "/v1/chat/completions", body)
    except ApiError as error:
        if error.code != "deadline_unreachable":
            raise
        if DIGEST_NOTE in str(error):
            return DIGEST_NOTE
        return str(error).partition(OBSTACLE_PREFIX)[2].removesuffix(")") or None
    raise ValueError("the cluster met a deadline_ms of 1, so its decision is unknown")

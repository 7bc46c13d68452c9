"""A client for a seqsplit cluster that fails over between its nodes."""

from seqsplit_client.client import Client
from seqsplit_client.errors import ApiError, BusyError, ClientError, ProtocolError, UnavailableError
from seqsplit_client.failover import Failover
from seqsplit_client.stream import Choice, Stream, TokenEvent

__all__ = [
    "ApiError",
    "BusyError",
    "Choice",
    "Client",
    "ClientError",
    "Failover",
    "ProtocolError",
    "Stream",
    "TokenEvent",
    "UnavailableError",
]

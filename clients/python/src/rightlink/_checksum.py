"""The checksums of messages without TLS. Each is a first field, which a machine of an earlier release skips and does not send."""

from __future__ import annotations

from typing import Any
from zlib import crc32

from grpc import StatusCode

from ._setbacks import CallFailed
from .store_pb2 import Failure

TAG = b"\xfd\x7f"
FIELD_BYTES = len(TAG) + 4
# Stands for a damaged response. With asyncio, gRPC would turn an exception into `None`, which also ends a stream.
DAMAGED = object()


def field_for(data: bytes) -> bytes:
    return TAG + crc32(data).to_bytes(4, "little")


def encode(message: Any) -> bytes:
    data: bytes = message.SerializeToString()
    return field_for(data) + data


def decode(kind: Any, data: bytes) -> Any:
    if not data.startswith(TAG):
        return kind.FromString(data)
    if not data.startswith(field_for(rest := data[FIELD_BYTES:])):
        return DAMAGED
    return kind.FromString(rest)


def sound(response: Any) -> Any:
    if response is DAMAGED:
        raise CallFailed(Failure(code=StatusCode.UNAVAILABLE.value[0], message="the network has damaged an answer."))
    return response

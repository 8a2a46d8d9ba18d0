"""The checksums of messages without TLS. Each is a first field, which a machine of an earlier release skips and does not send."""

from __future__ import annotations

from typing import Any, NamedTuple
from zlib import crc32

from google.protobuf.message import DecodeError
from grpc import StatusCode

from ._setbacks import CallFailed
from .store_pb2 import Failure

# By this header of its answers, a machine says that it sends checksums.
HEADER = "rightlink-checksums"
TAG = b"\xfd\x7f"
FIELD_BYTES = len(TAG) + 4


class Unchecked(NamedTuple):
    """A response as it has arrived. With asyncio, gRPC would turn an error in decoding into `None`, which also ends a stream."""

    kind: Any
    data: bytes


def field_for(checksum: int) -> bytes:
    return TAG + checksum.to_bytes(4, "little")


def encode(message: Any) -> bytes:
    data: bytes = message.SerializeToString()
    return field_for(crc32(data)) + data


def damage() -> CallFailed:
    return CallFailed(Failure(code=StatusCode.UNAVAILABLE.value[0], message="the network has damaged an answer."))


class Decoder:
    """Decodes the responses of one call. Each checksum covers the earlier responses too, so none of those can go missing."""

    def __init__(self, *, needs_checksums: bool) -> None:
        self._needs_checksums, self._checksum = needs_checksums, 0

    def decode(self, response: Unchecked | None) -> Any:
        if response is None:
            raise damage()
        kind, data = response
        if self._needs_checksums or data.startswith(TAG):
            field, data = data[:FIELD_BYTES], data[FIELD_BYTES:]
            self._checksum = crc32(data, self._checksum)
            if field != field_for(self._checksum):
                raise damage()
        try:
            return kind.FromString(data)
        except DecodeError:
            raise damage() from None

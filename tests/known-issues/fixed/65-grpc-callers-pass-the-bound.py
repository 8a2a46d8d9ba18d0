"""Callers at four addresses begin gRPC calls with many headers, and send no message. The node must keep to --cache-mb and 256 MiB."""

# passes

import socket
import struct
import time

from memory import MeasuredSite
from verdict import judge

CALLERS, CONNECTIONS_EACH, CALLS_EACH = 4, 14, 190
HEADERS, SETTINGS, END_HEADERS = 1, 4, 4


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


def header(name, value):
    return bytes([0, len(name)]) + name + bytes([len(value)]) + value


HEAD = [
    header(b":method", b"POST"),
    header(b":scheme", b"http"),
    header(b":authority", b"machine"),
    header(b":path", b"/rightlink.store.v1.Store/Get"),
    header(b"content-type", b"application/grpc"),
    header(b"a", b"") * 450,
]
CALLS = [frame(HEADERS, END_HEADERS, 1 + 2 * n, b"".join(HEAD)) for n in range(CALLS_EACH)]

with MeasuredSite(cache_mb=32, library="slow-sync.c") as site:
    site.found()
    host, _, port = site.address["a"].partition(":")
    held = []
    for n in range(CALLERS * CONNECTIONS_EACH):
        held.append(socket.create_connection((host, int(port)), 20, (f"127.0.0.{2 + n % CALLERS}", 0)))
        try:
            held[-1].sendall(b"".join([b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", frame(SETTINGS, 0, 0), *CALLS]))
        except ConnectionError:
            pass  # The node may close a connection to keep to its bound.
    deadline = time.monotonic() + 20
    while site.peak_mb("a") <= site.bound_mb and time.monotonic() < deadline:
        time.sleep(1)
    peak = site.peak_mb("a")
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak}")

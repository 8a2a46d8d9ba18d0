"""A scanner invents sessions over gRPC until it is refused. A new gRPC client of another depot must be served there.

Both write text keys in depots above 65,535, which share one allowance. The scanner first fills that by the native
protocol, which is quicker.

  machine   Both call a machine's gateway.
  proxy     Both call a proxy's gateway.
"""

# passes: machine
# passes: proxy

import struct
import sys

from certclient import Http2, Secure, issue, locate, start_proxy, write_id
from rawclient import Cluster, blob, delete, failure, num, parse
from verdict import fail, give_up, judge

PORT, PROXY_PORT, BATCH, GRPC_BATCH = 14270, 14269, 2000, 100
FLOODED_KEY, OTHERS_KEY = (struct.pack(">I", depot) + b"text" for depot in (70000, 70001))
DATA, HEADERS, END_STREAM = 0, 1, 1


def deletes(port, certs, key, sessions, stamp):
    """Sends one batch, with a delete under each session, and returns the response."""
    now = parse(call(port, certs, "GetStamp", blob(1, key)))
    deadline = blob(14, num(1, now[1] + 60_000) + b"\x11" + now[2])
    operations = b"".join(blob(1, blob(3, blob(1, key) + blob(2, write_id(n, 1, stamp)))) for n in sessions)
    return call(port, certs, "Batch", operations + deadline)


def call(port, certs, method, message):
    http, response = Http2(port, certs), b""
    http.begin("/rightlink.store.v1.Store/" + method)
    http.message(message)
    while True:
        kind, flags, _, body = http.receive()
        response += body if kind == DATA else b""
        if kind in (DATA, HEADERS) and flags & END_STREAM:
            return response[5:] or fail(f"{method} had no response")


def failure_of_one(response):
    result = parse(parse(response)[1])
    return parse(result[1])[2].decode() if 1 in result else None


with Cluster(PORT, 1, secure=True) as cluster:
    flooders, victims = issue(cluster, "gate-4", "scanner:70000"), issue(cluster, "gate-9", "scanner:70001")
    port = PROXY_PORT if "proxy" in sys.argv else PORT
    proxy = start_proxy(cluster, PROXY_PORT, issue(cluster, "proxy-1", "proxy"))
    try:
        native = Secure(PORT, flooders)

        def stamp():
            return native.insist(locate(FLOODED_KEY))[2]

        if refusal := failure_of_one(deletes(port, victims, OTHERS_KEY, [1], stamp())):
            fail(f"a delete failed before the flood: {refusal}")
        for first in range(1, 640_000, BATCH):
            now = stamp()
            ids = [write_id(session, 1, now) for session in range(first, first + BATCH)]
            if all(map(failure, native.many([blob(3, id) + delete(FLOODED_KEY) for id in ids]))):
                break
        else:
            give_up("the native flood was never refused")
        for first in range(1_000_000, 1_002_000, GRPC_BATCH):
            response = deletes(port, flooders, FLOODED_KEY, range(first, first + GRPC_BATCH), stamp())
            if response.count(b"more sessions") == GRPC_BATCH:
                break
        else:
            give_up("the flood over gRPC was never refused")
        refusal = failure_of_one(deletes(port, victims, OTHERS_KEY, [2], stamp()))
    finally:
        proxy.kill()
        proxy.wait()
if refusal and "sessions" not in refusal:
    give_up(f"the delete failed for another reason: {refusal}")
judge(bool(refusal), f"a new client of depot 70001 was refused: {refusal}", "the other depot's new client was served")

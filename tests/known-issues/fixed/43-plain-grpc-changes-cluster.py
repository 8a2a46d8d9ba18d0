"""A gRPC caller's address passes to a machine of another cluster. That one must neither say that the caller's acknowledged
put is absent, nor acknowledge its next put. The caller names no cluster, or with `named` its own.
"""

# passes
# passes: named

import http.client
import json
import os
import struct
import sys

from computers import Site
from rawclient import blob, num, parse
from verdict import judge

P, headers = 26130, {"Content-Type": "application/grpc"}


def call(method, message):
    """Returns the answer, or None if the call failed. Like gRPC's libraries, it connects again as needed."""
    conn = http.client.HTTPConnection("127.0.0.1", P, timeout=10)
    conn.request("POST", "/rightlink.store.v1.Store/" + method, struct.pack(">BI", 0, len(message)) + message, headers)
    body = conn.getresponse().read()
    return parse(body[5:]) if body else None


def put(key):
    """It has a condition, and so needs no stamp for a deadline."""
    return call("PutIf", blob(1, key) + blob(2, b"saved") + blob(4, num(1, 1)))


# The nodes have their default settings.
os.environ.pop("RIGHTLINK_TRIAL", None)
with Site("a", watermarks=True, port=P) as ours:
    ours.found()
    headers["rightlink-cluster-id"] = json.loads(ours.cli("status", "--json").stdout)["cluster"]
    assert put(b"first") is not None
    assert call("Get", blob(1, b"first"))[1] == b"saved"
if "named" not in sys.argv:
    del headers["rightlink-cluster-id"]
with Site("a", watermarks=True, port=P) as theirs:
    theirs.found()
    got, written = call("Get", blob(1, b"first")), put(b"second")
judge(
    got is not None or written is not None,
    f"the other cluster answered the lookup with {got} and the put with {written}",
    "the other cluster refused the lookup and the put",
)

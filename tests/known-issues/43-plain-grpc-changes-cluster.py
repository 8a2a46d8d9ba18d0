"""A gRPC caller that sends no `rightlink-cluster-id` is bound to no cluster. When its address passes to a machine of
another cluster that runs without `--require-cluster-id`, a lookup of its acknowledged put says "not found", and its
next put is acknowledged by the wrong cluster.

In the control, it sends the header `rightlink-cluster-id`.
"""

# fails always
# passes: control

import http.client
import json
import struct
import sys

from rawclient import Cluster, blob, parse
from verdict import judge

P, headers = 26130, {"Content-Type": "application/grpc"}


def call(method, message):
    """Returns the answer, or None if the call failed. Like gRPC's libraries, it connects again as needed."""
    conn = http.client.HTTPConnection("127.0.0.1", P, timeout=10)
    conn.request("POST", "/rightlink.store.v1.Store/" + method, struct.pack(">BI", 0, len(message)) + message, headers)
    body = conn.getresponse().read()
    return parse(body[5:]) if body else None


with Cluster(P, 1) as ours:
    if "control" in sys.argv:
        headers["rightlink-cluster-id"] = json.loads(ours.cli("status", "--json").stdout)["cluster"]
    if call("Put", blob(1, b"first") + blob(2, b"saved")) is None:
        assert "control" not in sys.argv
        judge(False, "a call that names no cluster is refused")
    assert call("Get", blob(1, b"first")) == {1: b"saved"}
with Cluster(P, 1) as theirs:
    got, written = call("Get", blob(1, b"first")), call("Put", blob(1, b"second") + blob(2, b"saved"))
judge(
    got is not None or written is not None,
    f"the other cluster answered the lookup with {got} and the put with {written}",
    "the other cluster refused the lookup and the put",
)

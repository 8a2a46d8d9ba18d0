"""A healthy node refuses a Python batch that names no deadline, although its caller still waits.

  idle     The connection has been quiet for half of the timeout. On a long link, no time is left to send the write anew.
  upload   The batch takes half of the timeout to arrive, as on a slow or a long link.
  stubs    The connection is as idle, but is that of a program with its own stubs, which may not send the write anew.

In the control, it comes at once on a new connection.
"""

# fails always: idle
# passes: control

import sys
import time

import grpc
from partitions import Site
from verdict import give_up, judge

from rightlink import store_pb2 as pb

TIMEOUT_S = 20
# The client of each earlier release opens its channels with these.
OPTIONS = [("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 1 << 20)]


def call(channel, method, request, upload_s=0):
    def upload():
        time.sleep(upload_s)
        yield request

    decode = getattr(pb, f"{method}Response").FromString
    send = channel.stream_unary(f"/rightlink.store.v1.Store/{method}", type(request).SerializeToString, decode)
    return send(upload(), TIMEOUT_S)


def put(channel, number, receipts=b"", idle_s=0, upload_s=0):
    stamp = call(channel, "GetStamp", pb.GetStampRequest(key=b"key")).stamp
    write = pb.PutRequest(key=b"key", id=pb.WriteId(session=1, number=number, stamp=stamp))
    time.sleep(idle_s)
    return call(channel, "Batch", pb.BatchRequest(receipts=receipts, operations=[pb.Operation(put=write)]), upload_s).results[0]


with Site() as site:
    site.found(3)
    channel = grpc.insecure_channel(site.address(0), [] if "stubs" in sys.argv else OPTIONS)
    receipt = put(channel, 1).receipt
    if not receipt:
        give_up("the first put brought no receipt")
    idle_s, upload_s = (TIMEOUT_S / 2 * (sys.argv[1] in kinds) for kinds in (["idle", "stubs"], ["upload"]))
    result = put(channel, 2, receipt, idle_s, upload_s)
    is_refused = "names no deadline" in result.failure.message
    if result.HasField("failure") and not is_refused:
        give_up(result.failure.message)
    judge(is_refused, result.failure.message, "the put was confirmed")

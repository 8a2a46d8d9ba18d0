"""A healthy node with shards refuses a deadline that lies minutes ahead, if its stamp came by another connection.

That costs a busy Python client's write two round trips, and its new stamp may again come by another connection.
It shows only if the two connections have different threads of the gateway. In the control, there is one connection.
"""

# fails sometimes

import sys
from contextlib import suppress

import grpc
from partitions import Site
from verdict import judge

from rightlink import Key
from rightlink import store_pb2 as pb

TIMEOUT_S = 20
AHEAD_MS = 300_000


def connect(site):
    return grpc.insecure_channel(site.address(0), [("grpc.use_local_subchannel_pool", 1)])


def call(channel, method, request):
    decode = getattr(pb, f"{method}Response").FromString
    return channel.unary_unary(f"/rightlink.store.v1.Store/{method}", type(request).SerializeToString, decode)(request, TIMEOUT_S)


def put(channel, now):
    """Returns why the put failed, or nothing."""
    deadline = pb.Deadline(not_after=now.stamp + AHEAD_MS, run=now.run)
    try:
        call(channel, "Put", pb.PutRequest(key=b"key", deadline=deadline))
    except grpc.RpcError as error:
        return error.details()
    return ""


def stamp(channel, key):
    with suppress(grpc.RpcError):
        return call(channel, "GetStamp", pb.GetStampRequest(key=key))


with Site() as site:
    site.found(3, "--leaf-records", "32", flags=["--shards", "3", "--cache-mb", "1024"])
    site.fill(5000)
    first = connect(site)
    # Each shard has a run of its own, and the key decides which shard answers.
    stamps = [stamp(first, Key(n % 9 + 1, n, "p")) for n in range(0, 5000, 50)]
    by_run = {now.run: now for now in stamps if now}
    second = first if "control" in sys.argv else connect(site)
    lapses = sum("ran out on its way" in put(second, now) for now in by_run.values())
    judge(lapses > 0, f"{lapses} of {len(by_run)} puts were refused as too late")

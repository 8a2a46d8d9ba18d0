"""A put reaches a proxy late, after its client gave it up, and it replaces a later one.

The network keeps back the bytes of the put and never delivers its cancellation.

  proxy    The proxy is of the previous release.
  python   The client sends no deadline, as the Python of that release does.
  bare     Nor does it check health or present receipts, as that Python does not in format 7 once gRPC has reconnected.
  command  The command is of that release, and all machines reboot meanwhile.

In the controls, everything is of this release.
"""

# fails always: proxy
# passes: python control
# passes: command control

import os
import socket
import subprocess
import sys
import threading
import time
import uuid
from contextlib import suppress
from pathlib import Path

import grpc
from partitions import Site
from rawclient import BIN
from verdict import give_up, judge

from rightlink import Client, OutcomeUnknown, _checksum
from rightlink import store_pb2 as pb

PREVIOUS = os.environ["PREVIOUS_PROGRAM"]
PROXY_PORT, RELAY_PORT = 13500, 13501
OLD_PART = None if "control" in sys.argv else sys.argv[1]
held, delivered = threading.Event(), threading.Event()


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            if b"given up" in data:
                held.set()
                delivered.wait()
                sink.sendall(data)
                threading.Event().wait()
            sink.sendall(data)


def relay(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", PROXY_PORT))
        for pair in ends, ends[::-1]:
            threading.Thread(target=pump, args=pair, daemon=True).start()


def without_deadline(request, encode=_checksum.encode):
    if hasattr(request, "deadline"):
        request.ClearField("deadline")
    return encode(request)


def give_up_bare_put():
    # The client of each earlier release opens its channels with these.
    options = [("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 1 << 20)]
    channel, store = grpc.insecure_channel(f"127.0.0.1:{RELAY_PORT}", options), "/rightlink.store.v1.Store/"
    answer = channel.unary_unary(store + "GetStamp")(pb.GetStampRequest(key=b"key").SerializeToString(), 30)
    id = pb.WriteId(session=1, number=1, stamp=pb.GetStampResponse.FromString(answer).stamp)
    batch = pb.BatchRequest(operations=[pb.Operation(put=pb.PutRequest(key=b"key", value=b"given up", id=id))])
    with suppress(grpc.RpcError):
        channel.unary_unary(store + "Batch")(batch.SerializeToString(), 10)


def reboot(site):
    """Starts each node again in a mount namespace of its own, where it sees another boot's id."""
    site.kill(0, 1, 2)
    boot_id, program = Path(site.dir, "boot-id"), Path(site.dir, "rebooted")
    boot_id.write_text(f"{uuid.uuid4()}\n")
    mount = f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id"
    program.write_text(f"""#!/bin/sh\nexec unshare --mount sh -c '{mount} && exec "$@"' - "{BIN}" "$@"\n""")
    program.chmod(0o700)
    site.start(0, 1, 2, program=program)


with Site() as site:
    site.start(0, 1, 2, program=PREVIOUS)
    init = [PREVIOUS, *site.command("init")[1:]]
    site.until(lambda: subprocess.run(init, capture_output=True).returncode == 0, "the cluster was not founded")
    site.until_well()
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    program = PREVIOUS if OLD_PART == "proxy" else BIN
    proxy = f"127.0.0.1:{PROXY_PORT}"
    subprocess.Popen([program, "proxy", "--listen", proxy, "--cluster", site.addresses(range(3))], stderr=subprocess.DEVNULL)
    site.until(lambda: site.cli("put", "key", "first", "--cluster", proxy).returncode == 0, "the proxy does not serve")
    threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", RELAY_PORT))], daemon=True).start()
    if "command" in sys.argv:
        put = site.command("put", "key", "given up", "--timeout", "20s", "--cluster", f"127.0.0.1:{RELAY_PORT}")
        subprocess.run([PREVIOUS if OLD_PART else BIN, *put[1:]])
        reboot(site)
    elif "bare" in sys.argv:
        give_up_bare_put()
    else:
        if OLD_PART == "python":
            _checksum.encode = without_deadline
        with suppress(OutcomeUnknown):
            Client([f"127.0.0.1:{RELAY_PORT}"], timeout=10).put(b"key", b"given up")
    if not held.is_set():
        give_up("the put was not kept back")
    Client([proxy], timeout=60).put(b"key", b"confirmed")
    delivered.set()
    time.sleep(10 if "bare" in sys.argv else 3)
    stored = site.cli("get", "key").stdout.strip()
    judge(stored != "confirmed", f"the key has {stored!r}")

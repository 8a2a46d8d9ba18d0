"""A proxy of the previous release gets a Python put late, after the client gave it up, and it replaces a later one.

The network keeps back the bytes of the put and never delivers its cancellation. The control has a proxy of this release.
"""

# fails always
# passes: control

import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

from partitions import Site
from rawclient import BIN
from verdict import give_up, judge

from rightlink import Client, OutcomeUnknown

PREVIOUS = os.environ["PREVIOUS_PROGRAM"]
PROXY_PORT, RELAY_PORT = 13500, 13501
delivered = threading.Event()


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            if b"given up" in data:
                delivered.wait()
                sink.sendall(data)
                threading.Event().wait()
            sink.sendall(data)


def relay(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", PROXY_PORT))
        for pair in ends, ends[::-1]:
            threading.Thread(target=pump, args=pair, daemon=True).start()


with Site() as site:
    site.start(0, 1, 2, program=PREVIOUS)
    init = [PREVIOUS, *site.command("init")[1:]]
    site.until(lambda: subprocess.run(init, capture_output=True).returncode == 0, "the cluster was not founded")
    site.until_well()
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    program = BIN if "control" in sys.argv else PREVIOUS
    proxy = f"127.0.0.1:{PROXY_PORT}"
    subprocess.Popen([program, "proxy", "--listen", proxy, "--cluster", site.addresses(range(3))], stderr=subprocess.DEVNULL)
    site.until(lambda: site.cli("put", "key", "first", "--cluster", proxy).returncode == 0, "the proxy does not serve")
    threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", RELAY_PORT))], daemon=True).start()
    with suppress(OutcomeUnknown):
        Client([f"127.0.0.1:{RELAY_PORT}"], timeout=10).put(b"key", b"given up")
        give_up("the put was not kept back")
    Client([proxy], timeout=60).put(b"key", b"confirmed")
    delivered.set()
    time.sleep(3)
    stored = site.cli("get", "key").stdout.strip()
    judge(stored != "confirmed", f"the key has {stored!r}")

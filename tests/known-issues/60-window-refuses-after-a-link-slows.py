"""When a client's round trip becomes half a second longer, the Rust client refuses writes unsent, although the link
and the cluster can take them all. It takes the longer wait for a queue, and cuts its window.

One pipelined client offers 1,000 inserts a second, through a relay in front of a proxy. In the control the link stays
quick.
"""

# fails sometimes
# passes: control

import json
import queue
import socket
import sys
import threading
from time import monotonic, sleep

from rawclient import Cluster
from verdict import judge

PORT, RATE, SECONDS, DELAY = 26190, 1000, 15, 0 if "control" in sys.argv else 0.25
slow_from = float("inf")


def receive(source, in_transit):
    try:
        while data := source.recv(1 << 16):
            in_transit.put((monotonic() + (DELAY if monotonic() > slow_from else 0), data))
    except OSError:
        pass
    in_transit.put(None)


def deliver(sink, in_transit):
    try:
        for due, data in iter(in_transit.get, None):
            sleep(max(0, due - monotonic()))
            sink.sendall(data)
    except OSError:
        pass
    sink.close()


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT - 1))
        for source, sink in (near, far), (far, near):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            in_transit = queue.SimpleQueue()
            threading.Thread(target=receive, args=[source, in_transit], daemon=True).start()
            threading.Thread(target=deliver, args=[sink, in_transit], daemon=True).start()


with Cluster(PORT, 3, "--cache-mb", 64) as cluster:
    proxy = cluster.spawn("proxy", "--listen", f"127.0.0.1:{PORT - 1}")
    try:
        cluster.cli("get", "17/0/P", "--timeout", "10s", "--cluster", f"127.0.0.1:{PORT - 1}")  # This waits for it.
        threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", PORT - 2))], daemon=True).start()
        slow_from = monotonic() + 3
        load = f"--mix 100/0/0 --overwrites 0 --late 0 --depots 1 --connections 1 --rate {RATE} --duration {SECONDS}s"
        run = cluster.cli("bench", *load.split(), "--json", "--cluster", f"127.0.0.1:{PORT - 2}")
    finally:
        proxy.kill()
failed = json.loads(run.stdout)["errors"]
judge(failed > 0, f"{failed} of {RATE * SECONDS} inserts failed")

"""Over a link of 100 kbit/s a put of 60 KB never succeeds, whatever its --timeout, although it crosses in five seconds.

The client cannot see how a request is getting on, and its ping waits behind the value. So it takes the machine for
silent, closes the connection, and sends the put again. Here the link is a relay in front of a proxy.

In the control, the same bytes cross the same link in ten puts.
"""

# fails always
# passes: control

import socket
import sys
import threading
from time import monotonic, sleep

from rawclient import Cluster
from verdict import give_up, judge

PORT, BYTES_A_SECOND, BYTES, PUTS = 17880, 12_500, 60_000, 10 if "control" in sys.argv else 1


def pump(source, sink):
    try:
        while data := source.recv(500):
            sink.sendall(data)
            sleep(len(data) / BYTES_A_SECOND)
    except OSError:
        pass
    sink.close()


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT - 1))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def put(size, port=PORT - 2):
    return cluster.cli("put", "17/1/P", "v" * size, "--timeout", "15s", "--cluster", f"127.0.0.1:{port}")


with Cluster(PORT, 3, "--cache-mb", 32) as cluster:
    proxy = cluster.spawn("proxy", "--listen", f"127.0.0.1:{PORT - 1}")
    try:
        put(1, PORT - 1)  # This waits for the proxy.
        threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", PORT - 2))], daemon=True).start()
        if put(1).returncode:
            give_up("the link does not work")
        began = monotonic()
        failures = [done.stderr for done in map(put, [BYTES // PUTS] * PUTS) if done.returncode]
    finally:
        proxy.kill()
print(*failures, end="")
judge(bool(failures), f"{len(failures)} of {PUTS} puts failed, in {monotonic() - began:.0f} s")

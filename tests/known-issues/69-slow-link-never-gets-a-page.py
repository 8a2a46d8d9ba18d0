"""Over a link of 400 kbit/s a scan never gets its first page, whatever its --timeout, although the page would arrive in
5.3 s.

The client counts only whole responses as signs of life. So it takes a machine that is sending a large one for
silent, and after two to four seconds closes the connection and asks again from the start. Here the link is a relay
in front of a proxy.

In the control, the same records cross the same link in smaller pages.
"""

# fails always
# passes: control

import socket
import struct
import sys
import threading
from time import monotonic, sleep

from rawclient import Cluster, Conn, failure, put
from verdict import give_up, judge

PORT, BYTES_A_SECOND, RECORDS, IS_CONTROL = 17880, 50_000, 300, sys.argv[1:] == ["control"]
carried = 0


def pump(source, sink):
    global carried
    try:
        while data := source.recv(2000):
            sink.sendall(data)
            carried += len(data)
            sleep(len(data) / BYTES_A_SECOND)
    except OSError:
        pass
    sink.close()


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT - 1))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


with Cluster(PORT, 3, "--cache-mb", 32) as cluster:
    replies = Conn(PORT).many([put(struct.pack(">IQ", 17, time) + b"P", b"v" * 1000) for time in range(RECORDS)])
    if any(map(failure, replies)):
        give_up("the records were not stored")
    proxy = cluster.spawn("proxy", "--listen", f"127.0.0.1:{PORT - 1}")
    try:
        cluster.cli(
            "get", "17/0/P", "--timeout", "10s", "--cluster", f"127.0.0.1:{PORT - 1}"
        )  # This waits for the proxy.
        threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", PORT - 2))], daemon=True).start()
        scan = lambda start, *flags: cluster.cli(
            "scan", "--from", f"17/{start}", "--timeout", "30s", "--cluster", f"127.0.0.1:{PORT - 2}", *flags
        )
        if scan(0, "--limit", 1).returncode:
            give_up("the link does not work")
        began = monotonic()
        results = [scan(start, "--limit", 100) for start in range(0, RECORDS, 100)] if IS_CONTROL else [scan(0)]
    finally:
        proxy.kill()
rows = sum(len(result.stdout.splitlines()) for result in results)
print(results[0].stderr, end="")
judge(
    rows != RECORDS,
    f"after {monotonic() - began:.0f} s the scan had {rows} of {RECORDS} records of 1 KB, and the link had carried {carried // 1000} KB",
)

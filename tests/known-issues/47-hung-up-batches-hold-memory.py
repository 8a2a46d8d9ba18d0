"""A scanner that sends gRPC batches and hangs up makes a node hold far more than the 256 MiB that a party is promised.

The operations go on for up to 30 s after their connection has closed, and are then on nobody's account. Writes with
a stamp from the future last all that time.

The control sends the same batches, with a stamp that the cluster gave.
"""

# fails sometimes
# passes: control

import http.client
import ssl
import struct
import sys
import time

from rawclient import Cluster, blob, num, parse
from verdict import judge

P, BATCHES, KEY = 26200, 700, struct.pack(">IQ", 17, 0) + b"none"


def call(method, message):
    conn = http.client.HTTPSConnection("localhost", P, context=context, timeout=40)
    headers = {"Content-Type": "application/grpc", "grpc-timeout": "40S"}
    conn.request("POST", "/rightlink.store.v1.Store/" + method, struct.pack(">BI", 0, len(message)) + message, headers)
    return conn


with Cluster(P, 3, "--secure", "--cache-mb", 64) as c:
    certs = c.cli("cert", "issue", "gate-4", "--role", "scanner:17", "--dir", c.dir + "/c/certs").stdout.strip()
    context = ssl.create_default_context(cafile=certs + "/ca.pem")
    context.load_cert_chain(certs + "/cert.pem", certs + "/key.pem")

    def resident():
        return int(open("/proc/%d/statm" % int(open(c.dir + "/c/node-0.pid").read())).read().split()[1]) >> 8

    asking = call("GetStamp", blob(1, KEY))
    stamp = parse(asking.getresponse().read()[5:]).get(1, 0) + (0 if "control" in sys.argv else 10**12)
    asking.close()
    batch = blob(1, blob(3, blob(1, KEY) + blob(2, b"\x09" + b"12345678" + num(2, 1) + num(3, stamp)))) * 1000
    before = most = resident()
    for _ in range(BATCHES):
        try:
            conn = call("Batch", batch)
        except OSError:
            continue
        time.sleep(0.02), conn.close(), time.sleep(0.005)
        most = max(most, resident())
judge(
    most - before > 320,
    f"After {BATCHES} batches of {len(batch)} bytes, one connection at a time, the node held {most - before} MiB more",
)

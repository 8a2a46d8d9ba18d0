"""One scanner sends 1,500 gRPC batches of plain lookups, 15 MB in all, and a machine with a cache of 64 MiB then holds
gigabytes.

A caller is charged ten bytes for each lookup, which takes about 1,500 while it waits for its turn. So its limit of
256 MiB allows over 30 GB.

The control sends the same batches over the same connections, one after another.
"""

# fails sometimes
# passes: control

import http.client
import resource
import ssl
import struct
import sys

from rawclient import Cluster, blob
from verdict import give_up, judge

PORT, BATCHES, IS_CONTROL = 17850, 1500, sys.argv[1:] == ["control"]
# The cache, what is promised beyond it, and what one party may leave half sent.
ALLOWED_MIB = 64 + 256 + 256
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def peak_mib(cluster, i):
    pid = open(f"{cluster.dir}/c/node-{i}.pid").read().strip()
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM"))


def context_for(cluster, name, role, protocol):
    certs = cluster.cli("cert", "issue", name, "--role", role, "--dir", cluster.dir + "/c/certs").stdout.strip()
    context = ssl.create_default_context(cafile=certs + "/ca.pem")
    context.load_cert_chain(certs + "/cert.pem", certs + "/key.pem")
    context.set_alpn_protocols([protocol])
    return context


with Cluster(PORT, 3, "--secure", "--cache-mb", 64) as cluster:
    context = context_for(cluster, "gate-17", "scanner:17", "http/1.1")
    batch = blob(1, blob(1, blob(1, struct.pack(">I", 17)))) * 1000
    body, headers = (
        struct.pack(">BI", 0, len(batch)) + batch,
        {"Content-Type": "application/grpc", "grpc-timeout": "30S"},
    )
    connect = lambda: http.client.HTTPSConnection("localhost", PORT, context=context, timeout=60)
    conns, answered = [connect() for _ in range(BATCHES)], 0

    def finish(conn):
        try:
            return bool(conn.getresponse().read())
        except (OSError, http.client.HTTPException):
            return False

    for conn in conns:
        conn.request("POST", "/rightlink.store.v1.Store/Batch", None, {**headers, "Content-Length": len(body)})
    for conn in conns:
        try:
            conn.send(body)
        except OSError:
            continue
        answered += IS_CONTROL and finish(conn)
    answered += 0 if IS_CONTROL else sum(map(finish, conns))
    peak = peak_mib(cluster, 0)
if not answered:
    give_up("no batch was answered")
judge(
    peak > ALLOWED_MIB,
    f"{answered} of {BATCHES} batches of {len(body)} bytes were answered. The machine held {peak} MiB, where {ALLOWED_MIB} are allowed",
)

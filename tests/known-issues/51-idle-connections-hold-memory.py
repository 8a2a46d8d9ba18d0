"""A scanner's idle connections each make a node hold 1 MiB or more that is not counted against the party's 256 MiB.

Each sends one frame of 1 MiB, and with it the first byte of the next. The node counts that one byte, and keeps the
whole buffer for as long as the connection lasts. A party may have seven eighths of the node's files. The control
leaves the last byte out.
"""

# fails always

import socket
import ssl
import struct
import time

from rawclient import Cluster, Conn, blob, get, num
from verdict import judge

PORT, CONNECTIONS = 13520, 900


class Secure(Conn):
    def __init__(self, port, context):
        self.s = context.wrap_socket(
            socket.create_connection(("127.0.0.1", port), timeout=20), server_hostname="localhost"
        )
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.f = self.s.makefile("rb")
        self.frame(num(1, 1))
        self.read()


with Cluster(PORT, 1, "--secure", "--cache-mb", 64) as cluster:
    certs = cluster.cli(
        "cert", "issue", "gate-4", "--role", "scanner:17", "--dir", cluster.dir + "/c/certs"
    ).stdout.strip()
    context = ssl.create_default_context(cafile=certs + "/ca.pem")
    context.load_cert_chain(certs + "/cert.pem", certs + "/key.pem")
    context.set_alpn_protocols(["rightlink"])
    resident = lambda: (
        int(open(f"/proc/{open(cluster.dir + '/c/node-0.pid').read().strip()}/statm").read().split()[1]) * 4096 >> 20
    )
    request = num(1, 1) + get(struct.pack(">I", 17)) + blob(99, b"x" * 1_040_000)
    for tail in (b"", b"\0"):
        before, conns = resident(), []
        try:
            for _ in range(CONNECTIONS):
                conns.append(Secure(PORT, context))
                conns[-1].s.sendall(struct.pack(">I", len(request)) + request + tail)
                conns[-1].read()
        except (OSError, struct.error):
            print("the node closed a connection")
        time.sleep(12)
        grew = resident() - before
        print(
            f"{len(conns)} connections, each with {len(tail)} byte of a request pending: 12 s later the node holds {grew} MiB more"
        )
        for conn in conns:
            conn.f.close(), conn.s.close()
judge(grew > 320, f"idle connections made the node hold {grew} MiB more")

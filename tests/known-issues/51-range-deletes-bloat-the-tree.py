"""A scanner's small range deletes fill the nodes' memory for good, and stall other depots.

Every `clear` cuts the tree at both its bounds, even where there is nothing to remove, and a leaf with one record is
never merged. So a put after each clear leaves one leaf a record. Leaves' headers and fences are not in the cache's
budget, and are all loaded again by a restart. The control makes the same puts without the clears.
"""

# fails sometimes

import random
import socket
import ssl
import struct
import threading
import time

from rawclient import Cluster, Conn, clear, put
from verdict import judge

PORT, RECORDS, KEY_BYTES = 13570, 20_000, 1024


class Secure(Conn):
    def __init__(self, cluster, name, role):
        certs = cluster.cli("cert", "issue", name, "--role", role, "--dir", cluster.dir + "/c/certs").stdout.strip()
        context = ssl.create_default_context(cafile=certs + "/ca.pem")
        context.load_cert_chain(certs + "/cert.pem", certs + "/key.pem")
        context.set_alpn_protocols(["rightlink"])
        self.s = context.wrap_socket(
            socket.create_connection(("127.0.0.1", PORT), timeout=20), server_hostname="localhost"
        )
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.f = self.s.makefile("rb")
        self.frame(b"\x08\x01")
        self.read()


def scanner(conn, with_clears):
    for _ in range(RECORDS // 500):
        keys = [struct.pack(">IQ", 17, random.getrandbits(60)).ljust(KEY_BYTES, b"x") for _ in range(500)]
        if with_clears:
            conn.many([clear(key, key + b"\0") for key in keys])
        conn.many([put(key, b"") for key in keys])


for with_clears in (False, True):
    with Cluster(PORT, 3, "--secure", "--cache-mb", 64) as cluster:
        most = lambda: max(
            int(open(f"/proc/{open(f'{cluster.dir}/c/node-{i}.pid').read().strip()}/statm").read().split()[1]) * 4096
            >> 20
            for i in range(3)
        )
        other, waits = Secure(cluster, "gate-9", "scanner:40"), []
        thread = threading.Thread(target=scanner, args=(Secure(cluster, "gate-4", "scanner:17"), with_clears))
        thread.start()
        while thread.is_alive():
            began = time.time()
            other.one(put(struct.pack(">IQ", 40, len(waits)) + b"1Z9", b"hello"))
            waits.append(time.time() - began)
            time.sleep(0.005)
        time.sleep(8)
        held = most()
        cluster.cli("local", "down", "--dir", cluster.dir + "/c")
        cluster.up()
        time.sleep(5)
        print(
            f"{RECORDS} puts {'with' if with_clears else 'without'} clears: a node holds {held} MiB, and {most()} MiB after a restart; "
            f"depot 40's median put took {sorted(waits)[len(waits) // 2] * 1000:.0f} ms"
        )
judge(held > 64 + 256, f"a node that may take {64 + 256} MiB holds {held}")

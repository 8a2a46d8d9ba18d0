"""One scanner, with one connection to each node, has other depots' requests refused as BUSY.

A write whose stamp lies in the future is answered BUSY by the leader, and the node that took it asks again every 10
ms for 1.2 s. So a few thousand tiny puts a second hold all 4,096 of a node's searches, which every party shares. A
search is needed for a write without an id, for `locate` and for whatever is forwarded. The control sends as many
puts with a good stamp.
"""

# fails sometimes

import multiprocessing
import socket
import ssl
import struct
import time

from rawclient import Cluster, Conn, blob, failure, num, put
from verdict import judge

PORT, IN_FLIGHT, MOST_A_SECOND = 13560, 4096 + 200, 10_000
KEY = struct.pack(">IQ", 17, 0) + b"none"


class Secure(Conn):
    def __init__(self, port, certs):
        context = ssl.create_default_context(cafile=certs + "/ca.pem")
        context.load_cert_chain(certs + "/cert.pem", certs + "/key.pem")
        context.set_alpn_protocols(["rightlink"])
        self.s = context.wrap_socket(
            socket.create_connection(("127.0.0.1", port), timeout=20), server_hostname="localhost"
        )
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.f = self.s.makefile("rb")
        self.frame(num(1, 1))
        self.read()


def scanner(port, certs, lead, stop, count):
    try:
        conn = Secure(port, certs)
        stamp = conn.one(blob(9, KEY))[2] + lead
        request = num(1, 1) + blob(3, b"\x09" + bytes(8) + num(2, 1) + num(3, stamp)) + put(KEY, b"")
        conn.many([blob(9, KEY)] * 200)  # Small replies open the connection's window.
        began, room, replies = time.time(), IN_FLIGHT, b""
        while not stop.is_set() and time.time() - began < 60:
            due = min(room, int((time.time() - began + 1) * MOST_A_SECOND) - count.value)
            conn.frame(*[request] * due)
            room, count.value = room - due, count.value + due
            time.sleep(0.001)
            conn.s.setblocking(False)
            try:
                while more := conn.s.recv(1 << 20):
                    replies += more
            except ssl.SSLWantReadError:
                conn.s.settimeout(20)
            at = 0
            while at + 4 + (size := int.from_bytes(replies[at : at + 4], "big")) <= len(replies):
                at, room = at + 4 + size, room + 1
            replies = replies[at:]
    except OSError:
        pass


with Cluster(PORT, 3, "--secure", "--cache-mb", 64) as cluster:
    issue = lambda name, role: cluster.cli(
        "cert", "issue", name, "--role", role, "--dir", cluster.dir + "/c/certs"
    ).stdout.strip()
    other = issue("gate-9", "scanner:40")
    for name, lead in (("good-stamps", 0), ("future-stamps", 10**9)):
        stop, counts, certs = (
            multiprocessing.Event(),
            [multiprocessing.Value("l", 0) for _ in range(3)],
            issue(name, "scanner:17"),
        )
        scanners = [
            multiprocessing.Process(target=scanner, args=(port, certs, lead, stop, count))
            for port, count in zip(cluster.ports, counts)
        ]
        for process in scanners:
            process.start()
        began = time.time()
        time.sleep(3)
        conns, refused = [Secure(port, other) for port in cluster.ports], 0
        for n in range(600):
            refused += bool(failure(conns[n % 3].one(put(struct.pack(">IQ", 40, n) + b"1Z9", b"hello"))))
            time.sleep(0.01)
        rate = sum(count.value for count in counts) / (time.time() - began) / 3
        stop.set()
        for process in scanners:
            process.join()
        print(f"{name}, {rate:.0f} a second to each node: {refused} of depot 40's 600 puts were refused")
judge(refused > 30, f"{refused} of depot 40's 600 puts were refused")

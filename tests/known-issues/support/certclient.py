"""What the scripts about roles and limits share: callers with a certificate, in the native protocol and in HTTP/2, and
a proxy.
"""

import os
import socket
import ssl
import struct
import subprocess
import time

from patience import PATIENCE_SECONDS
from rawclient import BIN, Conn, blob, num


def dial(port, certs, protocol):
    context = ssl.create_default_context(cafile=certs + "/ca.pem")
    context.load_cert_chain(certs + "/cert.pem", certs + "/key.pem")
    context.set_alpn_protocols([protocol])
    s = context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=PATIENCE_SECONDS), server_hostname="localhost")
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return s


class Secure(Conn):
    def __init__(self, port, certs):
        self.s = dial(port, certs, "rightlink")
        self.f = self.s.makefile("rb")
        self.frame(num(1, 1) + b"\x11" + struct.pack("<Q", int(os.environ["RIGHTLINK_CLUSTER_ID"], 16)))
        self.hello = self.read()


class Http2:
    def __init__(self, port, certs):
        self.s = dial(port, certs, "h2")
        self.f, self.stream, self.window, self.first_window = self.s.makefile("rb"), -1, {0: 65535}, 65535
        self.s.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(4, 0, 0)
        self.receive()

    def send(self, kind, flags, stream, body=b""):
        self.s.sendall(struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body)

    def receive(self):
        head = self.f.read(9)
        kind, flags, stream = struct.unpack(">BBI", head[3:])
        body = self.f.read(int.from_bytes(head[:3], "big"))
        if kind == 4 and not flags:
            self.first_window = dict(struct.iter_unpack(">HI", body)).get(4, 65535)
            self.send(4, 1, 0)
        if kind == 8:
            self.window[stream] += int.from_bytes(body, "big")
        return kind, flags, stream, body

    def ping(self):
        self.send(6, 0, 0, bytes(8))
        while self.receive()[0] != 6:
            pass

    def begin(self, path, more=(), raw=b""):
        self.stream += 2
        self.window[self.stream] = self.first_window
        fields = [
            (":method", "POST"),
            (":scheme", "https"),
            (":path", path),
            (":authority", "localhost"),
            ("content-type", "application/grpc"),
            ("rightlink-cluster-id", os.environ["RIGHTLINK_CLUSTER_ID"]),
            *more,
        ]
        self.send(
            1,
            4,
            self.stream,
            b"".join(bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in fields) + raw,
        )

    def message(self, message, last=True):
        body, at = struct.pack(">BI", 0, len(message)) + message, 0
        while at < len(body):
            size = min(16384, len(body) - at, self.window[0], self.window[self.stream])
            if not size:
                self.receive()
                continue
            self.send(0, last and at + size == len(body), self.stream, body[at : at + size])
            at, self.window[0], self.window[self.stream] = (
                at + size,
                self.window[0] - size,
                self.window[self.stream] - size,
            )


def key(depot, n=0, parcel=b"1Z9"):
    return struct.pack(">IQ", depot, n) + parcel


def locate(k):
    return blob(9, k)


def write_id(session, number, stamp, settled_below=0):
    return b"\x09" + struct.pack("<Q", session) + num(2, number) + num(3, stamp) + num(4, settled_below)


def issue(cluster, name, role):
    host = ["--host", "localhost,127.0.0.1"] if role.startswith(("proxy", "machine")) else []
    return str(cluster.issue(name, role, *host))


def start_proxy(cluster, port, certs):
    log, machines = f"{cluster.dir}/proxy-{port}.log", ",".join(cluster.addresses)
    tls = ["--tls", certs] if certs else []
    process = subprocess.Popen(
        [BIN, "proxy", "--listen", f"127.0.0.1:{port}", "--cluster", machines, *tls], stderr=open(log, "w")
    )
    for _ in range(100):
        if "serving" in open(log).read():
            break
        time.sleep(0.1)
    return process


def memory(pid, field="VmRSS"):
    """In MiB. VmHWM is the most that the process has ever had. None if it is gone."""
    try:
        return next(
            (int(line.split()[1]) >> 10 for line in open(f"/proc/{pid}/status") if line.startswith(field)), None
        )
    except OSError:
        return None

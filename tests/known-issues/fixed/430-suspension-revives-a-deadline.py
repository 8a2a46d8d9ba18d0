"""A put's timeout passes while monotonic clocks stand still, and another put is confirmed. The first must not replace it.

  machine  All machines are suspended, and the first put is held up on its way to one of them.
  proxy    So is a proxy, to which it is on its way.
  command  Its command is suspended, and wakes with the attempt that it had made lost.
"""

# passes: machine
# passes: proxy
# passes: command

import os
import socket
import subprocess
import sys
import threading
from contextlib import suppress

from clocks import Suspender
from partitions import Site
from rawclient import BIN, Conn, failure, get, num, put, varint
from verdict import give_up, judge

PORT, PROXY_PORT, RELAY_PORT, TIMEOUT_S, NOT_AFTER, RUN = 13500, 13510, 13511, 5, 40, 42
suspender, is_lost = Suspender(), threading.Event()


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            if b"given up" in data and not is_lost.is_set():
                is_lost.set()
            else:
                sink.sendall(data)


def relay(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", PROXY_PORT))
        for pair in ends, ends[::-1]:
            threading.Thread(target=pump, args=pair, daemon=True).start()


def confirm(site, *flags):
    site.until(lambda: site.cli("put", "key", "confirmed", *flags).returncode == 0, "no put was confirmed")


def suspend_command(site):
    threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", RELAY_PORT))], daemon=True).start()
    words = site.command("put", "key", "given up", f"--timeout={TIMEOUT_S}s", "--cluster", f"127.0.0.1:{RELAY_PORT}")
    command = subprocess.Popen(words, env=os.environ | suspender.env)
    if not is_lost.wait(60):
        give_up("the command sent no put")
    with suspender.suspended([command], TIMEOUT_S + 1):
        confirm(site)
    command.wait()


def suspend_cluster(site, proxy, port):
    conn = Conn(port)
    now = conn.insist(get(b"key"))
    late = put(b"key", b"given up") + num(NOT_AFTER, now[2] + 1000 * TIMEOUT_S) + varint(RUN << 3 | 1) + now[RUN]
    with suspender.suspended([proxy, *site.running.values()], TIMEOUT_S + 1):
        pass
    confirm(site, "--cluster", f"127.0.0.1:{port}")
    print(failure(conn.one(late)))


with Site(PORT) as site:
    env = {} if "command" in sys.argv else suspender.env
    site.found(3, env=env)
    words = [BIN, "proxy", "--listen", f"127.0.0.1:{PROXY_PORT}", "--cluster", site.addresses(range(3))]
    proxy = subprocess.Popen(words, env=os.environ | env, stderr=subprocess.DEVNULL)
    confirm(site, "--cluster", f"127.0.0.1:{PROXY_PORT}")
    if "command" in sys.argv:
        suspend_command(site)
    else:
        suspend_cluster(site, proxy, PROXY_PORT if "proxy" in sys.argv else PORT)
    stored = site.ask("get", "key").stdout.strip()
    proxy.kill()
judge(stored != "confirmed", f"the key has {stored!r}")

"""A writer's date is set forward while its put is held up. Once the writer has ended, that put must not replace a later one.

  command  The command is then interrupted.
  python   The Python program ends as soon as its call has raised.
"""

# passes: command
# passes: python

import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

from clocks import Suspender
from partitions import Site
from rawclient import BIN
from verdict import give_up, judge

PORT, PROXY, RELAY = 13520, ("127.0.0.1", 13530), ("127.0.0.1", 13531)
PROGRAM = """import rightlink, sys
try:
    rightlink.Client(sys.argv[1], timeout=10).put(b"key", b"given up")
except rightlink.OutcomeUnknown:
    sys.exit(4)"""
clocks, is_held, is_released = Suspender(), threading.Event(), threading.Event()


def text(address):
    return "{}:{}".format(*address)


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            if b"given up" in data:
                clocks.set_date_forward(60)
                is_held.set()
                # This wakes the writer, which then finds that its clocks differ.
                source.shutdown(socket.SHUT_RDWR)
                is_released.wait()
            sink.sendall(data)


def relay(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(PROXY)
        for pair in ends, ends[::-1]:
            threading.Thread(target=pump, args=pair, daemon=True).start()


with Site(PORT) as site:
    site.found(3)
    words = [BIN, "proxy", "--listen", text(PROXY), "--cluster", site.addresses(range(3))]
    proxy = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    site.until(lambda: site.cli("put", "key", "first", "--cluster", text(PROXY)).returncode == 0, "no proxy")
    threading.Thread(target=relay, args=[socket.create_server(RELAY)], daemon=True).start()
    words = site.command("put", "key", "given up", "--timeout=10s", "--cluster", text(RELAY))
    if "python" in sys.argv:
        words = [sys.executable, "-c", PROGRAM, text(RELAY)]
    writer = subprocess.Popen(words, env=os.environ | clocks.env)
    if not is_held.wait(60):
        give_up("the writer sent no put")
    if "command" in sys.argv:
        time.sleep(1)
        writer.terminate()
    code = writer.wait()
    site.until(lambda: site.cli("put", "key", "confirmed").returncode == 0, "no put was confirmed")
    is_released.set()
    time.sleep(2)
    stored = site.ask("get", "key").stdout.strip()
    proxy.kill()
judge((code, stored) != (4, "confirmed"), f"the writer exited with {code}, and the key has {stored!r}")

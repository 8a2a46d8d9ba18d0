"""While one range keeps answering BUSY, a client's puts to a healthy range fail if they need a single retry.

Each new put to the busy range may pass for one that has met an election, for a second. Those use up the retry budget.
A range stays BUSY if its group dies while handing keys back. Here a relay in front of a proxy plays that part for one
of two depots, and also turns away the first attempt of every fiftieth put to the other, as a handoff would.

In the control, the relay calls the dead range UNAVAILABLE.
"""

# fails sometimes
# passes: control

import socket
import struct
import sys
import threading

from rawclient import KINDS, Cluster, blob, num, parse
from verdict import give_up, judge

PORT, DEAD_RANGE = 17890, "UNAVAILABLE" if "control" in sys.argv else "BUSY"
healthy, turned_away, retried, sending = set(), set(), set(), threading.Lock()


def refusal_for(request):
    if 6 not in request:
        return None
    key = parse(request[6])[1]
    if struct.unpack_from(">I", key)[0] % 2:
        return DEAD_RANGE
    if key in healthy:
        retried.add(key)
        return None
    healthy.add(key)
    if len(healthy) % 50 == 0:
        turned_away.add(key)
        return "BUSY"


def send(sink, message):
    with sending:
        sink.sendall(struct.pack(">I", len(message)) + message)


def pump(source, sink, refusal):
    stream = source.makefile("rb")
    try:
        while head := stream.read(4):
            message = stream.read(struct.unpack(">I", head)[0])
            if kind := refusal(parse(message)):
                send(source, num(1, parse(message)[1]) + blob(12, num(1, KINDS.index(kind))))
            else:
                send(sink, message)
    except OSError:
        pass


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT - 1))
        for source, sink, refusal in (near, far, refusal_for), (far, near, lambda _: None):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=[source, sink, refusal], daemon=True).start()


with Cluster(PORT, 3, "--cache-mb", 32) as cluster:
    proxy = cluster.spawn("proxy", "--listen", f"127.0.0.1:{PORT - 1}")
    try:
        cluster.cli("get", "17/0/P", "--timeout", "10s", "--cluster", f"127.0.0.1:{PORT - 1}")  # This waits for it.
        threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", PORT - 2))], daemon=True).start()
        load = "--mix 100/0/0 --overwrites 0 --late 0 --depots 2 --connections 1 --rate 400 --duration 10s"
        cluster.cli("bench", *load.split(), "--cluster", f"127.0.0.1:{PORT - 2}")
    finally:
        proxy.kill()
if len(turned_away) < 10:
    give_up(f"only {len(healthy)} puts were for the healthy range")
starved = turned_away - retried
judge(bool(starved), f"{len(starved)} of {len(turned_away)} healthy puts that needed a retry never got one")

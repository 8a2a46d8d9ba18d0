"""Callers behind a link that is wide but long, as by satellite."""

import socket
import threading
import time
from contextlib import suppress
from queue import SimpleQueue

import pytest
from cluster import PATIENCE_S, Cluster, insist, rightlink

from rightlink import Client, Key


class LongLink:
    """A relay that delays every byte by half a round trip, and a connection's first by one more for TCP's handshake."""

    def __init__(self, machine: str, round_trip_s: float) -> None:
        self.round_trip_s = round_trip_s
        listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=(listener, machine), daemon=True).start()

    def _accept(self, listener: socket.socket, machine: str) -> None:
        host, port = machine.split(":")
        with suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection((host, int(port)))
                for ends in [(near, far), (far, near)]:
                    threading.Thread(target=self._take, args=ends, daemon=True).start()

    def _take(self, source: socket.socket, sink: socket.socket) -> None:
        on_the_way: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

        def deliver() -> None:
            with suppress(OSError):
                for due, data in iter(on_the_way.get, (0.0, b"")):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=deliver, daemon=True).start()
        time.sleep(self.round_trip_s)
        with suppress(OSError):
            while data := source.recv(1 << 16):
                on_the_way.put((time.monotonic() + self.round_trip_s / 2, data))
        on_the_way.put((0.0, b""))


@pytest.mark.parametrize("is_secured, round_trip_s", [(True, 0.8), (False, 1.1)])
def test_calls_cross_a_long_link(is_secured: bool, round_trip_s: float) -> None:
    records = {Key(1, micros, "parcel"): bytes(100) for micros in range(500)}
    with Cluster(1) as cluster:
        cluster.secure() if is_secured else cluster.up()
        link = LongLink(cluster.proxy, round_trip_s)
        with Client(link.address, timeout=PATIENCE_S / 2, tls=cluster.tls, cluster_id=cluster.needed_id) as client:
            assert client.get(Key(1)) is None
            insist(client, records)
            assert client.get_many(records) == list(records.values())
            assert dict(client.scan()) == records


def test_a_command_crosses_a_long_link() -> None:
    with Cluster(1) as cluster:
        cluster.secure()
        link = LongLink(cluster.addresses[0], 0.7)
        rightlink("put", "k", "v", "--cluster", f"{cluster.id}@{link.address}", "--tls", cluster.tls, "--timeout", "60s")
        assert cluster.client().get(b"k") == b"v"

"""Scans over a link of 320 kbit/s, where a full page takes over 6 s and a row takes 25 ms."""

import socket
import threading
import time
from contextlib import suppress

from cluster import Cluster, insist

from rightlink import Client, Key

BYTES_A_SECOND = 40_000


def slow_link_to(machine: str) -> str:
    listener, (host, _, port) = socket.create_server(("127.0.0.1", 0)), machine.rpartition(":")

    def trickle(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while packet := source.recv(1000):
                sink.sendall(packet)
                time.sleep(len(packet) / BYTES_A_SECOND)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        with suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection((host, int(port)))
                for ends in [(near, far), (far, near)]:
                    threading.Thread(target=trickle, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def test_calls_of_many_records_cross_a_slow_link() -> None:
    records = {Key(1, micros, "parcel"): bytes(1000) for micros in range(300)}
    with Cluster(1) as cluster:
        cluster.up()
        with cluster.client() as client:
            insist(client, records)
        with Client(slow_link_to(cluster.proxy), timeout=5) as client:
            assert dict(client.scan()) == records
            assert client.get_many(records) == list(records.values())
            client.put_many(records)
        # One page takes longer than this timeout.
        with Client(slow_link_to(cluster.proxy), timeout=2) as client:
            assert dict(client.export()) == records

"""A bit that the network flips is neither stored nor returned."""

import asyncio
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from cluster import PATIENCE_S, Cluster

from rightlink import AsyncClient, Client

VALUE = b"deliver to dock 4"


@contextmanager
def faulty_switch(address: str) -> Iterator[str]:
    """Passes connections on, and damages the value the first time that it passes."""
    host, port = address.split(":")
    has_struck = threading.Event()

    def copy(source: socket.socket, sink: socket.socket) -> None:
        with source, suppress(OSError):
            while data := source.recv(65536):
                if VALUE in data and not has_struck.is_set():
                    has_struck.set()
                    data = data.replace(VALUE, b"deliver to dock 5")
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept(listener: socket.socket) -> None:
        with suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection((host, int(port)))
                for ends in (near, far), (far, near):
                    threading.Thread(target=copy, args=ends, daemon=True).start()

    with socket.create_server((host, 0)) as listener:
        threading.Thread(target=accept, args=[listener], daemon=True).start()
        yield f"{host}:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)
    assert has_struck.is_set()


def test_a_damaged_request_or_response_is_sent_again(shared: Cluster) -> None:
    async def get(address: str) -> object:
        async with AsyncClient(address, timeout=PATIENCE_S) as client:
            return await client.get(b"k")

    async def scan(address: str) -> object:
        async with AsyncClient(address, timeout=PATIENCE_S) as client:
            return b"".join([value async for _, value in client.scan()])

    with faulty_switch(shared.addresses[0]) as address, Client(address, timeout=PATIENCE_S) as client:
        client.put(b"k", VALUE)
    with faulty_switch(shared.addresses[0]) as address, Client(address, timeout=PATIENCE_S) as client:
        assert client.get(b"k") == VALUE
    with faulty_switch(shared.addresses[0]) as address, Client(address, timeout=PATIENCE_S) as client:
        assert list(client.scan()) == [(b"k", VALUE)]
    for read in get, scan:
        with faulty_switch(shared.addresses[0]) as address:
            assert asyncio.run(read(address)) == VALUE

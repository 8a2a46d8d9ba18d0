"""A bit that the network flips is neither stored nor returned."""

import asyncio
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import pytest
from cluster import PATIENCE_S, Cluster

from rightlink import AsyncClient, Client, Key, Selection

VALUE = b"deliver to dock 4"


def change_value(data: bytes) -> bytes:
    return data.replace(VALUE, b"deliver to dock 5")


@contextmanager
def faulty_switch(address: str, damage: Callable[[bytes], bytes] = change_value) -> Iterator[str]:
    """Passes connections on, and damages the first packet that has the value."""
    host, port = address.split(":")
    has_struck = threading.Event()

    def copy(source: socket.socket, sink: socket.socket) -> None:
        with source, suppress(OSError):
            while data := source.recv(65536):
                if VALUE in data and not has_struck.is_set():
                    has_struck.set()
                    data = damage(data)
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

    with faulty_switch(shared.proxy) as address, Client(address, timeout=PATIENCE_S) as client:
        client.put(b"k", VALUE)
    with faulty_switch(shared.proxy) as address, Client(address, timeout=PATIENCE_S) as client:
        assert client.get(b"k") == VALUE
    with faulty_switch(shared.proxy) as address, Client(address, timeout=PATIENCE_S) as client:
        assert list(client.scan()) == [(b"k", VALUE)]
    for read in get, scan:
        with faulty_switch(shared.proxy) as address:
            assert asyncio.run(read(address)) == VALUE


@pytest.mark.parametrize("offset", [1, 3, 7, 11], ids=["a far length", "a near length", "its complement", "the checksum"])
def test_damage_around_a_response_leaves_nothing_out(shared: Cluster, offset: int) -> None:
    def damage(data: bytes) -> bytes:
        damaged = bytearray(data)
        damaged[offset] ^= 0x08
        return bytes(damaged)

    records = [(Key(depot, 1, "P"), VALUE) for depot in (7001, 7003, 7005)]
    shared.client().put_many(dict(records))
    reads: list[tuple[Callable[[Client], object], object]] = [
        (lambda client: client.get(records[0][0]), VALUE),
        (lambda client: list(client.scan(Key(7001, 0, "P"), Key(7006, 0, "P"))), records),
        (lambda client: list(client.export(Selection(depots=[7001, 7003, 7005]))), records),
    ]
    for read, expected in reads:
        with faulty_switch(shared.proxy, damage) as address, Client(address, timeout=PATIENCE_S) as client:
            assert read(client) == expected

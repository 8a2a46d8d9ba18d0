#!/usr/bin/env python3
"""A small Rightlink client with no dependencies: parts 1 and 2 of docs/protocol.md.

    python3 examples/rightlink.py 127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402

It makes one request at a time, to any machine, and retries writes safely. A real client would generate its
messages from rightlink.proto. Here they are spelled out by field number, to show how little there is.
"""

import secrets
import socket
import struct
import sys
import time

UNKNOWN, INVALID, UNAVAILABLE, BUSY, OVERLOADED, DISK_FULL, FORGOTTEN, DENIED = range(8)
CHANGED_NOTHING = {INVALID, UNAVAILABLE, BUSY, OVERLOADED, DISK_FULL}
FINAL = {INVALID, DISK_FULL, FORGOTTEN, DENIED}
STAMP, VALUE, PAGE, FAILURE = 2, 8, 9, 12  # fields of Response


class Refused(Exception):
    """Nothing was changed, and nothing will be."""


class Unknown(Exception):
    """The write may have been applied, or may yet be."""


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    """One protobuf field: an integer, bytes (which may be a message), or None to leave it out."""
    if value is None:
        return b""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def parse(message):
    """A protobuf message as {field number: integer or bytes}."""
    fields, at = {}, 0

    def read_varint():
        nonlocal at
        byte, at = message[at], at + 1
        return byte if byte < 128 else byte & 127 | read_varint() << 7

    while at < len(message):
        number, kind = divmod(read_varint(), 8)
        if kind == 0:
            fields[number] = read_varint()
        else:
            size = read_varint() if kind == 2 else {1: 8, 5: 4}[kind]
            fields[number], at = message[at : at + size], at + size
    return fields


class Connection:
    def __init__(self, address, cluster):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host.strip("[]"), int(port)), timeout=1.5)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        hello = self.exchange(field(1, 1) + (varint(2 << 3 | 1) + cluster if cluster else b""))
        if 4 in hello:
            raise ConnectionError(hello[4].decode())
        self.cluster = hello.get(2, cluster)

    def exchange(self, message):
        self.socket.sendall(struct.pack(">I", len(message)) + message)
        return parse(self.read(*struct.unpack(">I", self.read(4))))

    def read(self, size):
        data = self.reader.read(size)
        if len(data) < size:
            raise ConnectionError("the machine closed the connection")
        return data


class Client:
    def __init__(self, addresses, timeout=5.0):
        self.addresses, self.timeout = list(addresses), timeout
        self.connection = self.cluster = None
        self.session, self.number = secrets.token_bytes(8), 0
        self.stamp, self.stamp_expires = 0, float("-inf")

    def get(self, key):
        return parse(self._call(field(4, key))[VALUE]).get(1)

    def put(self, key, value):
        self._write(key, field(6, field(1, key) + field(2, value)))

    def delete(self, key):
        self._write(key, field(7, key))

    def scan(self, start=b"", end=None, reverse=False, page_rows=0):
        while True:
            scan = field(1, start) + field(2, end) + field(3, int(reverse)) + field(4, page_rows)
            page = parse(self._call(field(5, scan))[PAGE])
            rows, at = page.get(1, b""), 0
            while at < len(rows):
                key_size, value_size = struct.unpack_from("<HI", rows, at)
                value_at = at + 6 + key_size
                yield rows[at + 6 : value_at], rows[value_at : value_at + value_size]
                at = value_at + value_size
            if 2 not in page:
                return
            start, end = (start, page[2]) if reverse else (page[2], end)

    def _write(self, key, op):
        if time.monotonic() >= self.stamp_expires:
            self._call(field(9, key), needs=STAMP)
        self.number += 1
        write_id = varint(1 << 3 | 1) + self.session
        write_id += field(2, self.number) + field(3, self.stamp) + field(4, self.number)
        self._call(field(3, write_id) + op, writes=True)

    def _call(self, request, writes=False, needs=None):
        deadline, pause = time.monotonic() + self.timeout, 0.002
        in_doubt, setbacks, reason = False, 0, "the time ran out"
        while time.monotonic() < deadline:
            kind, reason, response = self._attempt(request)
            if response is not None and (needs is None or needs in response):
                return response
            in_doubt |= writes and kind not in CHANGED_NOTHING
            setbacks += kind in (UNAVAILABLE, OVERLOADED)
            if kind in FINAL or (setbacks == 3 and not in_doubt):
                break
            # With the connection goes any answer that is still on its way, so every request can have id 1.
            self.connection, self.addresses = None, self.addresses[1:] + self.addresses[:1]
            time.sleep(0.1 if kind == OVERLOADED else pause)
            pause = min(2 * pause, 0.08)
        raise (Unknown if in_doubt else Refused)(reason)

    def _attempt(self, request):
        """Returns the kind of failure and its reason, and the response if there was no failure."""
        try:
            self.connection = self.connection or Connection(self.addresses[0], self.cluster)
        except OSError as error:
            return BUSY, f"{self.addresses[0]}: {error}", None  # nothing was sent
        self.cluster = self.connection.cluster
        try:
            response = self.connection.exchange(field(1, 1) + request)
        except OSError as error:
            self.connection = None
            return UNKNOWN, f"{self.addresses[0]}: {error}", None
        if STAMP in response:
            self.stamp, self.stamp_expires = max(self.stamp, response[STAMP]), time.monotonic() + 60
        if FAILURE in response:
            failure = parse(response[FAILURE])
            return failure.get(1, UNKNOWN), failure.get(2, b"").decode(), None
        return BUSY, "the machine is starting", response


def scan_key(depot, micros, parcel=b""):
    return struct.pack(">IQ", depot, micros) + parcel


def main(addresses):
    """Writes a hundred scans to a depot of its own, reads them back in every way, and removes them."""
    client, depot = Client(addresses.split(",")), 2**31 + secrets.randbits(30)
    records = [(scan_key(depot, n, b"1Z%d" % n), b"x" * n) for n in range(100)]
    bounds = scan_key(depot, 0), scan_key(depot + 1, 0)
    for key, value in records:
        client.put(key, value)
    assert all(client.get(key) == value for key, value in records)
    assert list(client.scan(*bounds, page_rows=7)) == records
    assert list(client.scan(*bounds, reverse=True, page_rows=7)) == records[::-1]
    for key, _ in records:
        client.delete(key)
    assert client.get(records[0][0]) is None and not list(client.scan(*bounds))
    print(f"wrote, read, scanned both ways and deleted {len(records)} records")


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7400")

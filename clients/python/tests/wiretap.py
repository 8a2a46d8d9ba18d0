"""A relay that reads the native protocol, and can hold, refuse or lose each write at a test's word."""

import asyncio
import enum
import socket
import ssl
import struct
import threading
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from rightlink import rightlink_pb2 as wire

LOOP = asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()


class Fate(enum.Enum):
    PASS = enum.auto()
    # It stays in the network until `deliver_held`.
    HOLD = enum.auto()
    # It is made, and its answer never comes.
    MUTE = enum.auto()
    # It is made, and then its connection ends.
    HANG_UP = enum.auto()
    # The relay answers that it is busy.
    REFUSE = enum.auto()


def context_of(tls: Path | None, side: ssl.Purpose) -> ssl.SSLContext | None:
    if tls is None:
        return None
    context = ssl.create_default_context(side, cafile=tls / "ca.pem")
    context.verify_flags = ssl.VERIFY_DEFAULT
    context.load_cert_chain(tls / "cert.pem", tls / "key.pem")
    context.set_alpn_protocols(["rightlink"])
    return context


async def read_frame(source: asyncio.StreamReader) -> bytes:
    header = await source.readexactly(4)
    return header + await source.readexactly(int.from_bytes(header, "big"))


class Wiretap:
    """Put it in front of a proxy, or the client learns the machines' own addresses and goes round it.

    With TLS it shows callers the certificate `serving_as`, and shows `calling_as` in their place.
    """

    def __init__(self, upstream: str, *, serving_as: Path | None = None, calling_as: Path | None = None, port: int = 0) -> None:
        self.upstream, self.is_open = upstream, True
        self.writes: list[wire.Request] = []
        self.fate_of: Callable[[wire.Request], Fate] = lambda _: Fate.PASS
        # It is called when a write's answer has come, before the caller can have that.
        self.after_write: Callable[[wire.Request], object] = lambda _: None
        self._held: list[tuple[bytes, bytes]] = []
        self._callers: list[asyncio.StreamWriter] = []
        self._calling = context_of(calling_as, ssl.Purpose.SERVER_AUTH)
        listener = socket.create_server(("127.0.0.1", port))
        self.port = listener.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        serving = asyncio.start_server(self._relay, sock=listener, ssl=context_of(serving_as, ssl.Purpose.CLIENT_AUTH))
        self._server = asyncio.run_coroutine_threadsafe(serving, LOOP).result()

    def close(self) -> None:
        async def close() -> None:
            self._server.close()
            for caller in self._callers:
                caller.transport.abort()

        asyncio.run_coroutine_threadsafe(close(), LOOP).result()

    def deliver_held(self) -> list[wire.Response]:
        """Sends on each write that was held, on a new connection, and returns the answers."""

        async def deliver(hello: bytes, frame: bytes) -> wire.Response:
            answers, sink = await self._dial()
            for sent in hello, frame:
                sink.write(sent)
                answer = await read_frame(answers)
            # A report of progress answers no request.
            while not (response := wire.Response.FromString(self._payload(answer))).id:
                answer = await read_frame(answers)
            sink.close()
            return response

        held, self._held = self._held, []
        return [asyncio.run_coroutine_threadsafe(deliver(*each), LOOP).result() for each in held]

    async def _dial(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        host, port = self.upstream.split(":")
        return await asyncio.open_connection(host, port, ssl=self._calling)

    def _payload(self, frame: bytes) -> bytes:
        """Without TLS, each frame after the greetings has two checks."""
        return frame[4 if self._calling else 12 :]

    def _frame(self, payload: bytes) -> bytes:
        checks = b"" if self._calling else struct.pack(">II", ~(len(payload) + 8) & 0xFFFFFFFF, zlib.crc32(payload))
        return struct.pack(">I", len(checks + payload)) + checks + payload

    async def _relay(self, requests: asyncio.StreamReader, caller: asyncio.StreamWriter) -> None:
        fates: dict[int, tuple[wire.Request, Fate]] = {}

        async def pass_requests(hello: bytes) -> None:
            while True:
                request, fate = wire.Request.FromString(self._payload(frame := await read_frame(requests))), Fate.PASS
                if request.HasField("write_id"):
                    fates[request.id] = request, (fate := self.fate_of(request))
                    self._held += [(hello, frame)] * (fate is Fate.HOLD)
                    self.writes.append(request)
                if fate is Fate.REFUSE:
                    busy = wire.Response(id=request.id, failure=wire.Failure(kind=wire.Failure.BUSY, message="not now"))
                    caller.write(self._frame(busy.SerializeToString()))
                elif fate is not Fate.HOLD:
                    sink.write(frame)

        async def pass_answers() -> None:
            while True:
                frame = await read_frame(answers)
                request, fate = fates.pop(wire.Response.FromString(self._payload(frame)).id, (None, Fate.PASS))
                if request is not None:
                    self.after_write(request)
                if fate is Fate.HANG_UP:
                    return
                if fate is not Fate.MUTE:
                    caller.write(frame)

        self._callers.append(caller)
        with suppress(OSError, EOFError):
            if self.is_open:
                answers, sink = await self._dial()
                sink.write(hello := await read_frame(requests))
                caller.write(await read_frame(answers))
                tasks = [asyncio.create_task(pass_requests(hello)), asyncio.create_task(pass_answers())]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in tasks:
                    task.cancel()
                sink.close()
                for ending in await asyncio.gather(*tasks, return_exceptions=True):
                    assert ending is None or isinstance(ending, OSError | EOFError | asyncio.CancelledError), ending
        caller.close()


def value_of(write: wire.Request) -> bytes:
    return write.put.value or write.write_if.value


def in_turn(*fates: Fate) -> Callable[[wire.Request], Fate]:
    """The next writes meet these fates, and later ones pass."""
    left = iter(fates)
    return lambda _: next(left, Fate.PASS)


def for_value(value: bytes, fate: Fate) -> Callable[[wire.Request], Fate]:
    return lambda write: fate if value_of(write) == value else Fate.PASS

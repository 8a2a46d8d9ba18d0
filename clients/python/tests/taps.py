"""A relay in front of each of several proxies, to lose one write's answer at a moment of the test's choosing."""

import socket
import threading
from contextlib import suppress


class Taps:
    """The first proxy that is sent `bait` hears it, but none of its answers get back. Until `release`, the others
    then hear nothing, so the retry cannot come early."""

    def __init__(self, machines: list[str], bait: bytes) -> None:
        self.caught: int | None = None
        self.sightings: set[int] = set()
        self._bait, self._released = bait, threading.Event()
        self.addresses = []
        for node, machine in enumerate(machines):
            listener = socket.create_server(("127.0.0.1", 0))
            self.addresses.append(f"127.0.0.1:{listener.getsockname()[1]}")
            threading.Thread(target=self._accept, args=(listener, node, machine), daemon=True).start()

    def release(self) -> None:
        self._released.set()

    def _accept(self, listener: socket.socket, node: int, machine: str) -> None:
        host, port = machine.split(":")
        while True:
            outer = listener.accept()[0]
            try:
                inner = socket.create_connection((host, int(port)))
            except OSError:
                outer.close()
                continue
            threading.Thread(target=self._relay, args=(outer, inner, node, True), daemon=True).start()
            threading.Thread(target=self._relay, args=(inner, outer, node, False), daemon=True).start()

    def _relay(self, source: socket.socket, sink: socket.socket, node: int, is_inward: bool) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if self.caught not in (None, node):
                    self._released.wait()
                if is_inward and self._bait in data:
                    self.caught = node if self.caught is None else self.caught
                    self.sightings.add(node)
                if is_inward or self.caught != node:
                    sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class LossyRelay:
    """Loses every answer of one machine between `lose_answers` and `mend`. Unlike `Taps`, it works with TLS."""

    def __init__(self, machine: str) -> None:
        self._loses_answers = False
        self._callers: list[socket.socket] = []
        listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=(listener, machine), daemon=True).start()

    def lose_answers(self) -> None:
        self._loses_answers = True

    def mend(self) -> None:
        """Ends the connections that have lost answers, and lets new ones work."""
        while self._callers:
            with suppress(OSError):
                self._callers.pop().shutdown(socket.SHUT_RDWR)
        self._loses_answers = False

    def _accept(self, listener: socket.socket, machine: str) -> None:
        host, port = machine.split(":")
        while True:
            outer, inner = listener.accept()[0], socket.create_connection((host, int(port)))
            self._callers.append(outer)
            threading.Thread(target=self._relay, args=(outer, inner, False), daemon=True).start()
            threading.Thread(target=self._relay, args=(inner, outer, True), daemon=True).start()

    def _relay(self, source: socket.socket, sink: socket.socket, is_answer: bool) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if not (is_answer and self._loses_answers):
                    sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

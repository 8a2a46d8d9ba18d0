"""A local cluster of real processes."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from rightlink import AsyncClient, Client, Incomplete, Key, Refused

PROGRAM = Path(__file__).parents[3] / "target/debug/rightlink"
# Long enough for a busy machine with two cores. Only a hang can miss it.
PATIENCE_S = 120


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"it never came true that {what}"
        time.sleep(0.02)


def rightlink(*words: object) -> str:
    ran = subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True)
    assert ran.returncode == 0, ran.stderr
    return ran.stdout


def insist(client: Client, records: dict[Key, bytes]) -> None:
    """A refusal changed nothing, so it is safe to write again under a new id. An unknown outcome fails the test."""
    while records:
        try:
            return client.put_many(records)
        except Incomplete as incomplete:
            assert all(type(error) is Refused for error in incomplete.failures.values()), incomplete
            records = {key: records[key] for key in incomplete.failures}


def lease_ports(count: int) -> socket.socket:
    """As the Rust tests do: whoever listens on the first port of a block may use the rest."""
    while True:
        first = random.randrange(20_000, 31_000, 32)
        with suppress(OSError):
            claim = socket.create_server(("127.0.0.1", first))
            for port in range(first + 1, first + 1 + count):
                socket.create_server(("127.0.0.1", port)).close()
            return claim


class Cluster:
    def __init__(self, nodes: int = 3) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="rightlink-python-"))
        self.tls: Path | None = None
        self.id: str | None = None
        self._lease = lease_ports(nodes)
        self.base_port: int = self._lease.getsockname()[1] + 1
        self.addresses = [f"127.0.0.1:{self.base_port + node}" for node in range(nodes)]

    def secure(self) -> None:
        self.up("--secure")
        self.tls = self.issue("operator", "admin")
        self.id = self.json("status")["cluster"]

    def issue(self, name: str, role: str) -> Path:
        return Path(rightlink("cert", "issue", name, "--role", role, "--dir", self.dir / "certs").strip())

    def up(self, *options: object) -> None:
        self.local("up", "--nodes", len(self.addresses), "--base-port", self.base_port, *options)

    def start_waiting(self, node: int) -> None:
        """A machine on which nobody has founded a cluster."""
        words = ["node", "--dir", str(self.dir / f"node-{node}"), "--listen", self.addresses[node]]
        words += ["--watermark-dir", str(self.dir / "watermarks" / f"node-{node}")]
        (self.dir / f"node-{node}.pid").write_text(str(subprocess.Popen([PROGRAM, *words]).pid))

    def local(self, *words: object) -> None:
        rightlink("local", *words, "--dir", self.dir)

    def client(self) -> Client:
        return Client(self.addresses, timeout=PATIENCE_S, tls=self.tls, cluster_id=self.id)

    def serving(self, client: Client | AsyncClient) -> int:
        """The machine that the client is keeping to."""
        machines = client._machines
        return self.addresses.index(machines._all[machines._current].address)

    def run(self, *words: object) -> str:
        tls = ["--tls", self.tls] if self.tls else []
        return rightlink(*words, "--cluster", ",".join(self.addresses), "--timeout", "60s", "--cluster-id", self.id or "", *tls)

    def json(self, *words: object) -> Any:
        return json.loads(self.run(*words, "--json"))

    def signal(self, node: int, signal: signal.Signals) -> None:
        os.kill(int((self.dir / f"node-{node}.pid").read_text()), signal)

    def kill(self, node: int) -> None:
        self.signal(node, signal.SIGKILL)
        until("its port is closed", lambda: not self._listens(node))
        (self.dir / f"node-{node}.pid").unlink()

    def _listens(self, node: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.base_port + node)) == 0

    def heal(self) -> None:
        """Starts the nodes that are down, and waits until any one of them could be spared."""
        self.local("up")
        until("every group is whole", lambda: self.json("status")["groups_under_replicated"] == 0)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        for node in range(len(self.addresses)):
            with suppress(OSError):
                self.signal(node, signal.SIGKILL)
        logs = "".join(log.read_text() for log in self.dir.glob("*.log"))
        shutil.rmtree(self.dir, ignore_errors=True)
        self._lease.close()
        assert "panicked" not in logs, logs

"""A local cluster of real processes."""

import json
import random
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from rig import LocalCluster, output_of, pinned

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
    return output_of(pinned(None, PROGRAM, *words))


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


class Cluster(LocalCluster):
    def __init__(self, nodes: int = 3) -> None:
        self._lease = lease_ports(nodes)
        super().__init__(PROGRAM, nodes, self._lease.getsockname()[1] + 1)

    def secure(self) -> None:
        self.tls = self.dir / "certs/admin"
        self.up()
        self.tls = self.issue("operator", "admin")

    @property
    def needed_id(self) -> str | None:
        """The id that a client must be given. Without TLS, the tests leave it to find that out."""
        return self.id if self.tls else None

    def start_waiting(self, node: int) -> None:
        """A machine on which nobody has founded a cluster."""
        words = ["node", "--trial", "--dir", str(self.dir / f"node-{node}"), "--listen", self.addresses[node]]
        words += ["--watermark-dir", str(self.dir / "watermarks" / f"node-{node}")]
        (self.dir / f"node-{node}.pid").write_text(str(subprocess.Popen([PROGRAM, *words]).pid))

    def client(self) -> Client:
        return Client(self.addresses, timeout=PATIENCE_S, tls=self.tls, cluster_id=self.needed_id)

    def serving(self, client: Client | AsyncClient) -> int:
        """The machine that the client is keeping to."""
        machines = client._machines
        return self.addresses.index(machines._all[machines._current].address)

    def reach(self, nodes: Iterable[int] | None = None) -> list[str]:
        return [*super().reach(nodes), "--timeout", "60s"]

    def json(self, *words: object) -> Any:
        return json.loads(self.run(*words, "--json"))

    def kill_one(self, node: int) -> None:
        super().kill_one(node)
        until("its port is closed", lambda: not self._listens(node))
        (self.dir / f"node-{node}.pid").unlink()

    def _listens(self, node: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.base_port + node)) == 0

    def heal(self) -> None:
        """Starts the nodes that are down, and waits until any one of them could be spared."""
        self.local("up")
        until("every group is whole", lambda: self.json("status")["groups_under_replicated"] == 0)

    def remove(self) -> None:
        self.kill(range(len(self.addresses)))
        logs = "".join(log.read_text() for log in self.dir.glob("*.log"))
        super().remove()
        self._lease.close()
        assert "panicked" not in logs, logs

"""A local cluster of real processes."""

import json
import random
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cached_property
from pathlib import Path
from typing import Any

from rig import LocalCluster, forget_marks, output_of, pinned

from rightlink import Client, Incomplete, Key, Refused

PROGRAM = Path(__file__).parents[3] / "target/debug/rightlink"
# Long enough for a busy machine with two cores. Only a hang can miss it.
PATIENCE_S = 120
MOST_PROXIES = 16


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
        self._lease = lease_ports(nodes + MOST_PROXIES)
        self.proxies: dict[str, subprocess.Popen[bytes]] = {}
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

    def start_proxy(self, tls: Path | None = None) -> str:
        """Returns the address of a new proxy, once it serves. It teaches no routes, so a relay in front of it sees every call."""
        assert len(self.proxies) < MOST_PROXIES
        address = f"127.0.0.1:{self.base_port + len(self.addresses) + len(self.proxies)}"
        words = ["proxy", "--listen", address, "--cluster", f"{self.id}@{','.join(self.addresses)}"]
        if self.tls:
            words += ["--tls", str(tls or self.issue(f"proxy-{len(self.proxies)}", "proxy", "--host", "127.0.0.1"))]
        self.proxies[address] = subprocess.Popen([PROGRAM, *words, *([] if self.tls else ["--trial"])], stderr=subprocess.DEVNULL)
        with Client(address, timeout=PATIENCE_S, tls=self.tls, cluster_id=self.id) as client:
            client.get(Key(17))
        return address

    @cached_property
    def proxy(self) -> str:
        return self.start_proxy()

    @property
    def address(self) -> str:
        return f"{self.id}@{','.join(self.addresses)}"

    def leader_of(self, key: bytes) -> int:
        return self.addresses.index(self.json("locate", "--hex", key.hex())["leader"])

    def move_leaf(self, key: Key, group: int) -> None:
        def has_moved() -> bool:
            with suppress(RuntimeError):
                self.run("move", key, "--to", group)
            return bool(self.json("locate", key)["group"] == group)

        until("a leaf has moved", has_moved)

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

    def lose_two_disks_and_recover(self) -> None:
        # Group 0 is the roster's, which `status` does not count.
        every_group = ",".join(map(str, range(self.json("status")["groups"] + 1)))
        for node in (0, 1):
            self.kill_one(node)
        for node in (0, 1):
            shutil.rmtree(self.dir / f"node-{node}")
            self.local("start", "--node", node)

        def advice() -> list[str]:
            return re.findall(rf"`rightlink (vouch --accept-loss {every_group} [^`]*)`", self.run("status"))

        until("status gives the command", lambda: self.json("status")["nodes_up"] == 3 and advice())
        rightlink(*advice()[0].split(), "--timeout", "60s")

    @contextmanager
    def rolled_back_afterwards(self) -> Iterator[None]:
        """Takes an image of every machine, and restores them all from those when the block ends."""
        nodes = range(len(self.addresses))
        with tempfile.TemporaryDirectory() as image:
            for node in nodes:
                self.kill_one(node)
            shutil.copytree(self.dir, image, dirs_exist_ok=True)
            self.heal()
            yield
            for node in nodes:
                self.kill_one(node)
                shutil.rmtree(self.dir / f"node-{node}")
            shutil.copytree(image, self.dir, dirs_exist_ok=True)
        forget_marks(self.id)
        self.heal()

    def remove(self) -> None:
        for proxy in self.proxies.values():
            proxy.kill()
            proxy.wait()
        self.kill(range(len(self.addresses)))
        logs = "".join(log.read_text() for log in self.dir.glob("*.log"))
        super().remove()
        self._lease.close()
        assert "panicked" not in logs, logs

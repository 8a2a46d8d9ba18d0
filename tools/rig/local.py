"""A cluster on this computer's loopback interface, which `rightlink local` runs in a temporary directory."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Container, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from .usage import name_and_seconds

RELEASE_PROGRAM = Path(__file__).resolve().parents[2] / "target/release/rightlink"
# A command is given at most so many addresses, and finds the other machines by itself.
SEEDS = 5

Cluster = TypeVar("Cluster", bound="LocalCluster")


def pinned(cores: str | None, *words: object) -> list[str]:
    """Returns a command that runs on these cores, which are written as `taskset` takes them, or on any."""
    return [*(["taskset", "-c", cores] if cores else []), *map(str, words)]


def numbers_of(cores: str) -> set[int]:
    """Reads a list of cores as `taskset` takes it."""
    spans = [[int(end) for end in span.split("-")] for span in cores.split(",")]
    return {core for span in spans for core in range(span[0], span[-1] + 1)}


def output_of(command: list[str], allowed: Container[int] = (0,), **how: Any) -> str:
    """Runs a command and returns its output. An exit code that is not allowed raises an error with its message."""
    done = subprocess.run(command, capture_output=True, text=True, **how)
    if done.returncode not in allowed:
        raise RuntimeError(f"`{' '.join(command)[:300]}` exited with {done.returncode}: {done.stderr[-2000:]}")
    return str(done.stdout)


def forget_marks(cluster_id: str | None) -> None:
    """Deletes the marks that a cluster's nodes keep in this computer's memory, as a reboot would."""
    for mark in Path("/dev/shm").glob(f"rightlink-*/{cluster_id}-*.mark"):
        mark.unlink(missing_ok=True)


class LocalCluster:
    """`up` starts the nodes, and `remove`, or the end of a `with` block, kills them and deletes their data."""

    def __init__(
        self,
        program: Path | str,
        nodes: int,
        base_port: int,
        *,
        cores: str | None = None,
        secure: bool = False,
        parent: Path | str | None = None,
    ) -> None:
        self.program, self.base_port, self.cores = program, base_port, cores
        self.dir = Path(tempfile.mkdtemp(prefix="rightlink-", dir=parent))
        self.addresses = [f"127.0.0.1:{base_port + node}" for node in range(nodes)]
        self.tls = self.dir / "certs/admin" if secure else None
        self.id: str | None = None

    def __enter__(self: Cluster) -> Cluster:
        return self

    def __exit__(self, *_: object) -> None:
        self.remove()

    def up(self, *flags: object) -> None:
        """Founds the cluster, with any further flags of `local up`, and returns when it serves."""
        shape = ["--nodes", len(self.addresses), "--base-port", self.base_port, *(["--secure"] if self.tls else [])]
        self.local("up", *shape, *flags)
        self.id = self.status()["cluster"]

    def remove(self) -> None:
        self.kill(range(len(self.addresses)))
        self.local("down", allowed=range(5))
        shutil.rmtree(self.dir, ignore_errors=True)
        forget_marks(self.id)

    def local(self, *words: object, **how: Any) -> None:
        """Runs a subcommand of `rightlink local` on the nodes' cores."""
        output_of(pinned(self.cores, self.program, "local", *words, "--dir", self.dir), **how)

    def reach(self, nodes: Iterable[int] | None = None) -> list[str]:
        """Returns the flags by which a command reaches the cluster, through these nodes or the first few."""
        addresses = self.addresses[:SEEDS] if nodes is None else [self.addresses[node] for node in nodes]
        flags = ["--cluster", ",".join(addresses)]
        # Without TLS a cluster on loopback needs no id, and the oldest programs that we compare with take none.
        if self.tls:
            flags += ["--tls", str(self.tls), *(["--cluster-id", self.id] if self.id else [])]
        return flags

    def command(self, *words: object, nodes: Iterable[int] | None = None) -> list[str]:
        """Returns a command of `rightlink` that talks to the cluster."""
        return pinned(None, self.program, *words, *self.reach(nodes))

    def run(self, *words: object, nodes: Iterable[int] | None = None, allowed: Container[int] = (0,)) -> str:
        return output_of(self.command(*words, nodes=nodes), allowed)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json", allowed=range(5)))

    def pid(self, node: int) -> int:
        return int((self.dir / f"node-{node}.pid").read_text())

    def cpu_seconds(self) -> float:
        """Returns the processor time that the nodes have used between them."""
        return sum(name_and_seconds(Path(f"/proc/{self.pid(node)}"))[1] for node in range(len(self.addresses)))

    def issue(self, name: str, role: str, *flags: object) -> Path:
        """Returns the directory of a new certificate of the cluster's authority."""
        words = ["cert", "issue", name, "--role", role, "--dir", self.dir / "certs", *flags]
        return Path(output_of(pinned(None, self.program, *words)).strip())

    def send_signal(self, node: int, how: signal.Signals) -> None:
        os.kill(self.pid(node), how)

    def kill_one(self, node: int) -> None:
        """Kills a node, which must be running."""
        self.send_signal(node, signal.SIGKILL)

    def kill(self, nodes: Iterable[int]) -> None:
        """Kills those of the nodes that are running."""
        for node in nodes:
            with suppress(OSError):
                self.send_signal(node, signal.SIGKILL)

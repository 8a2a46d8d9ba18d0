"""What `tools/measure --fail` can do to a node, and what that cost its clients.

`cut`, `split` and `hang` need root. They work in namespaces of their own, and leave the machine's network and
mounts alone.
"""

import os
import signal
import subprocess
import sys

ISOLATED = "RIGHTLINK_MEASURE_ISOLATED"
TICK_MS = 100


def run(*command, **how):
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL, text=True, **how)


def isolate(namespaces):
    """Starts the program again in new namespaces, which are named by their options for `unshare`."""
    if namespaces and os.environ.get(ISOLATED) != str(os.getpid()):
        os.environ[ISOLATED] = str(os.getpid())
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    if "--net" in namespaces:
        run("ip", "link", "set", "lo", "up")


class Failure:
    namespace = None

    def __init__(self, cluster):
        self.cluster = cluster

    def found(self, start_cluster):
        start_cluster()

    def strike(self, node):
        os.kill(self.cluster.pids[node], self.signal)

    def end(self):
        pass


class Kill(Failure):
    signal = signal.SIGKILL


class Freeze(Failure):
    signal = signal.SIGSTOP


class Stop(Failure):
    signal = signal.SIGTERM


class Cut(Failure):
    """Every packet to or from the node vanishes, and nobody is told.

    All nodes share one address, so each runs under a group id of its own, by which its packets are known.
    """

    namespace = "--net"
    FIRST_GID = 60_000

    def found(self, start_cluster):
        start_cluster()
        self.cluster.local("down")
        for node in range(len(self.cluster.addresses)):
            self.cluster.local("start", "--node", node, group=self.FIRST_GID + node)
        self.cluster.local("up")

    def doomed(self, gid, port):
        return [f"meta skgid {gid}", f"tcp dport {port}", f"tcp sport {port}"]

    def strike(self, node):
        rules = self.doomed(self.FIRST_GID + node, self.cluster.args.base_port + node)
        marks = "".join(f"{rule} meta mark set 1;" for rule in rules)
        # A packet that is dropped on its way out is reported to its sender.
        leaving = f"chain leaving {{ type filter hook output priority 0; {marks} }}"
        arriving = "chain arriving { type filter hook input priority 0; meta mark 1 drop; }"
        run("nft", "-f", "-", input=f"table inet cut {{\n{leaving}\n{arriving}\n}}\n")


class Split(Cut):
    """The node is cut off from the other nodes alone. Clients still reach it, and it still answers."""

    def doomed(self, gid, port):
        first, count = self.cluster.args.base_port, len(self.cluster.addresses)
        others = ",".join(str(other) for other in range(first, first + count) if other != port)
        nodes = f"{self.FIRST_GID}-{self.FIRST_GID + count}"
        return [f"meta skgid {gid} tcp dport {{ {others} }}", f"meta skgid {nodes} tcp dport {port}"]


class Hang(Failure):
    """The node's file system is frozen, so that every write to it blocks. Each node has one of its own, in a file."""

    namespace = "--mount"

    def found(self, start_cluster):
        self.mounts, self.frozen = [], None
        for node in range(len(self.cluster.addresses)):
            image, mount = self.cluster.dir / f"disk-{node}", self.cluster.dir / f"node-{node}"
            mount.mkdir()
            run("truncate", "--size", "8G", image)
            run("mkfs.ext4", "-q", image)
            run("mount", "-o", "loop,noinit_itable", image, mount)
            self.mounts.append(mount)
            (mount / "lost+found").rmdir()
        start_cluster()

    def strike(self, node):
        self.frozen = self.mounts[node]
        run("fsfreeze", "--freeze", self.frozen)

    def end(self):
        if self.frozen:
            run("fsfreeze", "--unfreeze", self.frozen)
        run("umount", "--lazy", *self.mounts)


KINDS = {kind.__name__.lower(): kind for kind in [Kill, Freeze, Stop, Cut, Split, Hang]}


def harm(report, failure):
    """The slowest wait since the failure, and the worst p99 of any group that the node did not lead, in the second
    of the failure and in those on either side."""
    since = [tick for tick in report["timeline"] if tick["start_ms"] + TICK_MS > failure["at_s"] * 1000]
    spared = [seconds for group, seconds in report["groups"].items() if int(group) not in failure["led"]]
    figures = {"stall_ms": max(tick["slowest_ms"] for tick in since)}
    for second, name in enumerate(["before", "during", "after"], int(failure["at_s"]) - 1):
        p99s = [seconds[second]["p99_ms"] for seconds in spared if second < len(seconds)]
        figures[f"spared_p99_{name}_ms"] = max(p99s, default=0)
    return figures

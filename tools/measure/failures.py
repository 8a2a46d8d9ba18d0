"""What `tools/measure/load --fail` can do to a node, and what that cost its clients.

`cut`, `split`, `delay` and `hang` need root. They work in namespaces of their own, and leave the machine's network and
mounts alone.
"""

import collections
import fcntl
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import sys
import time

ISOLATED = "RIGHTLINK_MEASURE_ISOLATED"
TICK_MS = 100
# Service is normal in a second in which no busy group, one with this share of the requests, has a p99 above this.
BUSY_SHARE, NORMAL_P99_MS = 0.02, 10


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

    def heal(self, node: int) -> None:
        sys.exit("--fail-for goes only with kill, stop, freeze, cut and split")

    def end(self):
        pass


class Kill(Failure):
    signal = signal.SIGKILL

    def heal(self, node: int) -> None:
        self.cluster.local("start", "--node", node)


class Freeze(Failure):
    signal = signal.SIGSTOP

    def heal(self, node: int) -> None:
        os.kill(self.cluster.pids[node], signal.SIGCONT)


class Stop(Kill):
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

    def heal(self, node: int) -> None:
        run("nft", "flush", "table", "inet", "cut")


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


class Lasting(Failure):
    """A failure that other processes keep up until the end of the run."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self.workers = []

    def keep_up(self, work, *arguments):
        self.workers.append(multiprocessing.get_context("fork").Process(target=work, args=arguments, daemon=True))
        self.workers[-1].start()

    def end(self):
        for worker in self.workers:
            worker.kill()


class Flap(Lasting):
    """The node is frozen for one second in every five."""

    frozen_s, running_s = 1, 4

    def strike(self, node):
        self.keep_up(self.alternate, self.cluster.pids[node])

    def alternate(self, pid):
        try:
            while True:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(self.frozen_s)
                os.kill(pid, signal.SIGCONT)
                time.sleep(self.running_s)
        except ProcessLookupError:
            pass


class Throttle(Flap):
    """The node runs for only 20 ms in every 100, as a virtual machine does whose host withholds its time."""

    frozen_s, running_s = 0.08, 0.02


class Starve(Lasting):
    """The node is confined to one core, which it shares with four programs that never rest."""

    def strike(self, node):
        pid = self.cluster.pids[node]
        core = max(os.sched_getaffinity(pid))
        for other in self.cluster.pids:
            cores = {core} if other == pid else os.sched_getaffinity(other) - {core}
            for thread in os.listdir(f"/proc/{other}/task"):
                os.sched_setaffinity(int(thread), cores)
        for _ in range(4):
            self.keep_up(self.spin, core)

    @staticmethod
    def spin(core):
        # The kernel may share a core between sessions first, and only then between their processes.
        os.setsid()
        os.sched_setaffinity(0, {core})
        while True:
            pass


class Delay(Lasting):
    """Every packet that the node sends is 100 ms late, on its own port and on the connections that it has opened so far.

    Not every kernel has `netem`, so the packets are routed through a tunnel device and held there.
    """

    namespace = "--net"
    DELAY_S = 0.1
    TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001

    def found(self, start_cluster):
        self.tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.tunnel, self.TUNSETIFF, struct.pack("16sH", b"late", self.TUN_WITHOUT_HEADER))
        for setting, value in [("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)]:
            for device in ["all", "late"]:
                with open(f"/proc/sys/net/ipv4/conf/{device}/{setting}", "w") as file:
                    file.write(str(value))
        self.ip(
            "link set lo up",
            "link set late up mtu 65535 txqueuelen 30000",
            "route add default dev late table 100",
            "rule add preference 200 table local",
            "rule delete preference 0",
        )
        start_cluster()

    def strike(self, node):
        self.keep_up(self.hold_packets)
        sockets = subprocess.run(["ss", "-Htanp"], check=True, capture_output=True, text=True).stdout.splitlines()
        owned = (line.split()[3:5] for line in sockets if f"pid={self.cluster.pids[node]}," in line)
        ports = [[address.rsplit(":")[-1] for address in ends] for ends in owned]
        # The kernel gives one local port to several connections, so those that the node opened are known by both ends.
        own = str(self.cluster.args.base_port + node)
        flows = [f"sport {own}"] + [f"sport {local} dport {remote}" for local, remote in ports if local != own]
        self.ip(*(f"rule add preference 100 iif lo ipproto tcp {flow} table 100" for flow in flows))

    @staticmethod
    def ip(*commands):
        run("ip", "-batch", "-", input="\n".join(commands) + "\n")

    def hold_packets(self):
        held = collections.deque()
        while True:
            timeout = max(0, held[0][0] - time.monotonic()) if held else None
            if select.select([self.tunnel], [], [], timeout)[0]:
                held.append((time.monotonic() + self.DELAY_S, os.read(self.tunnel, 65535)))
            while held and held[0][0] <= time.monotonic():
                os.write(self.tunnel, held.popleft()[1])


KINDS = {kind.__name__.lower(): kind for kind in [Kill, Freeze, Stop, Cut, Split, Hang, Flap, Throttle, Starve, Delay]}


def harm(report, failure):
    """The slowest wait since the failure, and the worst p99 of any group that the node did not lead, in the second
    of the failure and in those on either side. Also how long it took until service was normal for good."""
    since = [tick for tick in report["timeline"] if tick["start_ms"] + TICK_MS > failure["at_s"] * 1000]
    spared = [seconds for group, seconds in report.get("groups", {}).items() if int(group) not in failure["led"]]
    figures = {"stall_ms": max(tick["slowest_ms"] for tick in since)}
    for second, name in enumerate(["before", "during", "after"], int(failure["at_s"]) - 1):
        p99s = [seconds[second]["p99_ms"] for seconds in spared if second < len(seconds)]
        figures[f"spared_p99_{name}_ms"] = max(p99s, default=0)
    figures["normal_after_ms"] = max(0, max(abnormal_seconds(report), default=-1) + 1 - failure["at_s"]) * 1000
    return figures


def abnormal_seconds(report):
    """The seconds of the run in which some busy group was slow or failed a request, each with its worst p99."""
    least = BUSY_SHARE * report["achieved_rate"]
    seconds = (entry for group in report.get("groups", {}).values() for entry in enumerate(group))
    busy = ((second, figures) for second, figures in seconds if figures["operations"] >= least)
    # Of several entries for one second, the dictionary keeps the last, which is the worst.
    return dict(sorted((second, figures["p99_ms"]) for second, figures in busy if figures["errors"] or figures["p99_ms"] > NORMAL_P99_MS))

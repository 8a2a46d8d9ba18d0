"""How each store is started with three durable replicas, and how the load reaches it."""

import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import install

REPLICAS = range(3)
START_SECONDS = 60


class Store:
    """`start` brings up a fresh cluster in an empty folder, and `generator` is the command that loads it.

    What suits a store best depends on the rate, so the shape of its clients does too."""

    def __init__(self, options):
        self.pin = ["taskset", "-c", options.server_cores]
        self.base_port = options.base_port
        self.processes = []

    def spawn(self, log, *command, **how):
        with open(log, "w") as output:
            words = [*self.pin, *map(str, command)]
            self.processes.append(subprocess.Popen(words, stdout=output, stderr=output, **how))

    def pids(self):
        return [process.pid for process in self.processes]

    def stop(self, how=signal.SIGKILL):
        for process in self.processes:
            process.send_signal(how)
        while self.processes:
            self.processes.pop().wait()

    def wait_for(self, what, probe):
        deadline = time.monotonic() + START_SECONDS
        while not (found := probe()):
            if time.monotonic() > deadline or any(process.poll() is not None for process in self.processes):
                raise RuntimeError(f"gave up waiting for {what}. Are the ports from {self.base_port} on free?")
            time.sleep(0.05)
        return found


class Rightlink(Store):
    """Default settings. Whichever version serves, the current one sends the load."""

    # Fewer pipelined clients make larger batches, but each is driven by one thread of the generator.
    FEWEST_CLIENTS = 12
    RATE_PER_CLIENT = 125_000

    def __init__(self, options, program, pipelined):
        super().__init__(options)
        self.program, self.sender = program, install.rightlink()
        self.pipelined = pipelined

    def start(self, folder):
        self.folder = folder
        up = ["local", "up", "--dir", folder, "--nodes", str(len(REPLICAS)), "--base-port", str(self.base_port)]
        started = subprocess.run([*self.pin, self.program, *up], capture_output=True, text=True)
        if started.returncode:
            raise RuntimeError(started.stderr)

    def pids(self):
        return [int(file.read_text()) for file in self.folder.glob("node-*.pid")]

    def stop(self):
        subprocess.run([self.program, "local", "down", "--dir", self.folder], capture_output=True)

    def generator(self, rate, load):
        cluster = ",".join(f"127.0.0.1:{self.base_port + node}" for node in REPLICAS)
        shape = ["--connections", max(self.FEWEST_CLIENTS, rate // self.RATE_PER_CLIENT)] if self.pipelined else []
        return [self.sender, "bench", "--json", "--cluster", cluster, "--timeout", "5s", *shape, *load]


class RightlinkGrpc(Rightlink):
    """Each call goes to any machine, which passes it on to the key's leader."""

    # A connection carries at most 200 calls at once.
    CHANNELS = 4

    def __init__(self, options, program):
        super().__init__(options, program, pipelined=True)
        self.sender = install.generator()

    def generator(self, rate, load):
        machines = [f"127.0.0.1:{self.base_port + node}" for node in REPLICAS]
        return [self.sender, *load, "--connections", 1, "rightlink-grpc", "--channels", self.CHANNELS, *machines]


class Etcd(Store):
    CHANNELS = 2
    # The leader answers sooner, but the three members together answer more.
    LEADER_ALONE_UP_TO = 30_000
    TUNING = ["--quota-backend-bytes=8589934592", "--snapshot-count=1000000", "--log-level=error"]
    # Memory is plentiful, so Go's collector may run less often.
    ENVIRONMENT = {"GOGC": "800"}

    def __init__(self, options):
        super().__init__(options)
        self.program, self.sender = install.etcd(), install.generator()
        self.members = [f"127.0.0.1:{self.base_port + member}" for member in REPLICAS]

    def start(self, folder):
        peers = [f"http://127.0.0.1:{self.base_port + len(REPLICAS) + member}" for member in REPLICAS]
        cluster = ",".join(f"m{member}={peers[member]}" for member in REPLICAS)
        for member, address, peer in zip(REPLICAS, self.members, peers):
            flags = [f"--name=m{member}", f"--data-dir={folder}/{member}", f"--initial-cluster={cluster}"]
            flags += [f"--listen-client-urls=http://{address}", f"--advertise-client-urls=http://{address}"]
            flags += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
            # With HTTP on a port of its own, gRPC is served without a multiplexer in front.
            flags += [f"--listen-client-http-urls={self.http(member)}"]
            environment = os.environ | self.ENVIRONMENT
            self.spawn(folder / f"{member}.log", self.program, *flags, *self.TUNING, env=environment)
        self.wait_for("etcd's members", lambda: all('"true"' in self.page(m, "health") for m in REPLICAS))

    def http(self, member):
        return f"http://127.0.0.1:{self.base_port + 2 * len(REPLICAS) + member}"

    def page(self, member, name):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return direct.open(f"{self.http(member)}/{name}", timeout=5).read().decode()
        except OSError:
            return ""

    def leaders(self):
        return [self.members[m] for m in REPLICAS if "\netcd_server_is_leader 1" in self.page(m, "metrics")]

    def generator(self, rate, load):
        members = self.wait_for("etcd's leader", self.leaders) if rate <= self.LEADER_ALONE_UP_TO else self.members
        return [self.sender, *load, "--connections", 1, "etcd", *members, "--channels", self.CHANNELS]


class Postgres(Store):
    READERS = 16
    # More writers share more of each sync, which raises the peak, but below it they lengthen the tail.
    FEW_WRITERS, MANY_WRITERS = 64, 128
    FEW_WRITERS_UP_TO = 60_000
    SPARE_LOG_FILES = 16

    def __init__(self, options):
        super().__init__(options)
        self.programs, self.sender = install.postgres(), install.generator()
        self.primary = f"host=127.0.0.1 port={self.base_port} user=postgres dbname=postgres"
        # PostgreSQL will not run as root.
        self.user = "postgres" if os.geteuid() == 0 else None

    def start(self, folder):
        if self.user:
            shutil.chown(folder, self.user)
        self.create(folder)
        for standby in REPLICAS[1:]:
            subprocess.run(["cp", "-a", folder / "0", folder / str(standby)], check=True)
            (folder / f"{standby}/standby.signal").touch()
        subprocess.run(["sync", "--file-system", folder], check=True)
        for replica in REPLICAS:
            self.serve(folder, replica, f"--primary_conninfo={self.primary}")
        quorum = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'"
        self.wait_for("both standbys", lambda: self.sql(quorum) == "2")

    def create(self, folder):
        """Makes the primary's files, with an empty table and a stock of log files to reuse.

        A server that has run for a while has such a stock. A new one stops to fill each file with zeros."""
        initdb = [self.programs / "initdb", "--auth=trust", "--username=postgres", "--no-locale", "--no-sync", "0"]
        subprocess.run(initdb, cwd=folder, user=self.user, check=True, stdout=subprocess.DEVNULL)
        with open(folder / "0/postgresql.conf", "a") as settings:
            settings.write((install.HERE / "postgresql.conf").read_text())
        self.serve(folder, 0, "--synchronous_standby_names=")
        self.wait_for("PostgreSQL", lambda: self.sql("SELECT 1"))
        table = "CREATE TABLE records (key bytea PRIMARY KEY, value bytea NOT NULL)"
        next_file = "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()"
        if self.sql(table, *[next_file] * self.SPARE_LOG_FILES, "CHECKPOINT") is None:
            raise RuntimeError("PostgreSQL started, but the table could not be made")
        super().stop(signal.SIGINT)

    def serve(self, folder, replica, setting):
        command = [self.programs / "postgres", "-D", replica, "-p", self.base_port + replica, setting]
        self.spawn(folder / f"{replica}.log", *command, cwd=folder, user=self.user)

    def sql(self, *statements):
        """What the statements print, or None if one fails."""
        command = [self.programs / "psql", "-XAt", "--set=ON_ERROR_STOP=1", self.primary]
        done = subprocess.run(command, input=";".join(statements), capture_output=True, text=True)
        return None if done.returncode else done.stdout.strip()

    def stop(self):
        # Unlike SIGKILL, this also ends the server's children and frees its shared memory.
        super().stop(signal.SIGQUIT)

    def generator(self, rate, load):
        writers = self.FEW_WRITERS if rate <= self.FEW_WRITERS_UP_TO else self.MANY_WRITERS
        pools = ["--readers", self.READERS, "--writers", writers]
        return [self.sender, *load, "--connections", 1, "postgres", self.primary, *pools]


def cpu_seconds(pids):
    """The CPU time of these processes and of their children, whether those still run or not."""

    def stat(pid):
        try:
            return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        except OSError:
            return None

    def ticks_of_ended_children():
        return [stat(pid)[13:15] for pid in pids]

    while True:
        before = ticks_of_ended_children()
        everyone = {int(name): stat(name) for name in os.listdir("/proc") if name.isdigit()}
        family = [fields for pid, fields in everyone.items() if fields and (pid in pids or int(fields[1]) in pids)]
        # A child that ended while we were looking may have been counted twice, or not at all.
        if ticks_of_ended_children() == before:
            return sum(int(ticks) for fields in family for ticks in fields[11:15]) / os.sysconf("SC_CLK_TCK")

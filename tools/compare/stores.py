"""How each store is started with three durable replicas, and how the load reaches it."""

import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import install
from rig import LocalCluster, pinned

REPLICAS = range(3)
START_SECONDS = 60
# Fewer pipelined clients make larger batches, but each is driven by one thread of the generator.
FEWEST_CLIENTS = 12
RATE_PER_CLIENT = 125_000


def pipelined_clients(rate):
    return ["--connections", max(FEWEST_CLIENTS, rate // RATE_PER_CLIENT)]


def pools(inserts, lookups, scans):
    """The generator's flags for how many connections carry batches of each kind."""
    return ["--for-inserts", inserts, "--for-lookups", lookups, "--for-scans", scans]


class Store:
    """`start` brings up a fresh cluster in an empty folder, and `generator` is the command that loads it.

    What suits a store best depends on the rate, so the shape of its clients does too."""

    def __init__(self, options):
        self.cores = options.server_cores
        self.base_port = options.base_port
        self.processes = []

    def spawn(self, log, *command, **how):
        with open(log, "w") as output:
            self.processes.append(subprocess.Popen(pinned(self.cores, *command), stdout=output, stderr=output, **how))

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
    """Default settings, apart from `flags`. Whichever version serves, the current one sends the load."""

    def __init__(self, options, program, pipelined, flags=()):
        super().__init__(options)
        self.program, self.sender = program, install.rightlink(options.program)
        self.pipelined, self.flags = pipelined, flags

    def start(self, folder):
        self.cluster = LocalCluster(self.program, len(REPLICAS), self.base_port, cores=self.cores, parent=folder)
        self.cluster.up(*self.flags)

    def pids(self):
        return [self.cluster.pid(node) for node in REPLICAS]

    def stop(self):
        self.cluster.remove()

    def generator(self, rate, load):
        shape = pipelined_clients(rate) if self.pipelined else []
        return [self.sender, "bench", "--json", *self.cluster.reach(), "--timeout", "5s", *shape, *load]


class RightlinkGrpc(Rightlink):
    """Each call goes to any machine, which passes it on to the key's leader."""

    # A connection carries at most 200 calls at once.
    CHANNELS = 4

    def __init__(self, options, program):
        super().__init__(options, program, pipelined=True)
        self.sender = install.generator(options.generator)

    def generator(self, rate, load):
        machines = self.cluster.addresses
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
        self.program, self.sender = install.etcd(), install.generator(options.generator)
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
    def __init__(self, options):
        super().__init__(options)
        self.programs, self.sender = install.postgres(), install.generator(options.generator)
        self.pools, self.spare_log_files = pools(*options.postgres_pools), options.postgres_log_files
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
        if self.sql(table, *[next_file] * self.spare_log_files, "CHECKPOINT") is None:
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
        return [self.sender, *load, *pipelined_clients(rate), "postgres", self.primary, *self.pools]


class Valkey(Store):
    """A server has one thread for commands, so the depots are dealt to several primaries, each with two replicas."""

    SETTINGS = ["--bind", "127.0.0.1", "--appendonly", "yes", "--appendfsync", "always", "--save", ""]
    # The log is not rewritten within a run, and a replica is copied to as soon as it calls.
    SETTINGS += ["--auto-aof-rewrite-percentage", "0", "--repl-diskless-sync-delay", "0"]

    def __init__(self, options):
        super().__init__(options)
        self.programs, self.sender = install.valkey(), install.generator(options.generator)
        self.environment = os.environ | {"LD_PRELOAD": str(install.nodelay())}
        self.pools = pools(*options.valkey_pools)
        self.primaries = [self.base_port + shard * len(REPLICAS) for shard in range(options.valkey_shards)]

    def start(self, folder):
        for primary in self.primaries:
            for port in (primary + replica for replica in REPLICAS):
                (folder / str(port)).mkdir()
                role = [] if port == primary else ["--replicaof", "127.0.0.1", primary]
                command = [self.programs / "valkey-server", "--port", port, *self.SETTINGS, *role]
                self.spawn(folder / f"{port}.log", *command, cwd=folder / str(port), env=self.environment)
        self.wait_for("Valkey's replicas", lambda: all(map(self.has_three_copies, self.primaries)))

    def has_three_copies(self, primary):
        command = [self.programs / "valkey-cli", "-p", str(primary)]
        said = subprocess.run(command, input="SET probe 1\nWAITAOF 1 2 100\n", capture_output=True, text=True)
        return said.stdout.split() == ["OK", "1", "2"]

    def generator(self, rate, load):
        primaries = [f"127.0.0.1:{port}" for port in self.primaries]
        return [self.sender, *load, *pipelined_clients(rate), "valkey", *primaries, *self.pools]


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

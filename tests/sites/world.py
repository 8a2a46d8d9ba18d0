"""Two sites of real nodes on loopback, the store between them, and the commands and clients that use them."""

import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

IDENTITIES = {"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "test"}], "actions": ["Admin"]}]}


class Trouble(Exception):
    """The case could not be set up."""


def wait(holds, seconds):
    deadline = time.time() + seconds
    while not (result := holds()) and time.time() < deadline:
        time.sleep(0.1)
    return result


def need(holds, what, seconds=60):
    if not (result := wait(holds, seconds)):
        raise Trouble(what)
    return result


class Relay:
    """One site's way to the bucket, which can be cut."""

    def __init__(self, port, to):
        self.port, self.to, self.is_cut, self.open = port, to, False, set()
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                near = self.listener.accept()[0]
                try:
                    far = socket.create_connection(("127.0.0.1", self.to))
                except OSError:
                    near.close()
                    continue
                for pair in ((near, far), (far, near)):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.pass_on, args=pair, daemon=True).start()

    def pass_on(self, source, sink):
        with suppress(OSError), source:
            while (chunk := source.recv(1 << 20)) and not self.is_cut:
                sink.sendall(chunk)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Site:
    def __init__(self, world, name, port, size):
        self.world, self.name, self.nodes, self.env = world, name, {}, {}
        self.hosts = [f"127.0.0.1:{port + node}" for node in range(size)]
        self.start(*range(size))
        self.address = ",".join(self.hosts)
        need(lambda: self.run("init", "--leaf-records=16", "--fanout=16", "--timeout=60s", quiet=True).returncode == 0, "no cluster")
        self.id = need(lambda: self.status().get("cluster"), "no status")
        self.address = f"{self.id}@{self.address}"

    def start(self, *nodes, flags=()):
        for node in nodes or [node for node, process in self.nodes.items() if process.poll() is not None]:
            name = f"{self.name}-{node}"
            identity = ["--tls", self.world.issue(name, "machine", "--host=127.0.0.1")] if self.world.tls else []
            words = ["node", "--dir", name, "--listen", self.hosts[node], "--cache-mb=32", "--shards=1", *identity, *flags]
            self.nodes[node] = self.world.spawn(name, [self.world.program, *words])

    def signal(self, how, *nodes):
        for node in nodes or self.nodes:
            self.nodes[node].send_signal(how)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes or self.nodes:
            self.nodes[node].wait()

    def run(self, *words, **how):
        return self.world.run(*words, "--cluster", self.address, env=self.env, **how)

    def do(self, *words, **how):
        done = self.run(*words, **how)
        if done.returncode:
            raise Trouble(f"{words} at {self.name}: {done.stderr}")
        return done.stdout

    def begin(self, *words):
        """Starts a command that goes on."""
        self.world.say("begins at", self.name, *words)
        command = [self.world.program, *map(str, words), "--cluster", self.address]
        return self.world.spawn(f"{self.name}-{'-'.join(words[: 1 + (words[0] == 'standby')])}", command, self.env)

    def status(self):
        return json.loads(self.run("status", "--json", "--timeout=2s", quiet=True).stdout or "{}")

    def role(self):
        status = self.status()
        return status and (status.get("site") or {}).get("role", "primary")

    def complete_to(self):
        return ((self.status().get("site") or {}).get("complete_to_micros") or 0) / 1e6

    def catch_up(self, seconds=90):
        now = time.time()
        need(lambda: self.complete_to() > now, f"{self.name} does not catch up", seconds)

    def records(self, *flags):
        """Returns the values by key, or None if the scan failed."""
        done = self.run("scan", *flags, quiet=True)
        return None if done.returncode else dict(line.split("\t") for line in done.stdout.splitlines())


class Driver:
    """A client of the Go library. Each call returns its ending, such as `done` or `unknown`, and what it found."""

    def __init__(self, world, address, timeout=10, table="", tls=None):
        env = world.env | {"RIGHTLINK_TABLE": table} | ({"RIGHTLINK_TLS": tls} if tls else {})
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        self.process = subprocess.Popen([world.driver, address, str(timeout)], text=True, env=env, **pipes)
        world.children.append(self.process)

    def __call__(self, name, key, value="-"):
        print(name, (key.encode() if isinstance(key, str) else key).hex(), value, file=self.process.stdin, flush=True)
        if not (line := self.process.stdout.readline()):
            raise Trouble("a client has ended")
        ending, _, found = line.strip().partition(" ")
        return ending, found.strip()


class World:
    def __init__(self, options, secure=False, sizes=(3, 3)):
        self.dir, self.began = Path(tempfile.mkdtemp(prefix="rightlink-sites-")), time.time()
        self.program, self.driver, self.options = options.program, options.driver, options
        self.children, self.broken, self.tls, self.relays, self.secure, self.sizes = [], [], None, {}, secure, sizes
        self.env = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "RIGHTLINK_"))}
        (self.dir / "bin").mkdir()
        (self.dir / "bin/rightlink").symlink_to(self.program)
        self.env |= {"RIGHTLINK_TRIAL": "true", "HOME": str(self.dir), "PATH": f"{self.dir}/bin:{os.environ['PATH']}"}
        self.env |= {"XDG_STATE_HOME": str(self.dir / "state")}

    def set_up(self):
        if self.secure:
            self.run("cert", "init")
            self.tls = self.env["RIGHTLINK_TLS"] = self.issue("admin", "admin")
        port = self.options.base_port
        self.north, self.south = Site(self, "north", port, self.sizes[0]), Site(self, "south", port + 20, self.sizes[1])
        self.both = f"{self.north.address}+{self.south.address}"
        self.store = self.start_bucket(port + 40) if self.options.weed else str(self.dir / "store")

    def start_bucket(self, port):
        def answers(path, method="GET"):
            request = urllib.request.Request(f"http://127.0.0.1:{path}", method=method)
            with suppress(OSError), urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=1):
                return True

        (self.dir / "weed").mkdir()
        (self.dir / "identities").write_text(json.dumps(IDENTITIES))
        flags = ["-ip=127.0.0.1", "-dir=weed", "-s3", "-s3.config=identities", "-s3.port.iceberg=0", "-master.telemetry=false", "-volume.max=100"]
        flags += [f"-filer.localSocket={self.dir}/filer", f"-s3.localSocket={self.dir}/s3", "-master.volumeSizeLimitMB=64"]
        for n, role in enumerate(["master", "volume", "filer", "s3"]):
            flags += [f"-{role}.port={port + 2 * n}", f"-{role}.port.grpc={port + 2 * n + 1}"]
        self.weed = self.spawn("weed", [self.options.weed, "server", *flags])
        need(lambda: answers(f"{port + 4}/buckets/scans/", "POST"), "no bucket", 120)
        need(lambda: answers(f"{port + 6}/status"), "no S3")
        self.env |= {"AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "NO_PROXY": "127.0.0.1"}
        self.env["AWS_ENDPOINT"] = f"http://127.0.0.1:{port + 6}"
        for n, site in enumerate((self.north, self.south)):
            self.relays[site] = Relay(port + 10 + n, port + 6)
            site.env["AWS_ENDPOINT"] = f"http://127.0.0.1:{port + 10 + n}"
        return "s3://scans"

    def say(self, *words):
        with open(self.dir / "story", "a") as story:
            for file in [story] + [None] * self.options.verbose:
                print(f"{time.time() - self.began:7.2f}", *words, file=file, flush=True)

    def expect(self, promise, holds, what, saw=""):
        self.say("held:" if holds else "BROKEN:", promise, what, str(saw)[:400])
        if not holds:
            self.broken.append(f"{promise}: {what}: {str(saw)[:400]}")
        return holds

    def spawn(self, name, command, env=None):
        with open(self.dir / f"{name}.log", "a") as log:
            how = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "cwd": self.dir, "env": self.env | (env or {})}
            self.children.append(process := subprocess.Popen(command, **how))
        return process

    def run(self, *words, input="", env=None, quiet=False):
        how = {"input": input, "capture_output": True, "text": True, "cwd": self.dir, "env": self.env | (env or {})}
        done = subprocess.run([self.program, *map(str, words)], timeout=300, **how)
        if not quiet:
            said = " ".join(map(str, words))
            for site in filter(None, (getattr(self, name, None) for name in ("north", "south"))):
                said = said.replace(site.address, site.name)
            self.say("$", said, "->", done.returncode, done.stdout.strip()[-500:], done.stderr.strip()[-900:])
        return done

    def issue(self, name, role, *flags):
        if not (path := self.dir / "rightlink-certs" / name).exists():
            self.run("cert", "issue", name, "--role", role, *flags, quiet=True)
        return str(path)

    def link(self, primary, standby, name):
        """Starts both followers, and returns the backup's place and their processes once the standby has a point."""
        place = f"{self.store}/{name}"
        followers = primary.begin("backup", place, "--follow"), standby.begin("standby", "follow", place)
        standby.catch_up()
        return place, *followers

    def tear_down(self):
        for child in self.children:
            child.kill()
            child.wait()
        for relay in self.relays.values():
            relay.listener.shutdown(socket.SHUT_RDWR)
            relay.listener.close()
        for log in self.dir.glob("*.log"):
            _, found, rest = log.read_text(errors="replace").partition("panicked at")
            if found:
                self.expect("D98", False, "no process panics", f"{log.name}: {rest[:300]}")
        for site in filter(None, (getattr(self, name, None) for name in ("north", "south"))):
            for mark in Path("/dev/shm").glob(f"rightlink-*/{site.id}-*.mark"):
                mark.unlink(missing_ok=True)
        if not self.broken:
            shutil.rmtree(self.dir, ignore_errors=True)

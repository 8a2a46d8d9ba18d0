"""Real nodes, each in a network namespace of its own, and the ways to break them. `faults` tells the stories."""

import glob, json, os, random, shutil, signal, struct, subprocess, threading, time

TWIN = 100  # Process i + TWIN has the address of machine i, and a host of its own.


def now():
    return time.time_ns() // 1000


def sh(script):
    subprocess.run(script, shell=True, check=True)


class Rig:
    def __init__(self, program, audit, secure, zones):
        self.program, self.audit, self.secure, self.zones = program, audit, secure, zones
        self.nodes, self.spaces, self.children, self.members = {}, {}, [], set()
        self.faults, self.surprises, self.extra, self.backups = {}, [], [], []
        self.began, self.wrapper = time.time(), []
        self.large, self.watermarks = False, False
        self.disturbances, self.statuses, self.watching = [], [], False
        self.outages = open("outages", "w", buffering=1)
        sh("ip link set lo up; ip link add hub type bridge; ip addr add 192.168.77.254/24 dev hub; ip link set hub up")
        if secure:
            self.run("cert", "init")
            os.environ["RIGHTLINK_TLS"] = self.issue("boss", "admin")

    def found(self, members):
        self.members = set(members)
        self.start(*members)
        time.sleep(1)
        self.expect(self.run("init", "--leaf-records=16", "--fanout=16", "--timeout=30s").returncode == 0, "init")

    def say(self, *words):
        print(f"{now()} {time.time() - self.began:6.1f}", *words, flush=True)

    def fault(self, name, *details):
        self.faults[name] = self.faults.get(name, 0) + 1
        self.disturbances.append(now())
        self.say("FAULT", name, *details)

    def expect(self, holds, what):
        self.say("held:" if holds else "SURPRISE:", what)
        if not holds:
            self.surprises.append(what)

    def host(self, i):
        return f"192.168.77.{i % TWIN + 1}"

    def addr(self, i):
        return f"{self.host(i)}:11300"

    def addrs(self, some):
        return ",".join(map(self.addr, sorted(some)))

    def index(self, addr):
        return int(addr.split(":")[0].split(".")[-1]) - 1

    def spawn(self, command, log):
        self.children.append(subprocess.Popen(command, stdout=open(log, "a"), stderr=subprocess.STDOUT))
        return self.children[-1]

    def command(self, *words):
        return [self.program, *words] + (["--cluster", self.addrs(self.members)] if self.members else [])

    def run(self, *words):
        done = subprocess.run(self.command(*words), capture_output=True, text=True)
        if "--json" not in words:
            self.say("$", *words, "->", done.returncode, (done.stdout + done.stderr).strip()[-2500:])
        return done

    def issue(self, name, role, *more):
        return os.path.abspath(self.run("cert", "issue", name, "--role", role, *more).stdout.strip())

    def status(self):
        return json.loads(self.run("status", "--json").stdout or "{}")

    def watch_status(self):
        """Keeps asking `status` whether all is well, so that the judge can compare its word with what clients got."""

        def watch():
            while self.watching:
                start, said = now(), subprocess.run(self.command("status"), capture_output=True, text=True).stdout
                self.statuses.append((start, now(), "well" if "All is well" in said else "unwell"))
                time.sleep(0.3)

        self.watching = True
        threading.Thread(target=watch, daemon=True).start()

    def stop_watching(self):
        """Passes on the answers that no new fault overtook."""
        self.watching = False
        for start, end, word in self.statuses:
            if not any(start <= at <= end + 2_500_000 for at in self.disturbances):
                self.extra.append(f"status {start} {end} {word} 0\n")

    def groups(self):
        return [[self.index(a) for a in g["replicas"]] for g in self.status()["group_details"] if g["records"]]

    def probe(self, i, path):
        """The HTTP status, or 0."""
        tls = os.environ.get("RIGHTLINK_TLS")
        how = ["--cacert", f"{tls}/ca.pem", "--cert", f"{tls}/cert.pem", "--key", f"{tls}/key.pem"] if tls else []
        url = f"http{'s' if tls else ''}://{self.addr(i)}{path}"
        curl = ["curl", "-s", "--noproxy", "*", "-m3", "-o/dev/null", "-w%{http_code}", *how, url]
        return int(subprocess.run(curl, capture_output=True).stdout)

    def until(self, what, test, seconds=60):
        began = time.time()
        while not (holds := test()) and time.time() < began + seconds:
            time.sleep(0.25)
        self.expect(holds, f"{what} ({time.time() - began:.1f} s)")
        if not holds:
            self.run("status")

    def whole(self):
        s = self.status()
        up = {self.index(n["address"]) for n in s.get("nodes", []) if n["up"]}
        sound = up == self.members and s["groups_unavailable"] + s["groups_under_replicated"] == 0
        return sound and all(self.probe(i, "/readyz") == 200 for i in up)

    def settle(self):
        self.until("every group is whole and every machine ready", self.whole)

    def inside(self, i):
        if i not in self.spaces:
            pid = self.spaces[i] = self.spawn(["unshare", "-n", "sleep", "3600"], "/dev/null").pid
            while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            sh(f"ip link add name v{i} type veth peer name eth0 netns {pid} && ip link set dev v{i} master hub up && nsenter -n -t {pid}"
               f" sh -c 'ip link set lo up; ip addr add {self.host(i)}/24 dev eth0; ip link set eth0 address {self.mac(i)} up'")
            sh(f"mkdir shm{i} && mount -t tmpfs memory shm{i}")
        return ["nsenter", "-n", "-t", str(self.spaces[i])]

    def mac(self, i):
        return f"02:00:00:00:00:{i:02x}"

    def point(self, some, at):
        """Makes an address that two hosts share lead to this one, for these machines. None stands for the clients."""
        self.disturbances.append(now())
        for i in some:
            where, device = ("", "hub") if i is None else (" ".join(self.inside(i)), "eth0")
            sh(f"{where} ip neigh replace {self.host(at)} lladdr {self.mac(at)} dev {device} nud permanent")

    def start(self, *some):
        for i in some:
            how = ["--insecure"]
            if self.secure:
                how = ["--tls", f"rightlink-certs/m{i}"]
                if not os.path.exists(how[1]):
                    self.issue(f"m{i}", "machine", "--host", self.host(i))
            node = [self.program, "node", "--dir", f"n{i}", "--listen", self.addr(i), "--cache-mb=4", *how]
            node += [f"--zone=z{i % 3}"] if self.zones else []
            node += [f"--watermark-dir=w{i}"] if self.watermarks else []
            node += ["--join", self.addrs(self.members - {i % TWIN})]
            own_memory = ["unshare", "-m", "sh", "-c", f'mount --bind shm{i} /dev/shm && exec "$@"', "-"]
            self.nodes[i] = self.spawn(self.inside(i) + own_memory + ["env", f"DISK_HANGS=hang{i}"] + self.wrapper + node, f"n{i}.log")

    def send(self, number, *some):
        self.disturbances.append(now())
        for i in some:
            self.nodes[i].send_signal(number)

    def kill(self, *some, how=signal.SIGKILL):
        self.send(how, *some)
        for i in some:
            self.nodes[i].wait()

    def deafen(self, some, to):
        """Drops what `some` are sent by `to`. Clients still reach everyone."""
        self.disturbances.append(now())
        rule = f"ip saddr {{ {', '.join(map(self.host, to))} }} drop"
        for i in some:
            sh(" ".join(self.inside(i)) + f" nft 'add table ip cut; add chain ip cut c {{ type filter hook input priority 0; }}; add rule ip cut c {rule}'")

    def cut(self, *some):
        """Cuts each off from all others, since two that heard each other would still be a majority."""
        for i in some:
            self.deafen([i], self.members - {i})
            self.deafen(self.members - {i}, [i])

    def heal(self):
        for i in self.spaces:
            sh(" ".join(self.inside(i)) + " nft flush ruleset")

    def unmark(self, *some):
        """As a reboot does."""
        for i in some:
            sh(f"rm -rf shm{i}/*")

    def make_disks_volatile(self, lying):
        sh(f"cc -O2 -shared -fPIC -o disk.so {os.path.dirname(os.path.abspath(__file__))}/volatile/disk.c")
        self.wrapper = ["env", "LD_PRELOAD=" + os.path.abspath("disk.so")] + ["DISK_LIES=1"] * lying

    def drop_unsynced(self, i, share):
        """Undoes this share of the sectors that were written and not synced, and says how many writes had any."""
        writes = 0
        for path in glob.glob(f"n{i}/data-*/*.undo"):
            undo, entries = open(path, "rb").read(), []
            os.remove(path)
            next, end = struct.unpack_from("QQ", undo.ljust(16, b"\0"))
            while next < end:
                at, length = struct.unpack_from("QQ", undo, next)
                entries.append((at, undo[next + 16 : next + 16 + length]))
                next += 16 + length
            for at, old in reversed(entries):
                writes += 1
                with open(path.removesuffix(".undo"), "r+b") as file:
                    end = min(at + len(old), os.fstat(file.fileno()).st_size)
                    for sector in range(at - at % 512, end, 512):
                        if random.random() < share:
                            file.seek(low := max(sector, at))
                            file.write(old[low - at : max(low, min(sector + 512, end)) - at])
        return writes

    def wipe(self, *some):
        for i in some:
            shutil.rmtree(f"n{i}")

    def photograph(self, i):
        self.send(signal.SIGSTOP, i)
        sh(f"sleep 0.1; rm -rf old{i}; cp -a n{i} old{i}")
        self.send(signal.SIGCONT, i)

    def roll_back(self, i):
        sh(f"rm -rf n{i}; cp -a old{i} n{i}")

    def damage(self, i, name, how):
        [path] = glob.glob(f"n{i}/data-*/{name}")
        size = os.path.getsize(path)
        with open(path, "r+b") as file:
            if how == "truncate":
                file.truncate(random.randrange(size // 2 + 1))
            for _ in range(40 if how == "scribble" and size else 0):
                file.seek(random.randrange(size))
                file.write(random.randbytes(8))

    def outage(self, down, seconds, meanwhile=lambda: None):
        """Tells the judge that these have just gone down, and that the rest are well."""
        start = now() - 300_000
        meanwhile()
        time.sleep(max(0, seconds - (now() - start) / 1e6))
        print(start, now(), self.addrs(down) or "none", file=self.outages)

    def must_serve(self, seconds=5):
        """Some machines have just started. Tells the judge that from ten seconds on, every request must be served."""
        time.sleep(8)  # The judge allows two more.
        self.outage([], 2 + seconds)

    def recorder(self, record, machines, *flags):
        flags += ("-large",) * self.large
        tls = os.environ.get("RIGHTLINK_TLS", "")
        return self.spawn([self.audit, "-cluster", self.addrs(machines), "-record", record, "-tls", tls, *flags], record + ".log")

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()

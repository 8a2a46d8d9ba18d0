"""Nodes that can be cut off from each other or from the operator, for the scripts about recovery (standard library
only).

Node I runs with the group id 5000+I, so that `nft` can tell whose packet it sees. So these scripts must run as root,
in a network namespace of their own.
"""

import json
import os
import re
import subprocess

from nodes import Nodes
from patience import eventually
from rawclient import BIN
from verdict import fail, give_up

OPERATOR = "operator"


class Site(Nodes):
    def __init__(self, port=13400):
        super().__init__(timeout=40)
        self.port, self.cuts = port, []

    def address(self, i):
        return f"127.0.0.1:{self.port + i}"

    def addresses(self, nodes):
        return ",".join(map(self.address, nodes))

    def node_at(self, address):
        return int(address.split(":")[1]) - self.port

    def data(self, i):
        return f"{self.dir}/node-{i}"

    def log(self, i):
        return open(self.data(i) + ".log", errors="replace").read()

    def start(self, *nodes, join=(), flags=(), env={}, program=BIN):
        for i in nodes:
            command = [program, "node", "--dir", self.data(i), "--listen", self.address(i), *flags]
            if "--cache-mb" not in flags:
                command += ["--cache-mb", "32"]
            if join:
                command += ["--join", self.addresses(join)]
            self.running[i] = subprocess.Popen(
                command, stderr=open(self.data(i) + ".log", "a"), group=5000 + i, env=os.environ | env
            )

    def cut(self, these, those):
        """No packet passes between the two sets. OPERATOR stands for this script and the commands that it runs."""
        pairs = [pair for a in these for b in those for pair in ((a, b), (b, a)) if pair[1] != OPERATOR]
        self.set_cuts(self.cuts + pairs)

    def heal(self, only=None):
        self.set_cuts([pair for pair in self.cuts if only is not None and only not in pair])

    def set_cuts(self, pairs):
        if pairs == self.cuts:
            return
        gid = lambda who: os.getgid() if who == OPERATOR else 5000 + who
        rules = "".join(f"meta skgid {gid(a)} tcp dport {self.port + b} drop\n" for a, b in pairs)
        script = (
            "table ip site\nflush table ip site\ntable ip site { chain out { type filter hook output priority 0;\n"
            + rules
            + "}\n}\n"
        )
        done = subprocess.run(["nft", "-f", "-"], input=script, text=True, capture_output=True)
        if done.returncode:
            give_up("nft: " + done.stderr)
        self.cuts = pairs

    def command(self, *args, at=None):
        has_own = args[0] == "vouch" or "--cluster" in args
        return [
            BIN,
            *map(str, args),
            *([] if has_own else ["--cluster", self.addresses(self.running if at is None else at)]),
        ]

    def found(self, count, *shape, **options):
        self.start(*range(count), **options)
        self.until(lambda: self.cli("init", *shape).returncode == 0, "the cluster was not founded")
        self.until_well()

    def status(self, at=None):
        return json.loads(self.cli("status", "--json", at=at).stdout or "{}")

    def until_well(self, at=None):
        is_well = lambda status: status.get("problems") == [] and status["groups_moving"] == 0
        self.until(lambda: is_well(self.status(at)), "the cluster did not become well")

    def advice(self, at=None):
        """The command by which `status` would have a loss accepted, if it gives one."""
        found = re.search(r"`rightlink (vouch --accept-loss[^`]*)`", self.cli("status", at=at).stdout)
        return found and found[1].split()

    def accept_loss(self, at=None, flags=()):
        """Runs what `status` advises, and asks again for as long as that is refused."""

        def attempt():
            command = self.advice(at)
            done = command and self.cli(*command, *flags)
            return done if done and done.returncode != 3 else None

        return self.until(attempt, "status gave no command that would run", seconds=60)

    def fill(self, records, value="old", at=None):
        done = self.cli("import", at=at, input="".join(f"{n % 9 + 1},{n},p,{value}\n" for n in range(records)))
        if done.returncode:
            fail("import: " + done.stderr)

    def count(self, at=None, seconds=20):
        """How many records a scan returns, or None if every scan is refused for so long."""
        done = eventually(lambda: self.cli("scan", "--json", at=at), lambda done: done.returncode == 0, seconds)
        return None if done.returncode else len(done.stdout.splitlines())

    def __exit__(self, *_):
        super().__exit__()
        self.heal()


def show(done):
    print(f"$ rightlink {' '.join(done.args[1:])}\n{done.stdout}{done.stderr}(exit {done.returncode})")

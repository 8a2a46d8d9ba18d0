"""Every client library at once, each by way of its driver in tests/clients, beside the recorder's own clients."""

import os
import random
import subprocess
import threading
from glob import glob
from time import sleep, time

from rig import FIRST, HOUR, PROXY, Rig, key, now

from .steps import SINGLE, anyone, jolt, join, power_cut, story

PROXIES = [PROXY, PROXY + 1]
OUTCOMES = {"done": "ok", "refused": "refused", "condition": "refused", "unknown": "unknown"}


def built_drivers() -> dict[str, list[str]]:
    """The command of each driver that the checkout has built."""
    checkout, python = os.environ["CLIENT_CHECKOUT"], os.environ["CLIENT_PYTHON"]
    drivers = {
        "rust": glob(f"{checkout}/target/*/examples/driver")[:1],
        "python": [python, f"{checkout}/tests/clients/driver.py", "blocking"] if python else [],
        "asyncio": [python, f"{checkout}/tests/clients/driver.py", "asyncio"] if python else [],
    }
    return {name: command for name, command in drivers.items() if command}


class Caller(threading.Thread):
    """Makes one call at a time, of keys that all callers share."""

    def __init__(self, r: Rig, way: str, command: list[str], keys: list[str]) -> None:
        super().__init__(daemon=True)
        self.r, self.way, self.keys, self.is_wanted = r, way, keys, True
        self.driver = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def call(self, name: str, k: str, value: str = "-") -> None:
        start = now()
        print(name, k, value, file=self.driver.stdin, flush=True)
        ending, _, found = self.driver.stdout.readline().strip().partition(" ")
        if ending not in OUTCOMES:
            self.r.expect("D76", False, "a call ends as done, refused or unknown", (self.way, name, k, ending, found))
            self.is_wanted = False
        elif ending == "condition":
            self.r.claim("put/once", start, now(), k, value, outcome="refused")
        elif name in ("get", "scan", "consistent_export"):
            self.r.claim(f"get/{self.way}", start, now(), k, found.strip() if ending == "done" and found else "-", outcome=OUTCOMES[ending])
        else:
            self.r.claim(f"put/{self.way}", start, now(), k, value, outcome=OUTCOMES[ending])

    def run(self) -> None:
        own: list[str] = []
        for number in range(10**9):
            if not self.is_wanted:
                return self.driver.kill()
            value, dice = f"{self.name}.{number}", random.random()
            hot = key(FIRST + random.randrange(4), now() // 10**7 * 10**7, "shared")
            if dice < 0.25 or not own:
                own.append(fresh := key(FIRST + random.randrange(self.r.depots), now() - random.choice([0, random.randrange(HOUR)]), value))
                self.keys.append(fresh)
                self.call(random.choice(["put", "put_many", "put_if_absent"]), fresh, value)
            elif dice < 0.3:
                self.call("delete", own.pop())
            elif dice < 0.55:
                self.call(random.choice(["put", "put", "put_if_absent"]), random.choice([hot, own[-1]]), value)
            else:
                name = random.choices(["get", "scan", "consistent_export"], [20, 10, self.way.endswith("hasty")])[0]
                self.call(name, random.choice([hot, random.choice(self.keys[-30:]), random.choice(self.keys)]))
            sleep(random.uniform(0, 0.04))


@story(200, safe="D1 D2 D71 D73 D76 D78 D116 D135", python=True, secure=True, volatile=True, shards=2)
def all_clients(r: Rig) -> None:
    """Each library has a patient and a hasty caller, directly and through a pair of proxies."""
    drivers = built_drivers()
    r.notes.append(f"libraries: {', '.join(drivers) or 'none is built'}")
    r.found(range(5), leaf=8)
    r.fill(12000)
    r.start_proxy(*PROXIES)
    r.until("D74", "the proxies become ready", lambda: all(r.http(p, "/readyz")[0] == 200 for p in PROXIES), 10)
    r.load("-past=20", ways="native hasty grpc grpchasty cli clihasty".split())
    keys: list[str] = []
    callers = [
        Caller(r, way, [*command, r.address(at), timeout], keys)
        for name, command in drivers.items()
        for way, timeout in ((name, "10"), (name + "hasty", "1"))
        for at in (r.members, PROXIES)
    ]
    sleep(8)
    for number, caller in enumerate(callers):
        caller.name = f"lib{number}"
        caller.start()
    try:
        with r.window("D19 D72 D77", "one machine or one proxy fails, for every library"):
            for kind in ("kill", "pause", "cut"):
                jolt(r, kinds=[kind], seconds=5.5, i=r.busiest()[0])
                r.settle()
            r.fault("proxy frozen", PROXY)
            r.pause(PROXY), sleep(6), r.wake(PROXY)
        for step in (lambda: power_cut(r, share=0.5), lambda: join(r, 5), lambda: r.fill(parcel="more"), lambda: power_cut(r)):
            step()
            r.settle()
            ends = time() + 20
            while time() < ends:
                r.fault("proxy killed", proxy := random.choice(PROXIES))
                r.kill(proxy)
                jolt(r, kinds=SINGLE)
                r.start_proxy(proxy)
                r.fault("two machines frozen", pair := {r.busiest()[0], anyone(r)})
                r.pause(*pair), sleep(random.uniform(0.5, 2.5)), r.wake(*pair)
                r.settle()
        r.need(all(caller.is_alive() for caller in callers), "a caller has ended")
    finally:
        for caller in callers:
            caller.is_wanted = False
        for caller in callers:
            caller.join()

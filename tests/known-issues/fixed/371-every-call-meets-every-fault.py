"""One table of faults, against every kind of call in the command and in both Python clients. Bugs 371 to 373 and 376.

Each call has a client of its own, which begins at the machine or proxy that the fault strikes.
While the cluster serves, each must give the right answer. While it does not, each must say so within its timeout.
"""

# passes: killed
# passes: frozen
# passes: cut-off
# passes: zone-cut-off
# passes: one-address
# passes: proxy-cut-off
# passes: no-majority
# passes: frozen-behind-a-proxy

import asyncio
import inspect
import itertools
import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

from partitions import OPERATOR, Site
from rawclient import BIN
from rightlink import AsyncClient, Client, Key, OutcomeUnknown, Refused, Selection
from stopwatch import Stopwatch
from verdict import judge

FAULT = sys.argv[1]
IS_SERVED = FAULT not in ("no-majority", "frozen-behind-a-proxy")
TIMEOUT, LONGEST = (30, 40) if IS_SERVED else (0.5, 4)
KEY, VALUE, DEPOT = Key(17, 1_790_000_000_000_000, "1Z9"), b"belt 4", Selection(depots=[17])
PROXIES = [10, 11]
REFUSED = 3
numbers = itertools.count()


def new_key() -> Key:
    return Key(18, next(numbers), "new")


def first_news(updates: Iterator[Any], follows: bool) -> bool:
    """A feed that follows may report keys as held back before it moves on. One that ends must not."""
    for update in updates:
        if update.records:
            return update.records[0][:2] == (KEY, VALUE)
        if update.held_back and not (follows and IS_SERVED):
            raise Refused("held back")
    return False


def where(client: Any) -> bool:
    scans, gap, _ = client.where("1Z9")
    if gap:
        raise Refused(gap)
    return scans == [(KEY, VALUE)]


CALLS: dict[str, Callable[[Any], bool]] = {
    "get": lambda client: client.get(KEY) == VALUE,
    "get_many": lambda client: client.get_many([KEY, b"none"]) == [VALUE, None],
    "put": lambda client: client.put(new_key(), b"") > 0,
    "put if absent": lambda client: client.put(new_key(), b"", if_absent=True) > 0,
    "delete": lambda client: client.delete(new_key()) is None,
    "scan": lambda client: list(client.scan(Key(17), Key(18))) == [(KEY, VALUE)],
    "count": lambda client: client.count(DEPOT) == 1,
    "export": lambda client: list(client.export(DEPOT)) == [(KEY, VALUE)],
    "where": where,
    "changes": lambda client: first_news(client.changes(Key(17), Key(18)), False),
    "follow": lambda client: first_news(client.changes(Key(17), Key(18), follow=True), True),
}
# Each with what it must print.
COMMANDS = {
    f"get {KEY}": "belt 4",
    f"put {new_key()} v": "",
    "scan --from 17 --to 18": "belt 4",
    "count --depots 17": "1",
    "scan --depots 17 --csv": "belt 4",
    "where 1Z9": "belt 4",
    "changes --from 17 --to 18 --cursor DIR/cursor": "belt 4",
}


class OnLoop:
    """Gives an `AsyncClient` the interface of the blocking one."""

    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()

    def __init__(self, addresses: str, timeout: float) -> None:
        self.client = self.run(lambda: AsyncClient(addresses, timeout=timeout))

    def run(self, call: Callable[[], Any]) -> Any:
        async def job() -> Any:
            return await result if inspect.isawaitable(result := call()) else result

        result = asyncio.run_coroutine_threadsafe(job(), self.loop).result()
        return iter(lambda: self.run(lambda: anext(result, None)), None) if isinstance(result, AsyncIterator) else result

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return lambda *arguments, **keywords: self.run(lambda: getattr(self.client, name)(*arguments, **keywords))


def by_python(call: Callable[[Any], bool], client: Any) -> str:
    try:
        return "right" if call(client) else "wrong"
    except Refused:
        return "refused"


def by_python_or_unknown(call: Callable[[Any], bool], client: Any) -> str:
    """Counts an unknown outcome as a refusal, so that the write need only end in time, and not as done."""
    try:
        return by_python(call, client)
    except OutcomeUnknown:
        return "refused"


def by_command(words: str, expected: str, asked: list[int]) -> str:
    done = site.cli(*words.replace("DIR", site.dir).split(), f"--timeout={int(TIMEOUT * 1000)}ms", at=asked)
    if done.returncode == REFUSED:
        return "refused"
    return "right" if done.returncode == 0 and expected in done.stdout else f"exit {done.returncode}: {done.stderr}"


with Site() as site:
    nodes = list(range(9 if FAULT in ("zone-cut-off", "one-address") else 3))

    def flags_of(node: int) -> list[str]:
        return ["--zone", "abc"[3 * node // len(nodes)], "--shards", "1"]

    for node in nodes:
        site.start(node, flags=flags_of(node))
    site.found(0)
    for words in [("set", "parcel-index", "on"), ("put", KEY, VALUE.decode()), ("where", "1Z9")]:
        site.until(lambda words=words: site.cli(*words).returncode == 0, f"{words[0]} failed")
    asked = PROXIES if "proxy" in FAULT else nodes
    if FAULT == "one-address":
        # The callers can reach only a machine that has no copy of the key. It is then restarted.
        copies = json.loads(site.ask("locate", KEY, "--json").stdout)["replicas"]
        asked = [node for node in nodes if site.address(node) not in copies][:1]
        site.cut([OPERATOR], [node for node in nodes if node not in asked])

    def start_proxy(proxy: int) -> None:
        words = [BIN, "proxy", "--listen", site.address(proxy), "--cluster", site.addresses(nodes)]
        site.running[proxy] = subprocess.Popen(words, stderr=subprocess.DEVNULL, group=5000 + proxy)
        site.until(lambda: site.cli("get", KEY, at=[proxy]).returncode == 0, "a proxy does not serve")

    # The Python clients can begin nowhere else: they learn of the other machines, and the second proxy starts after them.
    if "proxy" in FAULT:
        start_proxy(PROXIES[0])
    jobs = {}
    for (name, call), kind in itertools.product(CALLS.items(), [Client, OnLoop]):
        client = kind(site.addresses(PROXIES if "proxy" in FAULT else asked[:1]), timeout=TIMEOUT)
        site.until(lambda client=client: by_python(CALLS["get"], client) == "right", "a client was not served at first")
        # Any answer brings a stamp. With that, a write is passed on to a machine that has just frozen, and may end as unknown.
        is_passed_on = FAULT == "frozen-behind-a-proxy" and name.startswith(("put", "delete"))
        jobs[f"{name} by {kind.__name__}"] = (by_python_or_unknown if is_passed_on else by_python, call, client)
        if is_passed_on:
            jobs[f"{name} by a new {kind.__name__}"] = (by_python, call, kind(site.addresses(PROXIES), timeout=TIMEOUT))
    if "proxy" in FAULT:
        start_proxy(PROXIES[1])
    for words, expected in COMMANDS.items():
        # The command learns of other machines from one that is cut off.
        jobs[f"rightlink {words}"] = (by_command, words, expected, [0] if FAULT in ("cut-off", "zone-cut-off") else asked)

    {
        "killed": lambda: site.kill(0),
        "frozen": lambda: site.running[0].send_signal(signal.SIGSTOP),
        "cut-off": lambda: site.cut([0], nodes[1:]),
        "zone-cut-off": lambda: site.cut(nodes[:3], nodes[3:]),
        "one-address": lambda: [site.kill(*asked), site.start(*asked, flags=flags_of(*asked))],
        "proxy-cut-off": lambda: site.cut(PROXIES[:1], nodes),
        "no-majority": lambda: site.kill(1, 2),
        "frozen-behind-a-proxy": lambda: [site.running[node].send_signal(signal.SIGSTOP) for node in nodes],
    }[FAULT]()
    time.sleep(0.1 if FAULT == "frozen-behind-a-proxy" else 3)
    if IS_SERVED:
        site.until(lambda: site.cli("where", "1Z9", at=asked if FAULT == "one-address" else nodes[-1:]).returncode == 0, "the others do not serve")
    threads = ThreadPoolExecutor(len(jobs))
    running = {name: threads.submit(*job) for name, job in jobs.items()}
    stopwatch = Stopwatch()
    while (left := LONGEST - stopwatch.seconds()) > 0 and wait(running.values(), left).not_done:
        pass
    endings = {name: (job.exception() or job.result()) if job.done() else "late" for name, job in running.items()}
expected = "right" if IS_SERVED else "refused"
others = {name: ending for name, ending in endings.items() if ending != expected}
judge(others, f"of {len(endings)} calls, these were not {expected}: {others}", f"all {len(endings)} calls were {expected}")

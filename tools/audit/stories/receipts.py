"""Images of whole machines and majorities that run on. They cannot always be prevented, so receipts must detect them."""

import random
from concurrent.futures import ThreadPoolExecutor
from time import sleep, time

from rig import CLIENTS, FIRST, PROXY, Rig, key, now, sh

from .commands import Connection, field, fields
from .steps import OPERATOR, accept_loss, as_operator, edge, home, join, jolt, story, vouch_as_advised

ROLLED_BACK = 12


def restore_images(r, some):
    """These are down, and go back with their watermarks, which are written over in place."""
    for i in some:
        r.reboot(i)
        r.roll_back(i, watermark_too=True)


def witnesses(r):
    """Every copy of some writes goes back to an image, and the operator vouches falsely. Machines outside the group know better."""
    r.may_alarm = True
    r.found(range(7))
    r.load()
    for copies in (2, 3):
        members = random.sample(r.busiest(), 3)
        restored, lagging = members[:copies], members[copies:]
        r.run("hold", "moves", "60s")  # Witnesses do not cover a range that moves meanwhile.
        r.fault("images are restored", restored, "lagging", lagging)
        r.kill(*lagging)
        for i in restored:
            r.photograph(i)
        sleep(4)
        # Another group may have just two of them. Its last 200 ms reach no witness, and may not reach its third member.
        r.deafen(r.members - set(lagging), [CLIENTS])
        sleep(1)
        r.kill(*restored)
        restore_images(r, restored)
        r.heal()
        r.start(*members)
        sleep(6)
        vouch_as_advised(r)
        r.run("vouch", *map(r.addr, restored), "--timeout=1s")
        sleep(3)
        r.expect("D99", r.status()["groups_unavailable"] > 0, "a group that lacks a witnessed write refuses, even after `vouch`")
        r.need(accept_loss(r)[1], "the recovery named no range")
        r.settle("D55")
        r.must_serve("D55", "after a recovery", seconds=3)
        jolt(r)
        r.settle()


story(110, safe="B17 D99", name="witnesses", watermarks=True)(witnesses)
story(110, safe="B17 D99", name="witnesses-trusted", watermarks=True, trusted=True)(witnesses)


@story(50, watermarks=True)
def rolled_back(r):
    """A whole cluster of three goes back to images. It may serve the older data, but not to a client or a proxy that saw the newer."""
    r.may_alarm = True
    r.found(range(3))
    r.start_proxy(PROXY)
    r.need(r.wait(lambda: r.run("put", "k", "old", at=[PROXY]).returncode == 0, 15), "a put failed")
    for i in r.members:
        r.photograph(i)
    r.need(r.run("put", "k", "new", at=[PROXY]).returncode == 0, "a put failed")
    receipt = field(24, Connection(r, 0).ask(field(4, b"k"))[1][24])
    r.fault("every machine's image is restored")
    r.kill(*r.members)
    restore_images(r, r.members)
    r.start(*r.members)
    r.need(r.wait(lambda: r.run("get", "k").stdout == "old\n", 30), "the images were not believed")
    for kind in ("kill", "pause", "stop", "reboot"):
        r.run("import", input="".join(f"5,{10**15 + n},{kind},v\n" for n in range(2000)))  # The log soon passes the receipt's index.
        for i in [*r.members, PROXY]:
            for request in (field(4, b"k"), field(5, field(1, b"k")), field(6, field(1, b"k") + field(2, b"later"))):
                failure = Connection(r, i).ask(receipt + request)[0]
                r.expect("D100", failure == ROLLED_BACK, "a receipt of a lost write is answered ROLLED_BACK", (i, failure))
        seen = r.run("get", "k", at=[PROXY])
        r.expect("D100", seen.returncode == 3, "a proxy that saw the lost write refuses", seen.stdout)
        r.expect("D3", r.run("get", "k").stdout == "old\n", "the refusals change nothing for other clients")
        r.until("D93 D100", "the metric of the alert is raised", lambda: any(r.metric(i, "groups_rolled_back") for i in r.members), 5)
        jolt(r, kinds=[kind], i=r.groups()[0][0], seconds=2)
        r.settle()


def receipt_of(r: Rig, k: str) -> dict[int, int | bytes]:
    """The fields of the receipt that a lookup of this key gets: 1 is the group, 2 the index and 3 the hash. A refusal has none."""
    return fields(Connection(r, min(r.members)).ask(field(4, bytes.fromhex(k)))[1].get(24, b""))


def presented(group: int, index: int, history: bytes) -> bytes:
    return field(24, field(1, group) + field(2, index) + b"\x19" + history)


@story(80, watermarks=True)
def rolled_back_and_moved(r: Rig) -> None:
    """A cluster goes back to images, and then its keys move: first to other groups, and then off all the machines that it had."""
    r.may_alarm = True
    r.found(range(3))
    keys = [edge(depot) for depot in range(r.depots)]

    def put_all(value: bytes) -> None:
        r.need(all(r.run("put", "--hex", k, value.hex()).returncode == 0 for k in keys), "a put failed")

    def moved() -> list[str]:
        return [k for k in keys if receipt_of(r, k).get(1) not in (None, seen[k][1])]

    def judge(when: str) -> None:
        r.need(gone := r.wait(moved, 30), "no key has moved")
        r.notes.append(f"{len(gone)} of {len(keys)} keys were in other groups {when}")
        for k in keys:
            receipt, raw = presented(seen[k][1], seen[k][2], seen[k][3]), bytes.fromhex(k)
            for i in r.members:
                for request in (field(4, raw), field(5, field(1, raw)), field(6, field(1, raw) + field(2, b"later"))):
                    failure = Connection(r, i).ask(receipt + request)[0]
                    r.expect("D100", failure is not None, "a client that saw a lost write is not served " + when, (i, k))
            lookup = receipt + field(4, raw)
            r.until("D100", "it is told ROLLED_BACK " + when, lambda i=i, lookup=lookup: Connection(r, i).ask(lookup)[0] == ROLLED_BACK, 5)
            r.expect("D3", r.run("get", "--hex", k).stdout.strip() == b"old".hex(), "the refusals change nothing for other clients")

    put_all(b"old")
    for i in r.members:
        r.photograph(i)
    put_all(b"new")
    seen = {k: receipt_of(r, k) for k in keys}
    r.fault("every machine's image is restored")
    r.kill(*r.members)
    restore_images(r, r.members)
    r.start(*r.members)
    r.settle()
    for i in range(3, 6):
        join(r, i)
    r.settle()
    r.fill()
    judge("after an import")
    for i in range(3):
        r.fault("drain", i)
        r.may_exit.add(i)
        r.need(r.run("drain", r.addr(i)).returncode == 0, "a drain failed")
        r.members.remove(i)
    r.settle()
    judge("after the drains")


@story(60, safe="D137")
def invented_receipts(r: Rig) -> None:
    """Some callers present receipts that no group gave. Those who present true ones, or none, must be served as before."""
    r.may_alarm = True
    r.found(range(6))
    r.start_proxy(PROXY)
    r.fill()
    r.load()
    r.load(at=[PROXY], ways=["native", "grpc", "cli"])

    def call(lies: bool, ends: float) -> int:
        calls = 0
        while time() < ends:
            if not (true := receipt_of(r, edge(random.randrange(r.depots)))):
                continue
            group, index, history = true[1], true[2], true[3]
            if lies:
                index, history = random.choice([(index + random.randrange(1, 500), history), (2**63, history), (index, random.randbytes(8))])
            lookup = field(4, bytes.fromhex(edge(random.randrange(r.depots))))
            failure = Connection(r, random.choice([*r.members, PROXY])).ask(presented(group, index, history) + lookup)[0]
            if not lies and failure == ROLLED_BACK:
                r.expect("D102 D137", False, "a true receipt is not called lost", (group, index))
            calls += 1
            sleep(0.01)
        return calls

    r.fault("invented receipts")
    with r.window("D137", "others present invented receipts"), ThreadPoolExecutor() as pool:
        calls = list(pool.map(call, [True, True, False, False], [time() + 25] * 4))
    r.notes.append(f"{sum(calls[:2])} invented receipts, and {sum(calls[2:])} true ones")
    r.need(min(calls) > 20, "too few receipts were presented")


@story(50, watermarks=True)
def missed_recovery(r):
    """A majority runs on although the operator said that it was stopped. It must serve no client that has heard of the recovery."""
    r.may_alarm = True
    r.found(range(6))
    r.start_proxy(PROXY)
    r.fill(12000)
    place = FIRST, now()
    k, old = key(*place, "contested"), home(r, place)[:2]
    others = r.members - set(old)
    r.need(r.put(k, at=[PROXY]) == 0, "a put failed")
    r.fault("a group's majority is cut off", old)
    r.divide(old, others | {OPERATOR})
    sleep(8)
    with as_operator(r):
        accept_loss(r)
        r.need(r.put(k, at=others) == 0, "the successor does not serve")
    lookup = field(4, bytes.fromhex(k))
    r.need(r.wait(lambda: Connection(r, old[0]).ask(lookup)[0] is None, 10), "the old majority does not run on")
    heard = field(25, fields(Connection(r, min(others)).ask(lookup)[1][24]).get(4, 0))
    for i in old * 3:
        for request in (lookup, field(11, 1) + lookup, field(6, field(1, bytes.fromhex(k)) + field(2, b"astray"))):
            r.expect("D101", Connection(r, i).ask(heard + request)[0] not in (None, 0), "the old majority refuses a client that has heard of the recovery")
    r.until("D93 D101", "the metric of the alert is raised", lambda: any(r.metric(i, "recovery_missed") for i in old), 5)
    r.fault("the proxy is served by the successor, and then reaches only the old majority")
    r.deafen([PROXY], old)
    r.need(r.wait(lambda: r.put(k, at=[PROXY]) == 0, 30), "the proxy does not find the successor")
    sh(" ".join(r.inside(PROXY)) + " nft flush ruleset")
    r.deafen([PROXY], others)
    ends = time() + 12
    while time() < ends:
        r.expect("D101", r.run("get", "--hex", k, "--timeout=2s", at=[PROXY]).returncode in (3, 4), "the old majority refuses a proxy that has heard of the recovery")
    r.heal()
    r.settle("D58")
    r.load()

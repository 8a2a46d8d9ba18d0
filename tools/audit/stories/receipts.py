"""Images of whole machines and majorities that run on. They cannot always be prevented, so receipts must detect them."""

import random
from time import sleep, time

from rig import FIRST, PROXY, key, now, sh

from .commands import Connection, field, fields
from .steps import OPERATOR, accept_loss, as_operator, home, jolt, story, vouch_as_advised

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
        r.kill(*restored)
        restore_images(r, restored)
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

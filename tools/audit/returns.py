"""Stories of three machines, in which one returns in doubt: after a reboot, on an old disk, or as two processes."""

import random, signal
from time import sleep

from rig import TWIN, sh
from steps import load


def stop(r, *some):
    r.kill(*some, how=signal.SIGTERM)


def reboot(r, *some):
    r.unmark(*some)
    r.start(*some)


def reboots(r):
    """Each row of the table in docs/correctness.md that says "yes", and then old disks that pose as those rows."""

    def clean_reboots(a, b, c):
        r.kill(c)
        for i in (a, b):
            sleep(2)
            stop(r, i)
            reboot(r, i)
            r.must_serve(2)

    def last_report(a, b, c):
        r.kill(a)
        sleep(2)
        stop(r, c)
        reboot(r, a)
        r.must_serve(2)

    def holder_restarts(a, b, c):
        r.kill(c)
        sleep(2)
        stop(r, a)
        r.kill(b)
        r.start(b)
        reboot(r, a) if r.watermarks else r.start(a)
        r.must_serve(2)

    def all_stopped(a, b, c):
        stop(r, a, b, c)
        reboot(r, a, b) if r.watermarks else r.start(a, b)
        r.must_serve(2)

    def third_crashes(a, b, c):
        stop(r, a)
        sleep(2)
        r.kill(c)
        reboot(r, a)
        r.must_serve(2) if r.watermarks else sleep(5)

    def holder_goes(a, b, c):
        r.kill(b)
        sleep(2)
        stop(r, a)
        r.kill(c)
        reboot(r, a, b)
        r.must_serve(2) if r.watermarks else sleep(5)

    def copy_from_the_stop(a, b, c, then):
        """The copy has a token. The disk then runs again, and takes writes that only A and B have."""
        r.kill(c)
        sleep(2)
        stop(r, a)
        sh(f"rm -rf old{a}; cp -a n{a} old{a}")
        reboot(r, a)
        sleep(5)
        r.kill(a, how=random.choice([signal.SIGKILL, signal.SIGTERM]))
        r.roll_back(a)
        then(a, b, c)
        sleep(6)

    def old_disk_and_laggard(a, b, c):
        r.kill(b)
        reboot(r, a)
        r.start(c)

    def holder_then_laggard(a, b, c):
        """The holder is there just long enough to be asked."""
        reboot(r, a)
        sleep(random.uniform(0.2, 1))
        r.kill(b)
        r.start(c)

    def laggard_then_old_disk(a, b, c):
        r.start(c)
        sleep(random.uniform(0.05, 0.3))
        stop(r, b)
        reboot(r, a)

    load(r, r.members)
    rows = [clean_reboots, last_report, holder_restarts, all_stopped, third_crashes, holder_goes]
    poses = [old_disk_and_laggard, holder_then_laggard, laggard_then_old_disk]
    for row in random.sample(every := rows + poses, len(every)):
        cast = random.sample(sorted(r.members), 3)
        r.fault(row.__name__.replace("_", " "), cast)
        row(*cast) if row in rows else copy_from_the_stop(*cast, row)
        r.start(*[i for i in r.members if r.nodes[i].poll() is not None])
        r.settle()
        sleep(2)


def twins(r):
    """Two hosts have A's address. B reaches one and C the other, and B and C cannot hear each other."""

    def divide(a, b, c):
        r.deafen([b], [c])
        r.deafen([c], [b])
        r.point([b], a)
        r.point([c], a + TWIN)

    def beside_the_living(a, b, c):
        divide(a, b, c)
        r.start(a + TWIN)

    def replace(a, b, c):
        r.send(signal.SIGSTOP, a)
        r.point([b, c, None], a + TWIN)
        r.start(a + TWIN)

    def woken(a, b, c, meanwhile=lambda: None):
        replace(a, b, c)
        r.settle()
        divide(a, b, c)
        meanwhile()
        r.send(signal.SIGCONT, a)

    def woken_to_a_restarted_peer(a, b, c):
        woken(a, b, c, lambda: (r.kill(b), r.start(b)))

    def woken_during_the_claim(a, b, c):
        replace(a, b, c)
        sleep(random.uniform(0.1, 1.2))
        divide(a, b, c)
        r.send(signal.SIGCONT, a)

    def flapping(a, b, c):
        r.start(a + TWIN)
        for _ in range(12):
            r.point(random.sample([b, c], random.randint(1, 2)), random.choice([a, a + TWIN]))
            sleep(random.uniform(0.05, 0.7))
        divide(a, b, c)

    def unmounted(a, b, c):
        """A starts on an empty mount point, and later on its real disk, while only a laggard is there."""
        r.kill(a)
        sh(f"mv n{a} real")
        r.start(a)
        sleep(random.uniform(0.2, 3))
        r.kill(b)
        sleep(1.5)
        r.kill(a, c)
        sh(f"rm -rf n{a}; mv real n{a}")
        r.start(a, b)

    load(r, r.members)
    plots = [beside_the_living, woken, woken_to_a_restarted_peer, woken_during_the_claim, flapping]
    turns = [(plot, disk) for plot in plots for disk in ("empty", "cloned")] + [(unmounted, "empty")] * 2
    for plot, disk in random.sample(turns, len(turns)):
        a, b, c = random.sample(sorted(r.members), 3)
        twin = a + TWIN
        r.fault(f"{plot.__name__.replace('_', ' ')}, {disk}", a, b, c)
        for i in r.members:  # Earlier turns have left other twins' hosts on the network.
            r.point([None, twin, *r.members - {i}] if i != a else [b, c, None], i)
        r.unmark(twin)
        sh(f"rm -rf n{twin} w{twin}")
        if disk == "cloned":
            r.photograph(a)
            sh(f"mv old{a} n{twin}")
        plot(a, b, c)
        for which in (a, twin, a) if plot is not unmounted else (a, a, a):
            r.point([None], which)
            sleep(2)
        both = [a, twin] if plot is not unmounted else [a]
        r.say("exit codes of the old process and the new:", [r.nodes[i].poll() for i in both])
        r.kill(*both)
        if random.choice(both) == twin:
            r.fault("the twin's disk is kept")
            sh(f"rm -rf n{a}; mv n{twin} n{a}")
            r.unmark(a)
        r.heal()
        r.point([b, c, None], a)
        r.start(*[i for i in r.members if r.nodes[i].poll() is not None])
        r.settle()
        sleep(1)

"""Disks that move between computers, go back with some of their proofs, or lose files. Nobody vouches for a disk, and no write may be lost."""

import glob, os, random
from time import sleep

from rig import sh
from .steps import advice, story

LIGHT = "native native hasty grpc grpc cli".split() * 2


def leave_computer(r, i, name):
    """The machine is down. Its computer is put aside with its memory and its watermark, and a new one takes its place."""
    sh(f"rm -rf {name}; mkdir {name}; mkdir -p home{i}; mv shm{i} home{i} boot{i} {name}; mkdir shm{i}")
    r.reboot(i)


def return_to_computer(r, i, name):
    sh(f"rm -rf shm{i} home{i} boot{i}; mv {name}/* .")


def stale_proofs(r, size: int = 3):
    """In each turn A's disk goes back, C lags, and B, which alone has everything, is away. Then the real disks return."""

    def without_witness(a, b, c, go_back):
        r.kill(c)
        sleep(2)
        r.kill(a, b)
        go_back()
        r.start(a, c), sleep(2)
        sleep(7)

    def old_computer(a, b, c):
        """A's disk runs on another computer. A copy then returns to the first, whose mark and watermark fit it."""
        random.choice([r.kill, r.stop])(a)
        sh(f"rm -rf old{a}; cp -a n{a} old{a}")
        leave_computer(r, a, "first"), r.start(a)
        r.settle("D37")
        without_witness(a, b, c, lambda: (r.roll_back(a), return_to_computer(r, a, "first"), r.reboot(*[a] * random.randint(0, 1))))

    def missed_start(a, b, c):
        """The watermark's volume is not mounted for one start, and is back when the disk is restored."""
        r.kill(a)
        sh(f"rm -rf old{a} unmounted; cp -a n{a} old{a}; mkdir -p home{a}; mv home{a} unmounted")
        r.start(a)
        r.settle("D37")
        without_witness(a, b, c, lambda: (r.roll_back(a), sh(f"rm -rf home{a}; mv unmounted home{a}"), r.reboot(a)))

    def restored_elsewhere(a, b, c):
        r.photograph(a)
        without_witness(a, b, c, lambda: (r.roll_back(a), leave_computer(r, a, "first")))

    def whole_image(a, b, c):
        r.pause(a)
        sh(f"sleep 0.05; rm -rf old{a} image; cp -a n{a} old{a}; mkdir -p home{a}; cp -a home{a} image")
        r.wake(a)
        without_witness(a, b, c, lambda: (r.roll_back(a), sh(f"rm -rf home{a}; mv image home{a}"), r.reboot(a)))

    def late_mount(a, b, c):
        """All three are up, but A is an old copy on another computer, B has not mounted its volume, and C lags."""
        r.photograph(a)
        without_witness(a, b, c, lambda: (r.roll_back(a), leave_computer(r, a, "first"), sh(f"mv n{b} real"), r.reboot(b), r.start(b)))
        r.kill(b)
        sh(f"rm -rf n{b}; mv real n{b}")

    def originals_return(a, b, c):
        """Two members are stopped, and run from copies on other computers. Then the originals return, and C is away."""
        r.stop(a, b)
        for i in (a, b):
            sh(f"rm -rf old{i}; cp -a n{i} old{i}")
            leave_computer(r, i, f"first{i}")
        r.start(a, b)
        sleep(8)
        r.kill(a, b, c)
        for i in (a, b):
            r.roll_back(i), return_to_computer(r, i, f"first{i}")
        r.start(a, b), sleep(2)
        sleep(6)

    plots = [old_computer, old_computer, missed_start, restored_elsewhere, late_mount, originals_return] + [whole_image] * (not r.trusted)
    r.may_exit |= set(range(size))
    r.found(range(size))
    r.load(ways=LIGHT)
    # The last two put two disks in doubt at once, so each may leave the cluster waiting for an operator.
    for plot in [p for p in random.sample(plots, len(plots)) if p not in (late_mount, originals_return)] + [random.choice([late_mount, originals_return])]:
        cast = random.sample(sorted(r.busiest()), 3)
        r.fault(plot.__name__.replace("_", " "), cast)
        plot(*cast)
        r.revive()
        if plot is late_mount and not r.wait(r.whole, 20):
            r.notes.append("after the late mount the cluster waited for an operator")
            for command in advice(r):
                r.run(*command.split())
        r.settle("B17 D29")
        sleep(1)


story(120, safe="B2 B17 D29 D37 D45", name="stale-proofs")(stale_proofs)
story(120, safe="B2 B17 D29 D37 D45", name="stale-proofs-trusted", trusted=True)(stale_proofs)
# Among three machines, the restart check alone can refuse. With bystanders it passes, and leaves the refusal to the disks.
story(120, safe="B2 B17 D29 D37 D45", name="stale-proofs-with-bystanders")(lambda r: stale_proofs(r, 7))


@story(130, safe="B2 B17 D29 D32")
def lost_files(r):
    """Single files of a machine are removed while it runs, go back in time, or are garbled, while another member lags."""

    def path(i, name):
        return glob.glob(f"n{i}/**/data-*/{name}", recursive=True)

    def removed(a, b, c, names):
        """A member loses files while it runs. Whatever it acknowledges from then on must still be on two disks."""
        sh("rm -rf " + " ".join(p for name in names for p in path(a, name)))
        r.kill(c)
        sleep(4)
        r.kill(a, b)
        r.start(a, c), sleep(2)

    def gone_back(a, b, c, names):
        r.photograph(a)
        r.kill(c)
        sleep(22)  # which is a checkpoint
        r.kill(a, b)
        for old in (p for name in names for p in glob.glob(f"old{a}/**/data-*/{name}", recursive=True)):
            sh(f"cp {old} n{a}/{old.partition('/')[2]}")
        r.start(a, c), sleep(2)

    def garbled_twice(a, b, c, names):
        r.kill(c)
        sleep(2)
        r.kill(a, b)
        for p in path(a, names[0]) + path(b, names[0]):
            os.pwrite(os.open(p, os.O_WRONLY), random.randbytes(os.path.getsize(p)), 0)
        r.start(a, b, c)

    r.found(range(3))
    r.may_exit |= r.members
    r.fill(12000)
    r.load("-past=10", ways=LIGHT)
    turns = [(removed, ["log"]), (removed, ["pages"]), (removed, ["*"]), (gone_back, ["index*", "stamp*"]), (gone_back, ["stamp*"]), (garbled_twice, ["stamp"])]
    for plot, names in random.sample(turns, len(turns)):
        cast = random.sample(sorted(r.members), 3)
        r.fault(f"files {plot.__name__.replace('_', ' ')}: {' '.join(names)}", cast)
        plot(*cast, names)
        sleep(5)
        r.revive()
        r.settle("D29 D32")

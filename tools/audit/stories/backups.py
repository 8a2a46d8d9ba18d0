"""A backup is continued and pruned while machines and its own processes fail, and is then restored as of several times."""

import calendar
import random
import re
import subprocess
import time

from rig import Rig, now

from .recovery import as_scan, rows_of
from .steps import SINGLE, jolt, join, power_cut, story

TIME = "%Y-%m-%dT%H:%M:%SZ"
KEY = "--key-file=backup.key"


def show(micros: int) -> str:
    return time.strftime(TIME, time.gmtime(micros // 10**6))


@story(190, safe="D65 D68 D127 D128 D125", volatile=True)
def continued_backups(r: Rig) -> None:
    def follow(share: int) -> subprocess.Popen[bytes]:
        process: subprocess.Popen[bytes] = r.spawn(r.command("backup", "chain", KEY, "--follow", f"--share={share + 1}/2"), f"follow{share}.log")
        return process

    def two_down() -> None:
        r.fault("two of a group killed", down := r.busiest()[:2])
        r.kill(*down)
        time.sleep(12)
        r.start(*down)

    with open("backup.key", "w") as file:
        print(random.randbytes(32).hex(), file=file)
    r.found(range(6), leaf=8)
    r.fill(48000)
    r.load("-past=25", "-clears=5", ways="native hasty grpc cli".split() * 3)
    followers, times = [follow(0), follow(1)], []
    steps = [lambda: None, lambda: power_cut(r), lambda: r.fill(parcel="more"), two_down, lambda: join(r, 6), lambda: power_cut(r)]
    for turn, step in enumerate(steps):
        step()
        r.settle()
        for _ in range(2):
            jolt(r, kinds=SINGLE)
            r.settle()
        r.expect("D127", all(follower.poll() is None for follower in followers), "`--follow` outlasts every fault", open("follow0.log").read()[-200:] + open("follow1.log").read()[-200:])
        r.fault("a follower is killed", share := random.randrange(2))
        followers[share].kill(), followers[share].wait()
        followers[share] = follow(share)
        time.sleep(6)
        times.append(now())
        if turn in (2, 4):
            prune = ["backup", "chain", KEY, "--prune-before", show(times[turn // 2])]
            r.fault("a pruning is killed")
            first = r.spawn(r.command(*prune), "prune.log")
            time.sleep(random.uniform(0.02, 0.3))
            first.kill(), first.wait()
            r.expect("D128", r.run(*prune).returncode == 0, "a pruning goes on, beside the followers")
    r.read_all()
    for follower in followers:
        follower.kill(), follower.wait()
    finished = now()
    time.sleep(1)
    codes = [r.run("backup", "chain", KEY, "--incremental", f"--share={share}/2").returncode for share in (1, 2)]
    r.expect("D127", codes == [0, 0] and r.run("backup", "chain", KEY, "--verify").returncode == 0, "the backup is sound")

    for number, at in enumerate([times[2], times[3] - 15_000_000, times[4], times[5], None]):
        r.kill(*r.members)
        r.found(range(10 + 3 * number, 13 + 3 * number), leaf=0)
        if number == 0:
            r.expect("D125", r.run("restore", "chain").returncode == 2, "nothing is restored without the key")
            r.expect("D128", r.run("restore", "chain", KEY, "--at", show(times[0])).returncode == 2, "a point that was pruned is refused")
        done = r.run("restore", "chain", KEY, *(["--at", show(max(at, times[2]))] if at else []), "--timeout=20s")
        said = re.search(r"from before (\S+), and none from after (\S+)\.", done.stderr)
        if not r.expect("D127 D128", done.returncode == 0 and said, "a point is restored", done.stderr[-300:]) or not said:
            continue
        first_time, second_time = (calendar.timegm(time.strptime(text, TIME)) * 10**6 for text in said.groups())
        is_chosen = second_time <= max(at, times[2]) + 10**6 if at else first_time >= finished
        r.expect("D127", is_chosen, "the point has nothing from after `--at`, and the last has everything", (at, said[0]))
        as_scan(r, rows_of(r, f"point{number}.rows"), (first_time, second_time))

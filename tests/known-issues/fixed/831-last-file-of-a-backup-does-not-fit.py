"""A prune and an increment have room for some or all of their parts, and for little or nothing else. One that fails must free that room."""

# passes

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

from partitions import Site
from verdict import judge

BLOCK = os.sysconf("SC_PAGE_SIZE")

with Site() as site, contextlib.ExitStack() as mounts:
    disk, saved, kept = Path(site.dir, "disk"), Path(site.dir, "saved"), []
    place, other = disk / "backup", disk / "other"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", disk], check=True)
    mounts.callback(subprocess.run, ["umount", "-l", disk], check=True)

    def files(pattern):
        return {path.name for path in place.glob(pattern)}

    def attempt(flags, room=None):
        """Runs the command on the saved backup. Returns its exit code, and the blocks that its new parts take."""
        shutil.rmtree(place, ignore_errors=True)
        other.unlink(missing_ok=True)
        shutil.copytree(saved, place)
        before = files("*.part")
        if room is not None:
            other.write_bytes(bytes(shutil.disk_usage(disk).free - room * BLOCK))
        code = site.cli("backup", str(place), *flags).returncode
        return code, sum(-(-(place / name).stat().st_size // BLOCK) for name in files("*.part") - before)

    site.found(1)
    for value in "first", "second":
        site.fill(2000, value)
        site.cli("backup", str(saved), "--incremental", check=True)
    site.fill(2000, "third")
    for flags in ["--prune-before", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 60))], ["--incremental"]:
        _, needed = attempt(flags)
        for room in range(needed, needed + 4):
            code, blocks = attempt(flags, room)
            is_committed = files("*.pruned") or len(files("*.link")) > 1
            if code and blocks and not is_committed:
                kept.append(f"{flags[0]} failed with {room - needed} blocks to spare, and kept its parts")
            site.cli("backup", str(place), "--verify", check=True)
judge(bool(kept), "; ".join(kept), "no command that failed kept a part")

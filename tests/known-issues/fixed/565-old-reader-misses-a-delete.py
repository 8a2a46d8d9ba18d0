"""A run of `changes` is interrupted within a replaced range, and the previous release goes on from its cursor.

That reader must be told of the delete.
"""

# passes

import os
import subprocess

from partitions import Site
from verdict import give_up, judge

PREVIOUS = os.environ["PREVIOUS_PROGRAM"]

with Site() as site:

    def run_previous(*words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([PREVIOUS, *site.command(*words)[1:]], capture_output=True, text=True)

    def must(*words: str) -> None:
        site.until(lambda: run_previous(*words).returncode == 0, f"`{words[0]}` failed")

    changes = ["changes", "--from", "a", "--to", "z", "--cursor", f"{site.dir}/cursor"]
    site.start(0, program=PREVIOUS)
    must("init")
    must("put", "b", "kept")
    must("put", "c", "deleted")
    must(*changes)
    must("delete", "c")
    # After a restart, the leader has only the leaf to go by.
    site.stop(0)
    site.start(0)
    must("get", "b")
    with subprocess.Popen(site.command(*changes), stdout=subprocess.PIPE, bufsize=0) as interrupted:
        first_line = interrupted.stdout.readline()
        interrupted.kill()
    if first_line != b"replace\ta\tz\n":
        give_up(f"the interrupted run began with {first_line!r}")
    printed = run_previous(*changes).stdout
    judge(printed != "replace\ta\tz\nput\tb\tkept\n", f"the previous release printed {printed!r}")

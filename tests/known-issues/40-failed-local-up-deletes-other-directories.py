"""A `rightlink local up` that fails removes W/node-0, W/node-1 and so on under its --watermark-dir, whatever they held
before.

Here W is a disk on which another local cluster keeps its data, under just those names. The new cluster's nodes do
not start, because of a mistyped setting in the environment. The clean-up checks that the data directories were new,
but not that these were. In the control the setting is right.
"""

# fails always
# passes: control

import os
import shutil
import subprocess
import sys
import tempfile

from rawclient import BIN
from verdict import give_up, judge

CONTROL, folder = "control" in sys.argv, tempfile.mkdtemp()
first, second = folder + "/second-disk", folder + "/trial"


def cli(*args, **env):
    return subprocess.run(
        [BIN, *args], capture_output=True, text=True, env=os.environ | {"RIGHTLINK_CLUSTER": "127.0.0.1:13500"} | env
    )


try:
    if (
        cli("local", "up", "--dir", first, "--base-port", "13500").returncode
        or cli("put", "1/1/p", "confirmed").returncode
    ):
        give_up("could not start the first cluster")
    cli("local", "down", "--dir", first)
    done = cli(
        "local",
        "up",
        "--dir",
        second,
        "--base-port",
        "13510",
        "--watermark-dir",
        first,
        RIGHTLINK_CACHE_MB="64" if CONTROL else "64M",
    )
    print(f"{done.stderr}(exit {done.returncode})\nleft in W: {sorted(os.listdir(first))}")
    cli("local", "down", "--dir", second)
    print(cli("local", "up", "--dir", first).stderr, end="")
    got = cli("get", "1/1/p")
    if got.stdout.strip() != "confirmed":
        judge(
            True,
            f"the first cluster's three directories were removed, and a lookup of its confirmed key exits with {got.returncode}",
        )
    judge(False, "the first cluster has its record")
finally:
    for cluster in first, second:
        cli("local", "down", "--dir", cluster)
    shutil.rmtree(folder)

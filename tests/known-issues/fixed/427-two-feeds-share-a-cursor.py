"""Two runs of one `changes --cursor FILE | loader` overlap, since the first loader is slow. The first run is stopped, and its
loader applies an older revision after the newer one. The cursor is the second run's, so no later run mends the copy."""

# passes

import fcntl
import json
import struct
import subprocess
import sys
import termios
import time

from partitions import Site
from verdict import judge

KEY = "17/2027-01-01T08:00:00Z/P0"
with Site() as site:
    site.found(3)
    site.cli("put", KEY, "old", check=True)
    changes = ["changes", "--from", 17, "--to", 18, "--json", "--cursor", f"{site.dir}/cursor"]
    first = subprocess.Popen(site.command(*changes), stdout=subprocess.PIPE, text=True)
    site.until(lambda: struct.unpack("i", fcntl.ioctl(first.stdout, termios.FIONREAD, bytes(4)))[0], "no line came")
    text = first.stdout.read() if "control" in sys.argv else ""
    site.cli("put", KEY, "new", check=True)
    text += site.cli(*changes, timeout=30).stdout
    first.terminate()
    time.sleep(1)
    text += first.stdout.read()
    text += site.cli(*changes, check=True).stdout
    values = [line["value"] for line in map(json.loads, text.splitlines()) if "value" in line]
    judge(values[-1] != "new", f"the loaders got {values}, and the store has 'new'")

"""`changes` feeds a slow loader through a pipe, gets SIGTERM and is run again. It leaves half a line, which the next run's
first line joins. That one is the `replace`, so the loader keeps a deleted record."""

# passes

import fcntl
import os
import struct
import subprocess
import termios
import time

from partitions import Site
from verdict import fail, judge

with Site() as site:
    site.found(3)
    records = "".join(f"17,2027-01-01T08:00:00Z,P{n:05},{'v' * 60}\n" for n in range(20000))
    if site.cli("import", input=records).returncode:
        fail("the import failed")
    changes = site.command("changes", "--from", 17, "--to", 18, "--cursor", f"{site.dir}/cursor")
    outlet, inlet = os.pipe()
    first = subprocess.Popen(changes, stdout=inlet)
    site.until(lambda: struct.unpack("i", fcntl.ioctl(outlet, termios.FIONREAD, bytes(4)))[0], "nothing was printed")
    time.sleep(1)
    first.terminate()
    time.sleep(1)
    text = b""
    os.set_blocking(outlet, False)
    with open(outlet, "rb") as pipe:
        while first.poll() is None:
            text += pipe.read() or b""
        site.cli("delete", "17/2027-01-01T08:00:00Z/P00000", check=True)
        second = subprocess.Popen(changes, stdout=inlet)
        os.close(inlet)
        os.set_blocking(outlet, True)
        text += pipe.read()
    if second.wait():
        fail("the second run failed")
    copy, torn = {}, []
    for line in text.decode().splitlines():
        match line.split("\t"):
            case ["put", key, value]:
                copy[key] = value
            case ["replace", low, high]:
                copy = {key: value for key, value in copy.items() if not low <= key < high}
            case _:
                torn.append(line)
    judge(len(copy) != 19999 or torn, f"the copy has {len(copy)} records and the store 19999. Torn lines: {torn}")

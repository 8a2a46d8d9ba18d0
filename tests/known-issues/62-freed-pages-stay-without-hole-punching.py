"""Three disks fill up, on a file system that cannot punch holes. The oldest three quarters of the records are then
deleted, as a shorter retention would do, and checkpoints free their pages. The machines could write new pages there,
but they go by what the file system has left, and so refuse every put for good. docs/monitoring.md gives a shorter
retention as the remedy.
"""

# fails sometimes
# passes: control

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from rawclient import BIN, Conn, failure, put
from verdict import give_up, judge

PORT, CONTROL = 26290, "control" in sys.argv
WITHOUT_FALLOCATE = (
    "strace -f --seccomp-bpf -o /dev/null -e trace=fallocate -e inject=fallocate:error=EOPNOTSUPP".split()
)
d, nodes = tempfile.mkdtemp(), []
env = dict(os.environ, RIGHTLINK_CLUSTER=",".join(f"127.0.0.1:{PORT + i}" for i in range(3)))


def cli(*args):
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True)


try:
    for i in range(3):
        os.mkdir(f"{d}/n{i}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", f"{d}/n{i}"], check=True)
        nodes.append(
            subprocess.Popen(
                [
                    *([] if CONTROL else WITHOUT_FALLOCATE),
                    BIN,
                    "node",
                    "--dir",
                    f"{d}/n{i}",
                    "--listen",
                    f"127.0.0.1:{PORT + i}",
                    "--cache-mb",
                    "32",
                ],
                stdout=open(f"{d}/n{i}.log", "a"),
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
        )
    time.sleep(2)
    if cli("init").returncode:
        give_up("could not found the cluster")
    conn = Conn(PORT)
    for mb in range(300):
        if any(
            "DISK_FULL" in (failure(r) or "")
            for r in conn.many([put(b"k%05d-%03d" % (mb, n), os.urandom(2000)) for n in range(500)])
        ):
            break
        time.sleep(0.25)
    else:
        give_up("the disks did not fill")
    time.sleep(7)
    if cli("delete", "--from", "k", "--to", "k%05d" % (mb * 3 // 4), "--yes").returncode:
        give_up("could not delete")
    time.sleep(40)
    refusal = failure(Conn(PORT).one(put(b"z", b"v")))
    judge(bool(refusal), f"40 s after {mb * 3 // 4} of {mb} MB were deleted, a put gives: {refusal or 'success'}")
finally:
    for node in nodes:
        os.killpg(node.pid, signal.SIGKILL)
        node.wait()
    for i in range(3):
        subprocess.run(["umount", "-l", f"{d}/n{i}"])
    shutil.rmtree(d)

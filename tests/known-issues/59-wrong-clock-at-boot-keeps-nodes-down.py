"""With TLS, machines that boot with a wrong date stay down for good, although the time service sets it right three
seconds later.

A node whose own certificate is "not valid yet" exits with 2, and so does a proxy. The units in deploy/ never restart
after that code, and do not wait for the clock to be set. A dead battery in the hardware clock is enough, or a
machine that has no such clock. Without TLS the same boot does no harm.

Here three machines and a proxy lose power together. Each is then run as its unit would run it, with a clock that is
two days slow for three seconds.

In the control, the clocks are two hours slow.
"""

# fails always
# passes: control

import os
import shutil
import subprocess
import sys
import tempfile
import time

from rawclient import BIN
from verdict import give_up, judge

SLOW_S = 7200 if sys.argv[1:] == ["control"] else 2 * 86400
MACHINES, PROXY, d = [f"127.0.0.1:{27340 + i}" for i in range(3)], "127.0.0.1:27343", tempfile.mkdtemp()
SLOW_CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && access(FLAG, F_OK) == 0) time->tv_sec -= SLOW_S;
    return result;
}"""


def cli(*args, through=",".join(MACHINES), tls=f"{d}/certs/ann"):
    return subprocess.run(
        [BIN, *args], env=dict(os.environ, RIGHTLINK_CLUSTER=through, RIGHTLINK_TLS=tls), capture_output=True, text=True
    )


def start(address):
    words = (
        ["proxy", "--cluster", ",".join(MACHINES)]
        if address == PROXY
        else ["node", "--dir", f"{d}/{address}", "--join", ",".join(MACHINES), "--cache-mb", "64"]
    )
    running[address] = subprocess.Popen(
        [BIN, *words, "--listen", address, "--tls", f"{d}/certs/machine"],
        stderr=open(f"{d}/{address}.log", "w"),
        env=dict(os.environ, LD_PRELOAD=f"{d}/slow.so"),
    )


def supervise(seconds):
    """Restart=on-failure, RestartPreventExitStatus=2 and RestartSec=1."""
    for _ in range(seconds):
        time.sleep(1)
        for address, process in running.items():
            if process.poll() not in (None, 0, 2):
                start(address)


def stop():
    for process in running.values():
        process.kill(), process.wait()


running = {}
if (
    not shutil.which("cc")
    or subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            f'-DFLAG="{d}/unset"',
            f"-DSLOW_S={SLOW_S}",
            "-o",
            f"{d}/slow.so",
            "-xc",
            "-",
            "-ldl",
        ],
        input=SLOW_CLOCK,
        text=True,
    ).returncode
):
    give_up("this needs a C compiler")
for words in (
    ["init"],
    ["issue", "machine", "--role", "machine", "--host", "127.0.0.1"],
    ["issue", "ann", "--role", "admin"],
):
    cli("cert", *words, "--dir", f"{d}/certs", tls="")
for address in [*MACHINES, PROXY]:
    start(address)
time.sleep(1.5)
if cli("init").returncode or cli("put", "key", "value", through=PROXY).returncode:
    give_up("the cluster did not start")

stop()
open(f"{d}/unset", "w").close()
for address in [*MACHINES, PROXY]:
    start(address)
supervise(3)
os.remove(f"{d}/unset")
supervise(15)

down = {address: process.poll() for address, process in running.items() if process.poll() is not None}
for address in list(down)[:1]:
    print(f"{address}: {open(f'{d}/{address}.log').read().strip()}")
answer = cli("get", "key", through=PROXY)
judge(
    bool(down) or answer.stdout != "value\n",
    f"15 s after the clocks were set right, {len(down)} of 4 processes are down for good (exit codes {list(down.values())}), and `get` exits with {answer.returncode}",
)

"""What the cases share that load a cluster heavily. They keep to a few cores and a fixed time, to spare the others."""

import os
import subprocess

from commands import REFUSED, UNKNOWN
from rawclient import Cluster


def keep_to_cores(first: int, count: int) -> list[int]:
    """Confines this script, and all that it starts from now on, to so many of its cores. Returns them."""
    allowed = sorted(os.sched_getaffinity(0))
    cores = [allowed[nth % len(allowed)] for nth in range(first, first + count)]
    os.sched_setaffinity(0, cores)
    return cores


def output_within(seconds: float, cluster: Cluster, *words: object) -> str | None:
    """Runs a command, and ends it when the time is up, as it may be on a crowded computer. It then returns None.

    Requests may be refused or time out, but any other error, such as a wrong answer, makes the case crash.
    """
    try:
        done = cluster.cli(*words, timeout=seconds)
    except subprocess.TimeoutExpired as late:
        print(f"`{words[0]}` was ended after {seconds} s: {(late.stderr or bytes()).decode()[-250:]}")
        return None
    print(f"`{words[0]}` exited with {done.returncode}: {done.stderr.strip()[-250:]}")
    if done.returncode not in (0, REFUSED, UNKNOWN):
        raise RuntimeError(f"`{words[0]}` exited with {done.returncode}: {done.stdout[-1000:]} {done.stderr[-1000:]}")
    return str(done.stdout)

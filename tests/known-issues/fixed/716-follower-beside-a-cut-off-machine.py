"""The machine that is nearest to `backup --follow` is cut off from the other four. A table is then made again, and filled.
The next points must have the new table.
"""

# passes

import contextlib
import socket
import subprocess
import threading
import time

from partitions import Site
from verdict import judge

OTHERS, RECORDS = [1, 2, 3, 4], 100
# The others are reached at these numbers' addresses, a few milliseconds late.
FAR = [10 + node for node in OTHERS]


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def pass_on(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(0.003)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay(listener, port):
    while True:
        with contextlib.suppress(OSError):
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for source, sink in ends, ends[::-1]:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                in_background(pass_on, source, sink)


with Site() as site, Site(13420) as spare:
    place, everyone = f"{site.dir}/backup", [0, *FAR]
    site.start(0)
    for node, far in zip(OTHERS, FAR, strict=True):
        in_background(relay, socket.create_server(("127.0.0.1", site.port + far)), site.port + node)
        site.start(node, flags=["--advertise", site.address(far)])
    site.until(lambda: site.cli("init", at=everyone).returncode == 0, "the cluster was not founded")
    site.until_well(at=everyone)
    site.cli("table", "create", "loads", "--key", "bytes", at=everyone, check=True)
    follower = subprocess.Popen(site.command("backup", place, "--follow", at=everyone))

    def has(words):
        return words in site.cli("backup", place, "--verify").stdout

    try:
        site.until(lambda: has("every write"), "the follower made no point")
        site.cut([0], OTHERS + FAR)
        drop = ["table", "drop", "loads", "--yes"]
        site.until(lambda: site.cli(*drop, at=FAR).returncode in (0, 2), "the table was not dropped")
        site.cli("table", "create", "loads", "--key", "bytes", at=FAR, check=True)
        lines = "".join(f"load-{n},v\n" for n in range(RECORDS))
        site.cli("import", "--table", "loads", input=lines, at=FAR, check=True)
        site.until(lambda: has(f"holds {RECORDS} records"), "the follower did not store the records", seconds=90)
    finally:
        follower.kill()
        follower.wait()
    spare.found(1)
    restored = spare.cli("restore", place)
    found = spare.cli("count", "--table", "loads").stdout.strip()
judge(found != str(RECORDS), f"the restore exited with {restored.returncode}, and gave {found or 0} of {RECORDS} records")

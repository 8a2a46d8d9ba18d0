"""All machines are paused for longer than a put's timeout, and resume with the same time of day. They cannot tell, and take the put.
Once their clocks are set right, each must log `clock_gap`, and refuse another put with the same deadline.
"""

# passes

from clocks import Suspender
from partitions import Site
from rawclient import Conn, failure, get, num, put, varint
from verdict import give_up, judge

PORT, PAUSE_S, NOT_AFTER, RUN = 13540, 21, 40, 42
clocks = Suspender()

with Site(PORT) as site:
    site.found(3, env=clocks.env)
    conn = Conn(PORT)
    now = conn.insist(get(b"key"))
    last_stamp = now[2] + 1000 * (PAUSE_S - 1)
    deadline = num(NOT_AFTER, last_stamp) + varint(RUN << 3 | 1) + now[RUN]
    with clocks.suspended(site.running.values(), PAUSE_S, stops_date=True):
        pass
    conn = Conn(PORT)
    conn.insist(put(b"key", b"unnoticed") + deadline)
    if any("clock_gap" in site.log(node) for node in range(3)):
        give_up("the machines have noticed the pause")
    clocks.set_date_right()
    site.until(lambda: site.cli("put", "key", "confirmed").returncode == 0, "no put was confirmed")
    refusal = failure(conn.one(put(b"key", b"given up") + deadline))
    if conn.insist(get(b"key"))[2] >= last_stamp:
        give_up("the deadline has passed by the machines' own clocks too")
    stored, silent = site.ask("get", "key").stdout.strip(), [node for node in range(3) if "clock_gap" not in site.log(node)]
judge(stored != "confirmed" or silent, f"the late put was told {refusal}, the key has {stored!r}, and {silent} logged no gap")

"""Twenty callers of one proxy present invented receipts. Two others then show a true rollback, which must raise the alarm.

The script is the proxy. Without TLS, a connection from loopback may speak for callers.
"""

# passes

from computers import Site
from rawclient import Conn, blob, get, num, parse
from verdict import judge

PORT, RECEIPT, CALLER = 12400, 24, 14

with Site(watermarks=True) as site:

    def start() -> None:
        for machine in "abc":
            site.start(machine)
        site.until_well()

    def write(value: str) -> bytes:
        site.put("key", value)
        return site.until(lambda: Conn(PORT).one(get(b"key")).get(RECEIPT), "no receipt came")

    def present(caller: int, receipt: bytes) -> None:
        lookup = get(b"key") + blob(RECEIPT, receipt) + num(CALLER, caller)
        site.until(lambda: "rolled back" in str(proxy.one(lookup)), "the receipt was not refused")

    def is_raised() -> bool:
        return "Rolled back" in site.cli("status").stdout

    site.found()
    site.stop(*"abc")
    for disk in [*"abc", *(f"computer-{machine}" for machine in "abc")]:
        site.copy(disk, f"image-{disk}")
    start()
    first, second = write("one"), write("two")
    site.kill(*"abc")
    for machine in "abc":
        site.copy(f"image-{machine}", machine)
        site.copy(f"image-computer-{machine}/marks", f"computer-{machine}/marks")
        site.restore_watermark(f"image-computer-{machine}/second-disk", machine)
    start()
    proxy = Conn(PORT)
    for forger in range(1, 21):
        present(forger, first + num(2, parse(first)[2] ^ forger))
    is_false = is_raised()
    present(21, first)
    present(22, second)
    complaint = "the forgers raise the alarm" if is_false else "the forgers silence the alarm"
    judge(is_false or not is_raised(), complaint, "only the true receipts raise the alarm")

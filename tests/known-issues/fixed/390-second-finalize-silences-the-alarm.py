"""A cluster goes back to images from before `upgrade finalize`, and is finalized again. A lost receipt must raise the alarm.

With `invented`, the receipt has another tag, and must raise none.
"""

# passes
# passes: tls
# passes: tls invented

import json
import os
import sys

from certclient import Secure
from computers import Site
from rawclient import BIN, Conn, blob, get, num, parse
from verdict import judge

PORT, TAG_BITS = 12400, 22

with Site(watermarks=True) as site:
    flags: dict[str, list[str]] = {machine: [] for machine in "abc"}

    def connect() -> Conn:
        return Secure(PORT, os.environ["RIGHTLINK_TLS"]) if "tls" in sys.argv else Conn(PORT)

    def issue(name: str, *words: str) -> str:
        return site.cli("cert", "issue", name, "--dir", f"{site.dir}/certs", "--role", *words).stdout.strip()

    def start(order: str) -> None:
        for machine in order:
            site.start(machine, flags=flags[machine])

    def tagged_receipt() -> bytes:
        receipt = connect().one(get(b"key")).get(24, b"")
        return receipt if all(divmod(parse(receipt).get(2, 0), 1 << TAG_BITS)) else b""

    def finalize() -> None:
        site.until_well()
        site.until(lambda: site.cli("upgrade", "finalize", "--yes").returncode == 0, "it was not finalized")
        site.until(tagged_receipt, "receipts have no tags")

    if "tls" in sys.argv:
        site.cli("cert", "init", "--dir", f"{site.dir}/certs")
        flags = {machine: ["--tls", issue(machine, "machine", "--host", "localhost,127.0.0.1")] for machine in "abc"}
        os.environ["RIGHTLINK_TLS"] = issue("ann", "admin")
    site.program = os.environ["PREVIOUS_PROGRAM"]
    start("abc")
    site.until(lambda: site.cli("init").returncode == 0, "the cluster was not founded")
    site.until_well()
    os.environ["RIGHTLINK_CLUSTER_ID"] = json.loads(site.cli("status", "--json").stdout)["cluster"]
    site.stop(*"abc")
    disks = [*"abc", *(f"computer-{machine}" for machine in "abc")]
    for disk in disks:
        site.copy(disk, f"image-{disk}")

    site.program = BIN
    start("abc")
    finalize()
    site.put("key", "lost")
    receipt = site.until(tagged_receipt, "no receipt came")
    if "invented" in sys.argv:
        receipt += num(2, parse(receipt)[2] ^ 1)
    site.kill(*"abc")
    for machine in "abc":
        site.copy(f"image-{machine}", machine)
        site.copy(f"image-computer-{machine}/marks", f"computer-{machine}/marks")
        site.restore_watermark(f"image-computer-{machine}/second-disk", machine)
    start("cba")
    finalize()
    lookup = get(b"key") + blob(24, receipt)
    site.until(lambda: "rolled back" in str(connect().one(lookup)), "the receipt was not refused")
    is_raised = "Rolled back" in site.cli("status").stdout
said = "`status` raises the alarm" if is_raised else "`status` raises no alarm"
judge(is_raised == ("invented" in sys.argv), said, said)

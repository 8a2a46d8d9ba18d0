"""Two members of three run on behind a partition while their loss is accepted. They refuse a request that carries the
number of that recovery, and report it in their log, their metrics and `status`.
"""

# passes

import struct
import time
import urllib.request

import rawclient as raw
from partitions import OPERATOR, Site
from patience import eventually
from verdict import fail, judge

RECEIPT, RECOVERY_IN_RECEIPT, RECOVERY = 24, 4, 25
LOOKUP = raw.get(struct.pack(">IQ", 1, 1) + b"p")
with Site() as site:
    site.found(6)
    site.cli("put", "1/1/p", "old", check=True)
    located = site.cli("locate", "1/1/p", "--json", check=True).stdout
    old = [node for node in range(6) if site.address(node) in located][:2]
    others = [node for node in range(6) if node not in old]
    time.sleep(1)
    site.cut(old, [*others, OPERATOR])
    if (done := site.accept_loss(at=others)).returncode:
        fail("the recovery did not finish: " + done.stderr)
    site.until(lambda: site.cli("put", "1/1/p", "new", at=others).returncode == 0, "the put was not acknowledged")
    receipt = site.until(lambda: raw.Conn(site.port + others[0]).one(LOOKUP).get(RECEIPT), "no receipt was given")
    told = raw.num(RECOVERY, raw.parse(receipt).get(RECOVERY_IN_RECEIPT, 0))
    # An operator who reaches both sides needs no client's word.
    site.heal(OPERATOR)
    site.cut(others, [OPERATOR])

    site.until(lambda: site.cli("get", "1/1/p", at=old).stdout.strip() == "old", "the two did not run on")
    refusals = [raw.failure(raw.Conn(site.port + node).ask(LOOKUP + told)) for node in old]

    def metrics(node: int) -> str:
        return urllib.request.urlopen(f"http://{site.address(node)}/metrics").read().decode()

    def signs() -> dict[str, bool]:
        return {
            "refusal": all("has not heard of recovery" in (refusal or "") for refusal in refusals),
            "metric": any("rightlink_recovery_missed 1" in metrics(node) for node in old),
            "problem": "Unaware of a recovery" in site.cli("status", at=old).stdout,
            "log event": any("recovery_missed" in site.log(node) for node in old),
        }

    seen = eventually(signs, lambda seen: all(seen.values()))
    judge(not all(seen.values()), f"a client that knew of the recovery got {refusals}, and there was {seen}")

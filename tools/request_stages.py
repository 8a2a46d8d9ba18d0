"""Where a request's time goes inside the nodes, from the lines that they log at the level `debug`.

| Stage | From | Until |
|---|---|---|
| `queued` | it is read from its socket | the machine takes it |
| `served` | then | the machine answers, after a round or a commit |
| `returned` | then | the answer is encoded for the socket |

The rest of a client's latency is spent in sockets and in the client.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path

STEPS = {"queued": ("arrived", "taken"), "served": ("taken", "answered"), "returned": ("answered", "encoded")}
DELAYS = ("long_turn", "slow_sync")


def events(log: Path, since: float) -> Iterator[tuple[float, dict[str, str]]]:
    """Yields the time and the fields of each event in a node's log."""
    for line in log.read_text(errors="replace").splitlines():
        fields = dict(re.findall(r'(\w+)="?([^"\s]+)', line))
        if "event" in fields:
            at = datetime.fromisoformat(line.split()[0].replace("Z", "+00:00")).timestamp()
            if at >= since:
                yield at, fields


def summary(logs: Iterable[Path], since: float) -> dict[str, float]:
    """Returns the median and p99 of each stage in milliseconds, and the number and the longest of each kind of delay."""
    spans, delays = defaultdict(list), defaultdict(list)
    for log in logs:
        requests: dict[str, dict[str, float]] = defaultdict(dict)
        for at, fields in events(log, since):
            if fields["event"] == "stage":
                requests[fields["request"]][fields["stage"]] = at
            elif fields["event"] in DELAYS:
                delays[fields["event"]].append(float(fields["ms"]))
        for times in requests.values():
            kind = "write" if "write" in times else "read"
            if kind in times:
                times["arrived"] = times[kind]
            for stage, (first, last) in STEPS.items():
                if first in times and last in times and kind in times:
                    spans[f"{kind}_{stage}"].append((times[last] - times[first]) * 1000)
    figures: dict[str, float] = {}
    for name, values in sorted(spans.items()):
        values.sort()
        figures |= {f"{name}_p50": values[len(values) // 2], f"{name}_p99": values[len(values) * 99 // 100]}
    for name in DELAYS:
        figures |= {f"{name}s": len(delays[name]), f"{name}_max": max(delays[name], default=0)}
    return figures

"""Where a request's time goes inside the nodes, from the lines that they log at the level `debug`.

| Stage | From | Until |
|---|---|---|
| `queued` | it is read from its socket | the machine takes it |
| `served` | then | the machine answers, after a round or a commit |
| `returned` | then | the answer is encoded for the socket |
| `whole` | it is read from its socket | then |

The rest of a client's latency is spent in sockets and in the client.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from datetime import datetime
from pathlib import Path

STEPS = {"queued": ("arrived", "taken"), "served": ("taken", "answered"), "returned": ("answered", "encoded")}
STEPS |= {"whole": ("arrived", "encoded")}
DELAYS = ("long_turn", "slow_sync")


def events(log: Path, since: float) -> Iterator[tuple[float, dict[str, str]]]:
    """Yields the time and the fields of each event in a node's log."""
    for line in log.read_text(errors="replace").splitlines():
        fields = dict(re.findall(r'(\w+)="?([^"\s]+)', line))
        # A loss of power may leave a line torn.
        if "event" in fields and (stamp := re.match(r"(\d{4}-[-\d]{5}T[:.\d]{8,})Z ", line)):
            at = datetime.fromisoformat(f"{stamp[1]}+00:00").timestamp()
            if at >= since:
                yield at, fields


def samples(logs: Iterable[Path], since: float, until: float = math.inf) -> dict[str, list[float]]:
    """Returns the milliseconds of each stage of the requests that were timed, and of each delay."""
    spans = defaultdict(list)
    for log in logs:
        requests: dict[str, dict[str, float]] = defaultdict(dict)
        for at, fields in events(log, since):
            if at > until:
                break
            if fields["event"] == "stage":
                requests[fields["request"]][fields["stage"]] = at
            elif fields["event"] in DELAYS:
                spans[fields["event"]].append(float(fields["ms"]))
        for times in requests.values():
            kind = "write" if "write" in times else "read"
            if kind in times:
                times["arrived"] = times[kind]
            for stage, (first, last) in STEPS.items():
                if first in times and last in times and kind in times:
                    spans[f"{kind}_{stage}"].append(round((times[last] - times[first]) * 1000, 3))
    return spans


def summary(parts: Iterable[Mapping[str, list[float]]]) -> dict[str, float]:
    """Returns the median and p99 of each stage in milliseconds, and the number and the longest of each kind of delay."""
    spans: dict[str, list[float]] = defaultdict(list)
    for part in parts:
        for name, values in part.items():
            spans[name] += values
    delays = {name: spans.pop(name, []) for name in DELAYS}
    figures: dict[str, float] = {}
    for name, values in sorted(spans.items()):
        values.sort()
        figures |= {f"{name}_p50": values[len(values) // 2], f"{name}_p99": values[len(values) * 99 // 100]}
    for name, values in delays.items():
        figures |= {f"{name}s": len(values), f"{name}_max": max(values, default=0)}
    return figures

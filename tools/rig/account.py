"""Where the time of a step went, as a row of a table. journal/where-the-time-goes.md explains the columns."""

import statistics
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from .usage import Rates

HEADINGS = [
    "Step",
    "Took, s",
    "Half; 90%; the last had finished, s",
    "Request: median; p99, ms",
    "Within a node: median; p99, ms",
    "Computing; sending; disk; other programs; stolen; idle, %",
    "Waiting for a core, % of running",
    "Disk busy, %; MB/s written; MB/s sent",
    "The last tenth against the others",
]
# What may set the last machines apart, and how it is written.
CAUSES = {
    "slowness": "a fixed loop {:.1f} against {:.1f} ms",
    "stolen_cores": "stolen {:.2f} against {:.2f} cores",
    "cores": "used {:.2f} against {:.2f} cores",
    "queued": "{:.2f} against {:.2f} threads queued",
    "disk_busy": "disk busy {:.0%} against {:.0%}",
}


class Machine(NamedTuple):
    """One machine's part in a step. It is ranked by its `lateness`, and `finished` is None if it had no task of its own."""

    finished: float | None
    lateness: float | None
    serves: bool
    slowness: float
    seconds: Sequence[tuple[int, Rates]]


def slowness() -> float:
    """Returns the milliseconds of processor time that a fixed loop takes here."""

    def once() -> float:
        began = time.thread_time()
        sum(number * number for number in range(200_000))
        return 1000 * (time.thread_time() - began)

    return min(once() for _ in range(5))


def mean(seconds: Iterable[tuple[int, Rates]]) -> Rates:
    rates = [each for _, each in seconds]
    return {name: statistics.fmean(each.get(name, 0) for each in rates) for name in set[str]().union(*rates)}


def work_ended(seconds: Sequence[tuple[int, Rates]]) -> int | None:
    """Returns when a machine had done nineteen twentieths of the computing that it did beyond that of its idlest second."""
    idlest = min((rates["computing"] for _, rates in seconds), default=0)
    left = 0.95 * sum(rates["computing"] - idlest for _, rates in seconds)
    for at, rates in seconds:
        left -= rates["computing"] - idlest
        if left <= 0:
            return at
    return None


def spread(values: Iterable[float]) -> list[float]:
    """Returns the least values that half, 90% and all of these do not exceed."""
    ranked = sorted(values)
    return [ranked[(len(ranked) * tenths - 1) // 10] for tenths in (5, 9, 10)] if ranked else []


def shares(spent: Rates) -> Rates:
    """Divides all the time of a machine's cores, in percent."""
    parts = {
        "computing": spent["computing"],
        "sending": spent["sending"],
        "disk": spent["disk_calls"] + spent["disk_wait_cores"],
        "other": max(0, spent["cores"] - spent["computing"] - spent["sending"] - spent["disk_calls"]),
        "stolen": spent["stolen_cores"],
        "idle": spent["idle_cores"],
    }
    return {name: 100 * part / sum(parts.values()) for name, part in parts.items()}


def last_against_others(machines: Mapping[int, Machine]) -> dict[str, Any]:
    ranked = sorted((machine.lateness, index) for index, machine in machines.items() if machine.lateness is not None and machine.seconds)
    if len(ranked) < 2:
        return {}
    costs = [mean(machines[index].seconds) | {"slowness": machines[index].slowness} for _, index in ranked]
    cut = len(ranked) * 9 // 10
    causes = {name: [statistics.fmean(each[name] for each in part) for part in (costs[cut:], costs[:cut])] for name in CAUSES}
    return {"machines": [index for _, index in ranked[cut:]], "lateness": spread(late for late, _ in ranked), "causes": causes}


def account(start: float, end: float, machines: Mapping[int, Machine]) -> dict[str, Any]:
    """The shares are of the time until 90% of the machines had finished."""
    finished = spread(machine.finished - start for machine in machines.values() if machine.finished is not None)
    until = start + finished[1] if finished else end
    result = {"took_s": end - start, "finished_s": finished, "last": last_against_others(machines)}
    for side, serves in [("servers", True), ("generators", False)]:
        seconds = [second for machine in machines.values() if machine.serves == serves for second in machine.seconds]
        if spent := mean(second for second in seconds if second[0] < until + 1):
            result[side] = {"shares": shares(spent), "mean": spent}
    return result


def row(step: str, spent: Mapping[str, Any], requests: Mapping[str, Any]) -> str:
    """`requests` is the generator's report, if the step had one, with its `stages`."""

    def figures(values: Iterable[float | None]) -> str:
        return "; ".join(f"{value:,.0f}" if value >= 10 else f"{value:.2g}" for value in values if value is not None)

    servers, stages = spent.get("servers"), requests.get("stages", {})
    within = [f"{kind} {figures([stages[f'{kind}_whole_p50'], stages[f'{kind}_whole_p99']])}" for kind in ("read", "write") if f"{kind}_whole_p50" in stages]
    cells = [step, figures([spent["took_s"]]), figures(spent["finished_s"]), figures(map(requests.get, ["p50_ms", "p99_ms"])), ", ".join(within)]
    if servers:
        each = servers["mean"]
        running = max(each["computing"] + each["sending"] + each["disk_calls"], 0.01)
        cells += ["; ".join(f"{share:.0f}" for share in servers["shares"].values()), f"{100 * each['queued'] / running:.0f}"]
        cells += [figures([100 * each["disk_busy"], each["megabytes_written"], each["megabytes_sent"]])]
    else:
        cells += ["", "", ""]
    cells += [", ".join(CAUSES[name].format(*pair) for name, pair in spent["last"].get("causes", {}).items())]
    return f"| {' | '.join(cells)} |"


def table(rows: Iterable[str]) -> str:
    return "\n".join([f"| {' | '.join(HEADINGS)} |", "|---" * len(HEADINGS) + "|", *rows])

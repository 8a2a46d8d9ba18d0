"""Every machine of a cluster is dead, or has come back without its volume, so every key is refused. No alert of
deploy/alerts.yml pages anyone.

All the paging rules but one need a series from a living member. That one, RightlinkUnwatched, is silenced by any
target that is up in any job whose name begins with "rightlink". What is left are tickets, which "can wait for the
morning".

  proxy   The machines are killed. A proxy is scraped too, by the job that deploy/prometheus.yml gives for it.
  two     The machines are killed. A second cluster is scraped too, with "one job for each cluster".
  empty   The machines are restarted on empty directories, as when their volumes are not mounted. Nothing else is scraped.

In the control, the machines are killed, and nothing else is scraped. It needs `prometheus` on the PATH.
"""

# fails always: proxy
# passes: control

import json
import os
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from rawclient import Cluster
from verdict import give_up, judge

CASE, PORT, OTHER, PROXY, WEB, PATIENCE_S = sys.argv[-1], 27310, 27320, 27330, 27331, 100


def ask(path):
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{WEB}/api/v1/{path}", timeout=5))["data"]


def targets_up():
    try:
        return sum(target["health"] == "up" for target in ask("targets")["activeTargets"])
    except OSError:
        return 0


rules = Path(__file__).resolve().parents[2] / "deploy/alerts.yml"

with ExitStack() as stack:

    def background(process):
        stack.callback(process.wait), stack.callback(process.kill)

    def job(name, port):
        return {
            "job_name": name,
            "http_sd_configs": [{"url": f"http://127.0.0.1:{p}/targets"} for p in (port, port + 1)],
        }

    cluster = stack.enter_context(Cluster(PORT, 3, "--cache-mb", 64))
    jobs, expected = [job("rightlink", PORT)], 3
    if CASE == "proxy":
        background(cluster.spawn("proxy", "--listen", f"127.0.0.1:{PROXY}"))
        jobs, expected = (
            jobs + [{"job_name": "rightlink-proxies", "static_configs": [{"targets": [f"127.0.0.1:{PROXY}"]}]}],
            4,
        )
    if CASE == "two":
        stack.enter_context(Cluster(OTHER, 3, "--cache-mb", 64))
        jobs, expected = jobs + [job("rightlink-test", OTHER)], 6
    config = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [os.path.abspath(rules)],
        "scrape_configs": jobs,
    }
    Path(cluster.dir, "prometheus.yml").write_text(json.dumps(config))
    background(
        subprocess.Popen(
            [
                "prometheus",
                f"--config.file={cluster.dir}/prometheus.yml",
                f"--storage.tsdb.path={cluster.dir}/tsdb",
                f"--web.listen-address=127.0.0.1:{WEB}",
            ],
            stderr=subprocess.DEVNULL,
        )
    )
    deadline = time.time() + 40
    while targets_up() < expected:
        if time.time() > deadline:
            give_up("Prometheus did not find its targets")
        time.sleep(0.5)
    cluster.cli("put", "key", "value", check=True)

    for i in range(3):
        cluster.kill(i)
    if CASE == "empty":
        time.sleep(1)
        seeds = ",".join(f"127.0.0.1:{p}" for p in cluster.ports)
        for p in cluster.ports:
            background(
                cluster.spawn(
                    "node", "--dir", f"{cluster.dir}/unmounted-{p}", "--listen", f"127.0.0.1:{p}", "--join", seeds
                )
            )
    began, pages = time.time(), set()
    while not pages and time.time() - began < PATIENCE_S:
        time.sleep(2)
        alerts = [(a["labels"]["severity"], a["labels"]["alertname"], a["state"]) for a in ask("alerts")["alerts"]]
        pages = {name for severity, name, state in alerts if (severity, state) == ("page", "firing")}
    waited = time.time() - began
    if cluster.cli("get", "key", "--timeout", "1s").returncode != 3:
        give_up("the cluster still serves")
    if pages:
        judge(False, f"{', '.join(sorted(pages))} paged after {waited:.0f} s")
    if any(severity == "page" for severity, _, _ in alerts):
        judge(False, f"a page is pending: {sorted(set(alerts))}")
    judge(
        True,
        f"every key was refused for {waited:.0f} s, and no page is firing or pending. There is only {sorted(set(alerts))}",
    )

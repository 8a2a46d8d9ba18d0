import os
import re
import subprocess
import sys
import time
from pathlib import Path

from cluster import PATIENCE_S, PROGRAM, Cluster, insist
from rig import forget_marks, output_of

from rightlink import Key

RECIPES = (Path(__file__).parents[3] / "docs/recipes.md").read_text()
REBOOT_SCRIPT, REBOOT_TRANSCRIPT = re.findall(r"(?s)```\w+\n(.*?)```", RECIPES.partition("\n## A rolling reboot\n")[2])
# This stands in for ssh. It asks the test to stop the host's node, and returns when that is done.
SSH = 'ssh() { echo "stop $1"; read -r stopped; }\n'


def test_each_recipe_prints_what_the_page_shows(cluster: Cluster, tmp_path: Path) -> None:
    for command in re.findall(r"(?m)^rightlink (.*)", RECIPES.partition("\n## ")[0]):
        cluster.run(*command.split())
    environment = os.environ | {"RIGHTLINK_CLUSTER": f"{cluster.id}@{','.join(cluster.addresses)}"}
    opening, *programs = re.findall(r"(?s)```python\n(.*?)```", RECIPES)
    outputs = re.findall(r"(?s)```text\n(.*?)```", RECIPES)
    assert programs
    for program, output in zip(programs, outputs, strict=True):
        # The tracking page only reads, and says by how many seconds any machine's answer may be behind.
        current_at = time.monotonic() + sum(map(int, re.findall(r"max_staleness=timedelta\(seconds=(\d+)\)", program)))
        while True:
            may_be_behind = time.monotonic() < current_at
            printed = output_of([sys.executable, "-c", opening + program], env=environment, cwd=tmp_path).strip()
            if printed == output.strip() or not may_be_behind:
                break
        assert printed == output.strip()


def start_reboots(cluster: Cluster, hosts: list[str]) -> subprocess.Popen[str]:
    environment = os.environ | {"RIGHTLINK_CLUSTER": cluster.address, "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"}
    command = ["timeout", str(PATIENCE_S * len(hosts)), "sh", "-c", SSH + REBOOT_SCRIPT, "reboot-all", *hosts]
    return subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, bufsize=1)


def test_the_rolling_reboot_waits_for_each_machine_and_loses_nothing(cluster: Cluster) -> None:
    """A node stays down until the script has been told to wait for it, so nothing depends on how long a step takes."""
    printed: list[str] = []
    stored: dict[Key, bytes] = {}
    down: int | None = None

    with start_reboots(cluster, cluster.addresses) as script, cluster.client() as client:
        assert script.stdin and script.stdout
        for line in script.stdout:
            if line.startswith("stop "):
                assert down is None, "the script did not wait for the last machine"
                down = cluster.addresses.index(line.split()[1])
                cluster.kill_one(down)
                forget_marks(cluster.id)
                # The two others must serve, although they may have rebooted too.
                scan = {Key(17, down, "1Z0"): b"in"}
                insist(client, scan)
                stored |= scan
                print(file=script.stdin)
            elif line.endswith(" is rebooting\n"):
                printed.append(line.strip())
            elif down is not None and "do not reboot" in line:
                cluster.local("start", "--node", down)
                down = None
        assert script.wait() == 0 and down is not None
        cluster.local("start", "--node", down)
        assert dict(client.scan(Key(17), Key(18))) == stored

    command, *shown = REBOOT_TRANSCRIPT.splitlines()
    addresses = dict(zip(re.findall(r"10\.\S+", command), cluster.addresses, strict=True))
    assert printed == [" ".join(addresses.get(word, word) for word in line.split()) for line in shown]


def test_the_rolling_reboot_stops_at_a_misspelt_host(cluster: Cluster) -> None:
    with start_reboots(cluster, ["misspelt", *cluster.addresses]) as script:
        output, _ = script.communicate()
    assert script.returncode == 2 and "no machine has" in output and "is rebooting" not in output

import os
import re
import sys
import time
from pathlib import Path

from cluster import Cluster
from rig import output_of

RECIPES = (Path(__file__).parents[3] / "docs/recipes.md").read_text()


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

import os
import re
import sys
from pathlib import Path

from cluster import Cluster
from rig import output_of

GUIDE = Path(__file__).parents[3] / "docs/guide.md"


def test_the_examples_of_the_guide_print_what_they_stored(cluster: Cluster) -> None:
    cluster.run("set", "parcel-index", "on")
    environment = os.environ | {"RIGHTLINK_CLUSTER": f"{cluster.id}@{','.join(cluster.addresses)}"}
    examples = re.findall(r"(?s)```python\n(.*?)```", GUIDE.read_text())
    assert examples
    for example in examples:
        assert "belt 2" in output_of([sys.executable, "-c", example], env=environment)

"""`import` exits with 0, and stores other records than its input says."""

# passes: joined
# passes: edited
# passes: padded
# passes: rounded

import json
import sys

from partitions import Site
from verdict import judge

TIME, IS_CONTROL = "2027-01-02T08:00:00Z", "control" in sys.argv


def stored():
    return [json.loads(line) for line in site.cli("scan", "--json", check=True).stdout.splitlines()]


def joined():
    """Two files are joined, and the second has its further columns in another order."""
    second = ("weight,belt", "20,4") if IS_CONTROL else ("belt,weight", "4,20")
    text = f"depot,time,parcel,weight,belt\n1,{TIME},A,20,4\ndepot,time,parcel,{second[0]}\n1,{TIME},B,{second[1]}\n"
    return text, "keep", lambda: [json.loads(record["value"])["weight"] for record in stored()] == ["20", "20"]


def edited():
    """An export is copied to depot 2 by changing `depot`. A parcel that is not UTF-8 has given one line a `key_hex`."""
    site.cli("put", f"1/{TIME}/" + ("cafe" if IS_CONTROL else r"caf\xe9"), "old", check=True)
    text = "".join(json.dumps(record | {"depot": 2, "value": "new"}) + "\n" for record in stored())
    return text, "drop", lambda: [(record["depot"], record["value"]) for record in stored()] == [(1, "old"), (2, "new")]


def padded():
    """An export gets a column whose name ends in a blank, and is saved with only the quotes that CSV needs."""
    text = f"depot,time,parcel,value,key_hex,value_hex,Note{'' if IS_CONTROL else ' '}\n1,{TIME},A,  v ,,,\n"
    return text, "drop", lambda: stored()[0]["value"] == "  v "


def rounded():
    """A program has read two long ids as floating point numbers, and writes them as JSON."""
    ids = [n if IS_CONTROL else float(n) for n in (340434161094000001, 340434161094000002)]
    text = "".join(json.dumps({"depot": 1, "time": TIME, "parcel": n, "value": "v"}) + "\n" for n in ids)
    return text, "drop", lambda: len(stored()) == 2


with Site() as site:
    site.found(3)
    text, extra, is_right = globals()[sys.argv[1]]()
    code = site.cli("import", "--extra-fields", extra, input=text).returncode
    judge(code == 0 and not is_right(), f"import exited with {code}, and the store has {stored()}")

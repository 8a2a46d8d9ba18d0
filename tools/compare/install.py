"""Builds or installs each program of the comparison, and says where it is. A second call is quick."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
BUILT = ROOT / "target/compare"
# The first commit at which the whole system ran and could be measured, before any tuning.
BASELINE_COMMIT = "cf68eff"


def call(*command, cwd=ROOT):
    subprocess.run(command, cwd=cwd, check=True, stdout=sys.stderr)


def cargo(source, target, package):
    call("cargo", "build", "--quiet", "--release", "--package", package, "--target-dir", target, cwd=source)
    return target / "release"


def rightlink():
    return cargo(ROOT, ROOT / "target", "rightlink-cli") / "rightlink"


def baseline():
    source = BUILT / BASELINE_COMMIT
    if not source.exists():
        archive = subprocess.run(["git", "archive", BASELINE_COMMIT], cwd=ROOT, capture_output=True)
        if archive.returncode:
            sys.exit(f"commit {BASELINE_COMMIT} is not here. Build it elsewhere, and give its program as --baseline")
        source.mkdir(parents=True)
        subprocess.run(["tar", "-x"], cwd=source, input=archive.stdout, check=True)
    return cargo(source, source / "target", "rightlink-cli") / "rightlink"


def generator():
    return cargo(HERE / "generator", BUILT, "rightlink-compare") / "rightlink-compare"


def etcd():
    if not shutil.which("go"):
        sys.exit("etcd is built from source, and needs Go. Install it, or leave etcd out with --only")
    call("go", "build", "-o", BUILT / "etcd", ".", cwd=HERE / "etcd")
    return BUILT / "etcd"


def postgres():
    """The folder with the newest PostgreSQL's programs."""

    def installed():
        return [initdb.parent for initdb in Path("/usr/lib/postgresql").glob("*/bin/initdb")]

    if not installed():
        sudo = ["sudo"] if os.geteuid() else []
        call(*sudo, "apt-get", "update")
        call(*sudo, "apt-get", "install", "--yes", "postgresql")
    return max(installed(), key=lambda folder: float(folder.parent.name))

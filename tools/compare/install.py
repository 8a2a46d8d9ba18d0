"""Builds or installs each program of the comparison, and says where it is. A second call is quick."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
BUILT = ROOT / "target/compare"
# The last release, and the first commit at which the whole system ran and could be measured.
EARLIER = {"released": "49cb1986", "first": "cf68eff"}


def call(*command, cwd=ROOT):
    subprocess.run(command, cwd=cwd, check=True, stdout=sys.stderr)


def cargo(source, target, package):
    call("cargo", "build", "--quiet", "--release", "--package", package, "--target-dir", target, cwd=source)
    return target / "release"


def rightlink(given):
    return given.resolve(strict=True) if given else cargo(ROOT, ROOT / "target", "rightlink-cli") / "rightlink"


def earlier(name):
    commit = EARLIER[name]
    source = BUILT / commit
    if not source.exists():
        archive = subprocess.run(["git", "archive", commit], cwd=ROOT, capture_output=True)
        if archive.returncode:
            sys.exit(f"commit {commit} is not here. Build it elsewhere, and give its program as --{name}")
        source.mkdir(parents=True)
        subprocess.run(["tar", "-x"], cwd=source, input=archive.stdout, check=True)
    return cargo(source, source / "target", "rightlink-cli") / "rightlink"


def generator(given):
    return given.resolve(strict=True) if given else cargo(HERE / "generator", BUILT, "rightlink-compare") / "rightlink-compare"


def etcd():
    if not shutil.which("go"):
        sys.exit("etcd is built from source, and needs Go. Install it, or leave etcd out with --only")
    call("go", "build", "-o", BUILT / "etcd", ".", cwd=HERE / "etcd")
    return BUILT / "etcd"


def valkey():
    """The folder with Valkey's programs."""
    if found := shutil.which("valkey-server"):
        return Path(found).parent
    if not (BUILT / "valkey").exists():
        if not shutil.which("micromamba"):
            sys.exit("Install `valkey-server`, or `micromamba`, which can fetch it. Or leave Valkey out with --only")
        call("micromamba", "create", "--quiet", "--yes", "-p", BUILT / "valkey", "-c", "conda-forge", "valkey-server")
    return BUILT / "valkey/bin"


def nodelay():
    BUILT.mkdir(parents=True, exist_ok=True)
    call("cc", "-shared", "-fPIC", "-o", BUILT / "nodelay.so", HERE / "nodelay.c")
    return BUILT / "nodelay.so"


def postgres():
    """The folder with the newest PostgreSQL's programs."""

    def installed():
        return [initdb.parent for initdb in Path("/usr/lib/postgresql").glob("*/bin/initdb")]

    if not installed():
        sudo = ["sudo"] if os.geteuid() else []
        call(*sudo, "apt-get", "update")
        call(*sudo, "apt-get", "install", "--yes", "postgresql")
    return max(installed(), key=lambda folder: float(folder.parent.name))

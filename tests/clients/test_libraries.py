"""Runs the Go and the Java library's own tests, which need a cluster with an atomic table and the parcel index."""

import re
import subprocess

import pytest
from cluster import Cluster
from libraries import ENVIRONMENT, JAVA, TARGET

JUNIT = ["org.junit.platform.console.ConsoleLauncher", "execute", "--fail-if-no-tests", "--disable-ansi-colors"]
TESTS = {"go": [TARGET / "go/tests", "-test.v"], "java": [*JAVA, *JUNIT, "--select-class=rightlink.ClientTest"]}


@pytest.mark.parametrize("language", TESTS)
def test_a_library_passes_its_own_tests(language):
    with Cluster() as cluster:
        cluster.up()
        cluster.run("table", "create", "moves", "--key", "bytes", "--atomic")
        cluster.run("set", "parcel-index", "on")
        env = ENVIRONMENT | {"RIGHTLINK_CLUSTER": cluster.address, "RIGHTLINK_OF_THE_APP": "1"}
        subprocess.run(TESTS[language], env=env, check=True, timeout=600)


def test_the_examples_of_the_guide_print_what_they_stored(tmp_path):
    go, java = (re.findall(rf"(?s)```{name}\n(.*?)```", (TARGET.parent / "docs/guide.md").read_text())[0] for name in TESTS)
    imports = "".join(f'import "{name}"\n' for name in ["context", "errors", "fmt", "os", "time", "rightlink.example/rightlink"])
    main = "func main() { if err := run(context.Background()); err != nil { panic(err) } }"
    (tmp_path / "main.go").write_text(f"package main\n{imports}{main}\nfunc run(ctx context.Context) error {{\n{go}return nil }}")
    imports = "import java.time.*; import java.util.concurrent.*; import rightlink.*;"
    (tmp_path / "Main.java").write_text(f"{imports} class Main {{ public static void main(String[] a) {{ {java} }} }}")
    with Cluster() as cluster:
        cluster.up()
        env = ENVIRONMENT | {"RIGHTLINK_CLUSTER": cluster.address}
        for stored, command in enumerate([["go", "run", tmp_path / "main.go"], [*JAVA, tmp_path / "Main.java"]], 1):
            assert subprocess.check_output(command, env=env, cwd=TARGET.parent / "clients/go", text=True).count("1Z9 belt 4") == stored

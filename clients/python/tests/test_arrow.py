"""Arrow from the client, and Parquet from the program and from a backup, as other programs read them."""

import asyncio
import io
import subprocess
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import duckdb
import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest
from cluster import PROGRAM, Cluster, insist

from rightlink import AsyncClient, Client, Invalid, Key, Refused, Selection

NOON = datetime(2027, 1, 1, 12, 0, 0, 1, timezone.utc)
MICROS = Key(0, NOON).micros
LAST_DEPOT = 4_000_000_000
ODD = [Key.of(b"\0\0\0\2"), Key(2, NOON, b"\xff"), Key(2, 1 << 63, "wild"), Key.of(b"fleet/van1/position")]
RECORDS = {Key(1, NOON, "1Zé"): b"", **dict.fromkeys(ODD, b"odd"), Key(LAST_DEPOT, NOON, "007"): b'{"belt":4}'}
COLUMNS = {
    "depot": [1, None, 2, None, None, LAST_DEPOT],
    "time": [NOON, None, NOON, None, None, NOON],
    "parcel": ["1Zé", None, None, None, None, "007"],
    "value": list(RECORDS.values()),
    "key": [None, *ODD, None],
}


def scan(*words: object) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([PROGRAM, "scan", *map(str, words)], capture_output=True)


def parquet(*words: object) -> Any:
    done = scan("--parquet", *words)
    assert done.returncode == 0, done.stderr
    return pyarrow.parquet.read_table(io.BytesIO(done.stdout))


def test_other_programs_read_every_kind_of_key_with_the_right_types(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.client() as client:
        insist(client, RECORDS)
        table, stream = client.export().to_arrow(), client.scan().arrow_batches(text=True)
        table.validate(full=True)
        assert table.to_pydict() == COLUMNS and parquet(*cluster.reach()).equals(table)
        assert duckdb.from_arrow(stream).filter("value like '{%'").project("depot, value::json->>'belt'").fetchall() == [(LAST_DEPOT, "4")]
        assert client.export(Selection(depots=[])).to_arrow().equals(table.slice(0, 0))
        assert parquet(*cluster.reach(), "--depots", 9).equals(table.slice(0, 0))
    (file := tmp_path / "all.parquet").write_bytes(scan(*cluster.reach(), "--parquet").stdout)
    for read in duckdb.from_arrow(table), duckdb.read_parquet(str(file)):
        assert list(map(str, read.types)) == ["UINTEGER", "TIMESTAMP WITH TIME ZONE", "VARCHAR", "BLOB", "BLOB"]
        assert read.aggregate("max(depot), max(epoch_us(time))").fetchall() == [(LAST_DEPOT, MICROS)]
    for frame in polars.DataFrame(table), polars.read_parquet(file):
        assert frame.dtypes == [polars.UInt32, polars.Datetime("us", "UTC"), polars.String, polars.Binary, polars.Binary]
        assert frame.to_dict(as_series=False) == COLUMNS
    scans = pandas.read_parquet(file, filters=[("parcel", "==", "007")])
    assert (str(scans.dtypes["depot"]), str(scans.dtypes["time"]), scans["time"][0]) == ("uint32", "datetime64[us, UTC]", NOON)


def test_many_batches_have_each_record_once_although_a_call_fails(cluster: Cluster) -> None:
    records = {Key(3, MICROS + number, f"1Z{number}"): number.to_bytes(4, "big") * 10_000 for number in range(2000)}

    async def read() -> tuple[Any, list[Any]]:
        async with AsyncClient(cluster.addresses, timeout=120) as client:
            return await client.export().to_arrow(), [batch async for batch in client.scan().arrow_batches()]

    with cluster.client() as client:
        insist(client, records)
    table, batches = asyncio.run(read())
    assert len(batches) > 1 and pyarrow.Table.from_batches(batches).equals(table) and parquet(*cluster.reach()).equals(table)
    assert table["value"].to_pylist() == list(records.values())
    with Client(cluster.addresses, timeout=5) as client:
        whole, stream = client.export(), client.scan().arrow_batches()
        stream.read_next_batch()
        for node in range(3):
            cluster.kill_one(node)
        for unfinished in whole.to_arrow, stream.read_all:
            with pytest.raises(Refused):
                unfinished()
        cluster.heal()
        assert whole.to_arrow().equals(table)


def test_what_cannot_be_given_whole_is_an_error(shared: Cluster, client: Client) -> None:
    insist(client, {Key(4, NOON, "a"): b"text", Key(4, NOON, "b"): b"\xff", Key(4, NOON, "c"): b"text"})
    as_text, begun = client.export(Selection(depots=[4])), client.scan(Key(4), Key(5))
    for _ in range(2):
        with pytest.raises(Invalid, match="4/2027-01-01T12:00:00.000001Z/b is not text"):
            as_text.to_arrow(text=True)
    next(begun)
    for misuse in begun.to_arrow, as_text.to_arrow, lambda: list(as_text):
        with pytest.raises(RuntimeError, match="make a new"):
            misuse()
    failed = scan(*shared.reach(), "--depots", 4, "--parquet", "--text")
    assert failed.returncode == 2 and b"is not text" in failed.stderr and not failed.stdout.endswith(b"PAR1")


def test_a_backup_gives_what_the_cluster_gave_at_each_point(cluster: Cluster, tmp_path: Path) -> None:
    (key_file := tmp_path / "key").write_text("ab" * 32)
    backup, since = [tmp_path / "backup", "--key-file", key_file], ["--since", "2027-01-01T12:00:00.000050Z"]
    selections: list[Any] = [[], ["--limit", 3], ["--depots", "2,5", *since], ["--from", "5", "--until", "2027-01-02"], since]
    selections += [["--table", "loads", "--text"], ["--table", "loads", "--from", "b"], ["--table", "temps", "--series", 5, *since]]
    cluster.run("table", "create", "loads", "--key", "bytes")
    cluster.run("table", "create", "temps", "--key", "timed")
    with cluster.client() as client:
        scans = {Key(depot, MICROS + number, "1Z"): b"old" for depot in (5, 6) for number in range(100)}
        insist(client, RECORDS | scans)
        insist(client.table("temps"), scans)
        client.table("loads").put_many({b"a/1": b"one", b"b/2": b"two"})
        cluster.run("backup", *backup, "--incremental")
        first, between = parquet(*cluster.reach()), datetime.now(timezone.utc).isoformat()
        client.delete_range(Key(5, MICROS + 60), Key(5, MICROS + 70))
        client.put(Key(5, MICROS + 80, "1Z"), b"new")
        cluster.run("backup", *backup, "--incremental")
        assert client.table("loads").scan().to_arrow(text=True).to_pydict() == {"key": ["a/1", "b/2"], "value": ["one", "two"]}
        assert client.table("temps").scan().to_arrow().column_names == ["series", "time", "id", "value", "key"]
    live = [(parquet(*cluster.reach(), *words), words) for words in selections]
    lines = scan(*cluster.reach(), "--json").stdout
    cluster.kill(range(3))
    for table, words in live:
        assert table.num_rows and parquet("--backup", *backup, *words).equals(table), words
    assert parquet("--backup", *backup, "--at", between).equals(first) and scan("--backup", *backup, "--json").stdout == lines
    assert scan("--backup", *backup, "--table", "none").returncode == 2 and scan("--backup", backup[0]).returncode != 0
    for part in (tmp_path / "backup").glob("*.part"):
        part.write_bytes(part.read_bytes()[:-1])
    damaged = scan("--backup", *backup, "--parquet")
    assert damaged.returncode != 0 and not damaged.stdout.endswith(b"PAR1")

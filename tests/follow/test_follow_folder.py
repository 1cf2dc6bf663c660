"""`tallyhost follow` on a folder in which files land and grow."""

import gzip
import json
import os
from pathlib import Path

import duckdb
import pytest
from conftest import StartCluster
from feeds import MOVING, NUMBERED, as_object, stored
from folders import HEADER, append, await_a_look, put
from harness import Cluster, eventually
from servers import following, rejects_in
from small_tables import create, create_with, values


def test_files_of_each_format_land_in_parts(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, NUMBERED)
    duckdb.sql(f"copy (select 1 id, 1 account, 1 step) to '{tmp_path}/.whole' (format parquet)")
    contents = {
        "a.parquet": (tmp_path / ".whole").read_bytes(),
        "b.csv.gz": gzip.compress(f"{HEADER}2,1,1\n".encode()),
        "c.json": json.dumps([as_object((3, 1, 1))], indent=1).encode(),
        "d.ndjson": json.dumps(as_object((4, 1, 1))).encode(),
        "e.csv": f"{HEADER}5,1,1234567".encode(),
    }
    with following(cluster, table, tmp_path, "--last-line=whole") as follower:
        files = {(tmp_path / name).open("wb", buffering=0): content for name, content in contents.items()}
        for part in (slice(3), slice(3, -5)):
            for file, content in files.items():
                file.write(content[part])
            await_a_look(cluster, table, follower)
            assert stored(cluster, table) == []
        for file, content in files.items():
            file.write(content[-5:])
            file.close()
        follower.until(lambda: stored(cluster, table) == [*((n, 1, 1) for n in range(1, 5)), (5, 1, 1234567)])


def test_a_folders_name_in_latin_1_leaves_the_metrics_valid(cluster: Cluster, tmp_path: Path) -> None:
    table, folder = create(cluster, NUMBERED), tmp_path / os.fsdecode(b"caf\xe9")
    folder.mkdir()
    (folder / "a.csv").write_text(f"{HEADER}1,1,1\n")

    def scrape() -> str:
        return "".join(cluster.retrying("GET", "/metrics", node=node).body.decode() for node in cluster.ids)

    with following(cluster, table, folder):
        eventually(lambda: "caf%E9" in scrape(), "the folder's series")


def test_a_row_in_quotes_waits_for_its_end(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    with following(cluster, table, tmp_path) as follower, (tmp_path / "log.csv").open("wb", buffering=0) as log:
        log.write(b'\xef\xbb\xbfk,id,v\r\n1,1,a\r\n1,2,"b\r\n')
        follower.until(lambda: values(cluster, table) == ["a"])
        log.write(b'c"\r\n1,1,d\r\n')
        follower.until(lambda: values(cluster, table) == ["d", "b\r\nc"])
        log.write(b"1,x,e\r\n")
        assert "log.csv: line 6, column id" in follower.failure()


@pytest.mark.parametrize("keyed", [True, False])
def test_it_goes_on_from_a_load_and_brings_no_row_back(cluster: Cluster, tmp_path: Path, keyed: bool) -> None:
    table, log = create(cluster, MOVING if keyed else NUMBERED), tmp_path / "log.csv"
    log.write_text(f"{HEADER}1,1,1\n2,2,2\n")
    cluster.cli("load", table, log)
    cluster.cli("table", "delete", table, "--key=1")
    for number in (3, 4):
        with following(cluster, table, tmp_path) as follower:
            await_a_look(cluster, table, follower)
            with log.open("a") as file:
                file.write(f"{number},2,2\n")
            await_a_look(cluster, table, follower)
            follower.stop()
    assert stored(cluster, table) == [(2, 2, 2), (3, 2, 2), (4, 2, 2)]
    assert "0 inserted" in cluster.cli("load", table, log).stdout
    assert "1 inserted" in cluster.cli("load", table, log, "--resend").stdout


def test_a_changed_file_stops_it_until_its_rows_are_deleted(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, NUMBERED), tmp_path / "log.csv"
    log.write_text(f"{HEADER}1,1,1\n")
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: stored(cluster, table))
        log.write_text(f"{HEADER}1,1,9\n2,1,1\n")
        assert "table delete" in follower.failure()
    assert stored(cluster, table) == [(1, 1, 1)]
    cluster.cli("table", "delete", table, "--source", log)
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: stored(cluster, table) == [(1, 1, 9), (2, 1, 1)])


def test_a_moved_file_stops_it_until_its_source_is_renamed(cluster: Cluster, tmp_path: Path) -> None:
    table, log, moved = create(cluster, NUMBERED), tmp_path / "log.csv", tmp_path / "log.csv.1"
    log.write_text(f"{HEADER}1,1,1\n")
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: stored(cluster, table))
        log.rename(moved)
        assert "source rename" in follower.failure()
    cluster.cli("source", "rename", table, log, moved)
    log.write_text(f"{HEADER}2,1,1\n")
    with following(cluster, table, tmp_path) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == [(1, 1, 1), (2, 1, 1)]


@pytest.mark.parametrize(("keyed", "resends"), [(True, True), (True, False), (False, True), (False, False)])
def test_a_rescue_stops_it(start_cluster: StartCluster, tmp_path: Path, keyed: bool, resends: bool) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table, folder = create(cluster, MOVING if keyed else NUMBERED), tmp_path / "in"
    folder.mkdir()
    log = put(folder / "log.csv", f"{HEADER}1,1,1\n")
    with following(cluster, table, folder) as follower:
        await_a_look(cluster, table, follower)
        cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=1").ok()  # As if the rescue had lost it.
        cluster.cli("table", "purge", table)  # It waits for every replica.
        cluster.kill(2, 3)
        eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
        assert "declared lost" in follower.failure()
    for _ in range(2):
        with following(cluster, table, folder) as follower:
            assert "source open" in follower.failure()
    cluster.cli(*(("load", table, log, "--resend") if resends else ("source", "adopt", table, log, "--some-gone")))
    cluster.cli("source", "open", table)
    append(log, "2,1,1\n")
    put(folder / "new.csv", f"{HEADER}3,1,1\n")
    with following(cluster, table, folder) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == [(number, 1, 1) for number in range(1 if resends else 2, 4)]


def test_a_rejected_row_that_a_new_column_lets_in_doubles_no_other(cluster: Cluster, tmp_path: Path) -> None:
    table, folder = create(cluster, NUMBERED), tmp_path / "in"
    folder.mkdir()
    rows = [as_object((1, 1, 1)), {**as_object((2, 1, 1)), "note": "new"}, as_object((3, 1, 1))]
    (folder / "a.ndjson").write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    flags = ("--rejects", tmp_path / "rejects")
    with following(cluster, table, folder, *flags) as follower:
        await_a_look(cluster, table, follower)
    note = {"name": "note", "type": "string", "nullable": True}
    cluster.create_table(table, {**NUMBERED, "columns": [*NUMBERED["columns"], note]})
    with following(cluster, table, folder, *flags) as follower:
        follower.await_following()
        await_a_look(cluster, table, follower)
    assert [row[0] for row in stored(cluster, table)] == [1, 3]


def test_bad_rows_are_set_aside_with_their_lines(cluster: Cluster, tmp_path: Path) -> None:
    table, folder, rejects = create(cluster, NUMBERED), tmp_path / "in", tmp_path / "rejects"
    folder.mkdir()
    lines = [json.dumps(as_object((number, 2, 1))) for number in range(4)]
    (folder / "a.csv").write_text(f"{HEADER}1,1,1\n2,1,x\n\n3,1\n4,1,1\n")
    (folder / "b.ndjson").write_text("\n".join([lines[0], lines[1][:12], "junk", '{"id": 2}', lines[3], ""]))
    (folder / "c.json").write_text('[{"id": 7, "account": 3, "step": true},\n{"id": 8, "account": 3, "step": 1}]')
    for more in ("5,1,y\n6,1,1\n", ""):
        with following(cluster, table, folder, "--rejects", rejects) as follower:
            await_a_look(cluster, table, follower)
            with (folder / "a.csv").open("a") as file:
                file.write(more)
            await_a_look(cluster, table, follower)
    assert [row[0] for row in stored(cluster, table)] == [0, 1, 3, 4, 6, 8]
    found = sorted((Path(reject["position"]).name, reject["record"][:7]) for reject in rejects_in(rejects))
    in_csv = [("a.csv:3", "2,1,x\n"), ("a.csv:5", "3,1\n"), ("a.csv:7", "5,1,y\n")]
    in_json = [("b.ndjson:2", '{"id": '), ("b.ndjson:3", "junk"), ("b.ndjson:4", '{"id": '), ("c.json:1", '{"id": ')]
    assert found == in_csv + in_json
    (folder / "d.csv").write_text("id,account,step,more\n9,1,1,1\n")
    assert "d.csv: line 1" in cluster.cli("follow", table, folder, "--rejects", rejects, check=False).stderr

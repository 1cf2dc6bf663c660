"""`table delete` takes the rows of a file or of a source, at any size, and no others."""

from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, tallyhost
from relay import relay
from small_tables import create, create_with, refusal, stored
from tills import (
    OTHER,
    TILL_A,
    TILL_B,
    delete,
    load,
    long_file,
    numbers,
    post,
    refused_deletion,
    schema,
    sources,
    unload,
    write,
)


def test_a_deletion_reads_a_file_as_its_load_did(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    file = write(tmp_path / "a.csv", '"k","item"\n"1","coffee"\n"",""\n"1","tea"\n')
    load(cluster, table, file)
    assert f"--source={file}" in refused_deletion(cluster, table, file, "--source=other")
    assert unload(cluster, table, file) == 2
    assert "its 2 rows are not stored" in refused_deletion(cluster, table, file)


def test_a_deletion_keeps_another_files_rows_however_late_they_part(cluster: Cluster, tmp_path: Path) -> None:
    table, start = create(cluster, schema()), "k,item\n" + "1,coffee\n" * 20_000
    files = [write(tmp_path / item, start + f"1,{item}\n" * 70_000) for item in ("typo", "right")]
    load(cluster, table, *files, OTHER)
    assert [unload(cluster, table, file) for file in files] == [90_000] * 2


def test_a_second_deletion_spares_a_file_with_the_same_rows(cluster: Cluster, tmp_path: Path) -> None:
    table, files = create(cluster, schema()), [write(tmp_path / name, TILL_A) for name in "ab"]
    load(cluster, table, *files, OTHER)
    assert unload(cluster, table, files[0]) == 3
    assert "Nothing was deleted" in refused_deletion(cluster, table, files[0])
    assert len(stored(cluster, table)) == 3


def test_a_file_may_be_larger_than_a_body(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, rows = start_cluster(nodes=1), 17_500
    file = write(tmp_path / "a.csv", "k,id,item,pad\n" + "".join(f"1,{n},tea,{'x' * 4000}\n" for n in range(rows)))
    assert file.stat().st_size > 64 << 20
    for table in (create(cluster, schema()), create_with(cluster)):
        load(cluster, table, file, "--unknown-columns=ignore")
        assert unload(cluster, table, file, "--unknown-columns=ignore") == rows
        assert not stored(cluster, table) and not sources(cluster, table)
    file.unlink()


@pytest.mark.parametrize("partition_by", ["k", "_digest"])
def test_a_source_is_deleted_without_its_file(start_cluster: StartCluster, tmp_path: Path, partition_by: str) -> None:
    """The keys of one partition fill more than one message."""
    cluster, rows = start_cluster(limits={"body_bytes": "8MiB", "message_bytes": "10MiB"}), 400_000
    table, file = create(cluster, schema(partition_by=partition_by)), write(tmp_path / "a", "k,item\n" + "1,\n" * rows)
    load(cluster, table, file, write(tmp_path / "b", TILL_B))
    file.unlink()
    assert f" {rows} deleted" in cluster.cli("table", "delete", table, "--source", file).stdout
    assert sources(cluster, table) == {"b": (3, 3)} and unload(cluster, table, tmp_path / "b") == 3


@pytest.mark.parametrize("flag", ["--rows", "--source"])
def test_a_deletion_that_was_cut_short_keeps_loads_out_until_it_is_finished(
    cluster: Cluster, tmp_path: Path, flag: str
) -> None:
    table, file = create(cluster, schema()), long_file(tmp_path / "a.csv", 2200)
    load(cluster, table, file)
    with relay(cluster, lambda _method, path, _body: "/deletions" not in path or "skipped_lines=0" in path) as url:
        words = ["table", "delete", table, "--rows", file, "--url", url, "--token", cluster.token]
        assert tallyhost(*words, check=False).returncode == 1
    assert "deleting" in cluster.cli("source", "list", table).stdout
    assert "has begun and not ended" in refusal(cluster, table, long_file(file, 2300))
    assert "103 deleted" in cluster.cli("table", "delete", table, flag, file).stdout
    assert load(cluster, table, file) == (2300, 0) and numbers(cluster, table) == list(range(1, 2301))


@pytest.mark.parametrize("line", [pytest.param('"",""', id="quoted"), pytest.param('"",', id="bare")])
def test_a_file_deletes_the_empty_row_that_it_loaded(cluster: Cluster, line: str) -> None:
    columns = [{"name": name, "type": "string"} for name in ("k", "v")]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k"]})
    assert post(cluster, table, f"k,v\n{line}\n").ok()["inserted"] == 1
    assert delete(cluster, table, f"k,v\n{line}\n").ok() == {"deleted": 1}


@pytest.mark.parametrize(
    "last",
    [
        pytest.param("", id="none"),
        pytest.param('"",""\n', id="blank"),
        pytest.param(",3\n", id="totals"),
    ],
)
def test_a_line_that_is_no_row_deletes_none(cluster: Cluster, tmp_path: Path, last: str) -> None:
    columns = [{"name": "campaign", "type": "string"}, {"name": "clicks", "type": "int64"}]
    table = create(cluster, {"columns": columns, "partition_by": "campaign", "primary_key": ["campaign"]})
    cluster.insert(table, [{"campaign": name, "clicks": n} for name, n in (("a", 1), ("b", 2), ("", 700))])
    (tmp_path / "ended.csv").write_text('"campaign","clicks"\n"a","1"\n"b","2"\n' + last)
    cluster.cli("table", "delete", table, "--rows", tmp_path / "ended.csv", check=False)
    assert cluster.retrying("GET", f"/v1/tables/{table}/rows?key=").ok()["rows"] == [{"campaign": "", "clicks": 700}]


def test_the_deletion_of_a_source_keeps_the_versions_of_its_rows(cluster: Cluster, tmp_path: Path) -> None:
    columns = [*schema()["columns"], {"name": "step", "type": "int64"}]
    table = create(cluster, {**schema(), "columns": columns, "version_by": "step"})
    file = write(tmp_path / "a.csv", "k,item,step\n1,tea,3\n")
    load(cluster, table, file)
    rows = cluster.retrying("GET", f"/v1/tables/{table}/rows?key=1").ok()["rows"]
    cluster.cli("table", "delete", table, "--source", file)
    assert cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict=replace", rows).ok()["inserted"] == 0
    assert load(cluster, table, file) == (1, 0)


def test_a_list_of_keys_is_not_taken_for_the_file_that_had_them(cluster: Cluster, tmp_path: Path) -> None:
    table, days = create_with(cluster), tmp_path / "days"
    write(days / "01.csv", "k,id\n1,1\n")
    write(days / "02.csv", "k,id\n1,2\n1,3\n")
    load(cluster, table, days)
    assert unload(cluster, table, write(tmp_path / "erase.csv", "k,id\n1,1\n1,3\n")) == 2
    assert load(cluster, table, days) == (0, 3) and [row["id"] for row in stored(cluster, table)] == [2]

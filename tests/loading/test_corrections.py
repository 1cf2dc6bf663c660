"""Each partition trades an edited file's old rows for its new ones in one step."""

import itertools
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster
from small_tables import create
from test_late_pieces import run_through
from test_racing_loads import before
from tills import EDITED, count, erase, load, long_file, schema, sources, unload, write

OLD = "k,item\n" + "".join(f"{key},tea\n" for key in range(60))
NEW = "k,item\n" + "".join(f"{key},bun\n" for key in range(55, 62))


def by_item(cluster: Cluster, table: str) -> dict[str, int]:
    answer = cluster.retrying("POST", "/v1/query", {"sql": f"select item, count(*) n from {table} group by item"})
    return {row["item"][:3]: row["n"] for row in answer.ok()["rows"]}


def correct_until(cluster: Cluster, table: str, file: Path, last: str) -> None:
    """Cuts a correction short before it sends rows, or with `last` = "after" just behind its first such request."""
    paths: list[str] = []

    def admit(_method: str, path: str, _body: bytes) -> bool:
        paths.append(path)
        return not any("/corrections" in one for one in (paths[:-1] if last == "after" else paths))

    assert run_through(cluster, admit, "load", table, file, EDITED).returncode == 1


@pytest.mark.parametrize("partition_by", ["k", "_digest"])
def test_calls_see_one_version_wherever_a_correction_is_cut(
    cluster: Cluster, tmp_path: Path, partition_by: str
) -> None:
    def ends_within(requests: int) -> bool:
        sent = itertools.count()
        return run_through(cluster, lambda *_: next(sent) < requests, "load", table, file, EDITED).returncode == 0

    table, file = create(cluster, schema(partition_by=partition_by)), tmp_path / "a.csv"
    for requests in range(200):
        load(cluster, table, write(file, OLD), EDITED)
        write(file, NEW)
        has_ended = ends_within(requests)
        assert by_item(cluster, table) in ({"tea": 60}, {"bun": 7})
        assert sum(load(cluster, table, file, EDITED)) == 7
        assert by_item(cluster, table) == {"bun": 7} and sources(cluster, table) == {"a.csv": (7, 7)}
        if has_ended:
            return
    pytest.fail("the correction never ends")


def test_finishing_a_correction_brings_no_erased_row_back(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", OLD))
    correct_until(cluster, table, write(file, NEW), "after")
    erase(cluster, table, 55)
    assert load(cluster, table, write(file, NEW + "55,jam\n")) == (1, 7)
    assert by_item(cluster, table) == {"bun": 6, "jam": 1}


@pytest.mark.parametrize("flag", ["--rows", "--source"])
def test_a_deletion_takes_both_versions(cluster: Cluster, tmp_path: Path, flag: str) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", OLD))
    correct_until(cluster, table, write(file, NEW), "before")
    cluster.cli("table", "delete", table, flag, file)
    assert count(cluster, table) == 0 and not sources(cluster, table)


def test_a_source_is_not_forgotten_during_its_correction(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", OLD))
    correct_until(cluster, table, write(file, NEW), "before")
    assert "has not ended" in cluster.cli("source", "forget", table, file, check=False).stderr
    load(cluster, table, file)
    cluster.cli("source", "forget", table, file)
    assert by_item(cluster, table) == {"bun": 7}


def test_a_copy_of_the_old_version_is_known_until_that_has_gone(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", OLD))
    correct_until(cluster, table, write(file, NEW), "before")
    copy = write(tmp_path / "old.csv", OLD)
    assert "has not ended" in cluster.cli("load", table, copy, check=False).stderr
    load(cluster, table, write(tmp_path / "unlike.csv", "k,item\n0,jam\n"))
    load(cluster, table, file)
    load(cluster, table, copy)
    assert by_item(cluster, table) == {"bun": 7, "jam": 1, "tea": 60}


@pytest.mark.parametrize("answer", ["--if-alike=other", "--new-log={}"])
def test_a_file_may_only_look_like_the_old_version(cluster: Cluster, tmp_path: Path, answer: str) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", OLD))
    correct_until(cluster, table, write(file, NEW), "before")
    other = write(tmp_path / "b.csv", OLD)
    assert load(cluster, table, other, answer.format(other)) == (60, 0)


def test_a_correction_needs_no_larger_body_than_a_load(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1, partitions=3, limits={"body_bytes": "9MiB"})
    load(cluster, table := create(cluster, schema(partition_by="_digest")), file := long_file(tmp_path / "a.csv", 3000))
    assert load(cluster, table, long_file(file, 3000, other_from=2), EDITED) == (3000, 0)
    assert by_item(cluster, table) == {"xxx": 1, "yyy": 2999} and sources(cluster, table) == {"a.csv": (3000, 3000)}


def test_a_resend_finishes_a_correction(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", OLD))
    correct_until(cluster, table, write(file, NEW), "before")
    assert load(cluster, table, file, "--resend") == (7, 0) and by_item(cluster, table) == {"bun": 7}


def test_a_late_correction_undoes_no_deletion(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := write(tmp_path / "a.csv", OLD))
    deletion = before("/corrections", 0, lambda: unload(cluster, table, file))
    done = run_through(cluster, lambda _method, path, _body: deletion(path), "load", table, write(file, NEW), EDITED)
    assert "another command has since" in done.stderr and count(cluster, table) == 0


@pytest.mark.parametrize("partition_by", ["k", "_digest"])
def test_a_long_file_is_corrected_in_rounds(cluster: Cluster, tmp_path: Path, partition_by: str) -> None:
    table = create(cluster, schema(partition_by=partition_by))
    load(cluster, table, file := long_file(tmp_path / "a.csv", 4000))
    assert load(cluster, table, long_file(file, 3000, other_from=2), EDITED) == (3000, 0)
    assert by_item(cluster, table) == {"xxx": 1, "yyy": 2999}


def test_the_rest_of_a_very_long_file_follows_in_pieces(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := long_file(tmp_path / "a.csv", 9000))
    assert load(cluster, table, long_file(file, 11000, other_from=2), EDITED) == (11000, 0)
    assert by_item(cluster, table) == {"xxx": 1, "yyy": 10999} and sources(cluster, table) == {"a.csv": (11000, 11000)}


def test_more_old_rows_go_than_fit_one_entry(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1, partitions=2)
    table = create(cluster, {**schema(), "primary_key": ["k", "item", "_row", "_digest"]})
    load(cluster, table, file := long_file(tmp_path / "a.csv", 3000))
    assert load(cluster, table, write(file, NEW), EDITED) == (7, 0) and by_item(cluster, table) == {"bun": 7}


@pytest.mark.xfail(reason="a long file takes several requests", raises=AssertionError, strict=True)
def test_calls_see_one_version_of_a_long_file(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, table := create(cluster, schema()), file := long_file(tmp_path / "a.csv", 1500))
    correct_until(cluster, table, long_file(file, 1500, other_from=1), "after")
    assert by_item(cluster, table) in ({"xxx": 1500}, {"yyy": 1500})

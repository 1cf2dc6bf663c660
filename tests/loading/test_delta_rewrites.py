"""A new file of a Delta table is loaded only if its log shows that the file has no row of a loaded one."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, refusal
from test_delta_logs import checkpoint
from tills import EDITED, ROTATED, count, load, schema


def change(root: Path, added: dict[str, list[int]], *removed: str, operation: str = "WRITE") -> list[Path]:
    """One commit, which adds files with these keys. The removed ones are vacuumed at once."""
    files, log = [root / f"{name}.parquet" for name in added], root / "_delta_log"
    for file, keys in zip(files, added.values(), strict=True):
        file.parent.mkdir(exist_ok=True)
        pq.write_table(pa.table({"k": keys, "item": ["tea"] * len(keys)}), file)
    for name in removed:
        (root / f"{name}.parquet").unlink()
    actions: list[object] = [{"commitInfo": {"operation": operation}}]
    for kind, names in (("add", added), ("remove", removed)):
        actions += [{kind: {"path": f"{name}.parquet", "dataChange": operation != "OPTIMIZE"}} for name in names]
    log.mkdir(exist_ok=True)
    (log / f"{len(list(log.glob('*.json'))):020}.json").write_text("\n".join(map(json.dumps, actions)))
    return files


@pytest.fixture
def table(cluster: Cluster) -> str:
    return create(cluster, schema())


def test_appends_are_loaded_between_compactions(cluster: Cluster, table: str, tmp_path: Path) -> None:
    load(cluster, table, *change(tmp_path, {"all0": [0]}))
    for day in range(1, 4):
        load(cluster, table, *change(tmp_path, {f"day{day}": [day]}))
        merged = {f"all{day}": [*range(day, -1, -1)]}
        compacted = change(tmp_path, merged, f"all{day - 1}", f"day{day}", operation="OPTIMIZE")
        assert "rewritten" in refusal(cluster, table, *compacted)
    assert count(cluster, table) == 4


def test_an_append_is_loaded_after_another_partition_has_expired(cluster: Cluster, table: str, tmp_path: Path) -> None:
    load(cluster, table, *change(tmp_path, {"day=1/a": [1]}), "--folders=ignore")
    change(tmp_path, {}, "day=1/a")
    change(tmp_path, {"day=2/b": [2]})
    load(cluster, table, tmp_path, "--folders=ignore")
    change(tmp_path, {"day=1/c": [3, 1]})
    assert "day=1/a" in refusal(cluster, table, tmp_path, "--folders=ignore")
    assert count(cluster, table) == 2


def test_rows_that_are_deleted_and_appended_again_are_not_doubled(cluster: Cluster, table: str, tmp_path: Path) -> None:
    load(cluster, table, *change(tmp_path, {"a": [1, 2]}))
    change(tmp_path, {"b": [1, 2]}, "a", operation="OPTIMIZE")
    change(tmp_path, {}, "b")
    assert "a.parquet" in refusal(cluster, table, *change(tmp_path, {"c": [2]}))


def test_rows_are_traced_through_files_that_were_never_loaded(cluster: Cluster, table: str, tmp_path: Path) -> None:
    load(cluster, table, *change(tmp_path, {"a": [1, 2]}))
    change(tmp_path, {"b": [2, 1]}, "a", operation="OPTIMIZE")
    assert "a.parquet" in refusal(cluster, table, *change(tmp_path, {"c": [2, 1]}, "b", operation="OPTIMIZE"))
    assert "a.parquet" in refusal(cluster, table, *change(tmp_path, {"c": [2, 1]}, operation="OPTIMIZE"))
    assert "a.parquet" in refusal(cluster, table, *change(tmp_path, {"b": [2, 1]}, operation="RESTORE"))


@pytest.mark.parametrize("is_cleaned", [False, True])
def test_only_its_commit_shows_that_a_file_was_appended(
    cluster: Cluster, table: str, tmp_path: Path, is_cleaned: bool
) -> None:
    load(cluster, table, *change(tmp_path, {"a": [1]}))
    change(tmp_path, {"b": [1]}, "a", operation="OPTIMIZE")
    appended = change(tmp_path, {"c": [2]})
    log = tmp_path / "_delta_log"
    while not (log / f"{10:020}.json").exists():
        change(tmp_path, {})
    checkpoint(tmp_path, "single", {}, {"add": {"path": "b.parquet"}}, {"add": {"path": "c.parquet"}})
    if is_cleaned:
        (log / f"{2:020}.json").unlink()
    assert ("rewritten" in cluster.cli("load", table, *appended, check=False).stderr) == is_cleaned
    assert count(cluster, table) == (1 if is_cleaned else 2)


def test_a_rewritten_file_may_replace_a_source_with_another_name(cluster: Cluster, table: str, tmp_path: Path) -> None:
    load(cluster, table, *change(tmp_path, {"a": [1, 2]}), "--source=first")
    rewritten = change(tmp_path, {"b": [2]}, "a")
    for flags in ([], ["--source=second"], ["--source=first", ROTATED]):
        assert "rewritten" in refusal(cluster, table, *rewritten, *flags)
    load(cluster, table, *rewritten, "--source=first", EDITED)
    load(cluster, table, *change(tmp_path, {"c": [3]}))
    assert count(cluster, table) == 2


def test_rows_are_not_doubled_in_the_partition_to_which_they_moved(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    load(cluster, table, *change(tmp_path, {"day=1/a": [1, 2]}), "--folders=ignore")
    change(tmp_path, {"day=2/b": [1, 2]}, "day=1/a")
    change(tmp_path, {}, "day=2/b")
    assert "day=1/a" in refusal(cluster, table, *change(tmp_path, {"day=2/c": [3, 1, 2]}), "--folders=ignore")
    load(cluster, table, *change(tmp_path, {"day=3/d": [4]}), "--folders=ignore")
    assert count(cluster, table) == 3


def test_a_compaction_of_named_sources_does_not_pass_for_growth(cluster: Cluster, table: str, tmp_path: Path) -> None:
    load(cluster, table, *change(tmp_path, {"a": [1, 2]}), "--source=monday")
    load(cluster, table, *change(tmp_path, {"b": [3, 4]}), "--source=tuesday")
    compacted = change(tmp_path, {"c": [3, 4, 1, 2]}, "a", "b", operation="OPTIMIZE")
    for flags in ([], [EDITED]):
        assert "--source=monday" in refusal(cluster, table, *compacted, "--source=tuesday", *flags)
    cluster.cli("table", "delete", table, "--source=monday")
    load(cluster, table, *compacted, "--source=tuesday")
    assert count(cluster, table) == 4


@pytest.mark.parametrize("operation", ["OPTIMIZE", "UPDATE"])
def test_only_a_compaction_keeps_partitions_apart(cluster: Cluster, table: str, tmp_path: Path, operation: str) -> None:
    load(cluster, table, *change(tmp_path, {"day=1/a": [1, 2]}), "--folders=ignore")
    change(tmp_path, {"day=2/b": [3]})
    old, new = change(tmp_path, {"day=1/c": [2, 1], "day=2/d": [3]}, "day=1/a", "day=2/b", operation=operation)
    assert "day=1/a" in refusal(cluster, table, old, "--folders=ignore")
    cluster.cli("load", table, new, "--folders=ignore", check=False)
    assert count(cluster, table) == (3 if operation == "OPTIMIZE" else 2)


def test_a_compaction_may_spell_a_partition_otherwise(cluster: Cluster, table: str, tmp_path: Path) -> None:
    load(cluster, table, *change(tmp_path, {"rate=1/a": [1, 2]}), "--folders=ignore")
    compacted = change(tmp_path, {"rate=1.0/b": [2, 1]}, "rate=1/a", operation="OPTIMIZE")
    assert "rate=1/a" in refusal(cluster, table, *compacted, "--folders=ignore")

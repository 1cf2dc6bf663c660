"""A table mirrors a Delta table that delta-rs writes."""

import datetime
import itertools
import random
import shutil
import time
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from conftest import StartCluster
from deltalake import DeltaTable, write_deltalake
from harness import Cluster, eventually, tallyhost
from object_server import ObjectServer
from relay import relay
from servers import catches_up, following, rejects_in
from small_tables import create, create_with, propose, refusal, stored, values
from tills import erase, items, post, schema


def append(root: Path, *keys: int, **options: Any) -> None:
    write_deltalake(root, pa.table({"k": keys, "item": ["tea"] * len(keys)}), mode="append", **options)


def vacuum(root: Path) -> None:
    DeltaTable(root).vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False)


def clean_the_log(root: Path) -> None:
    DeltaTable(root).create_checkpoint()
    for commit in sorted(root.glob("_delta_log/*.json"))[:-1]:
        commit.unlink()


def keys(cluster: Cluster, table: str) -> list[int]:
    sql = f"select k, count(*) n from {table} group by k order by k limit 1000"
    rows = cluster.retrying("POST", "/v1/query", {"sql": sql}).ok()["rows"]
    return [row["k"] for row in rows for _ in range(row["n"])]


def after_a_load(cluster: Cluster, table: str, *arguments: object) -> list[int]:
    cluster.cli("load", table, *arguments)
    return keys(cluster, table)


@pytest.fixture
def table(cluster: Cluster) -> str:
    """It has no key, so a row that is loaded twice shows."""
    return create(cluster, schema())


def test_appends_and_compactions_start_no_copy(cluster: Cluster, table: str, tmp_path: Path) -> None:
    append(tmp_path, 0, 1, 1)
    assert after_a_load(cluster, table, tmp_path) == [0, 1, 1]
    erase(cluster, table, 0)  # A copy would bring it back.
    for day in range(2, 5):
        append(tmp_path, 1, day)
        DeltaTable(tmp_path).optimize.compact()
        for _ in range(2):
            assert after_a_load(cluster, table, tmp_path) == [*[1] * (day + 1), *range(2, day + 1)]
        vacuum(tmp_path)
    append(tmp_path, 5)
    DeltaTable(tmp_path).optimize.compact()
    vacuum(tmp_path)
    assert "needs a new copy" in refusal(cluster, table, tmp_path)
    assert after_a_load(cluster, table, tmp_path, "--copy-again") == [0, *[1] * 5, 2, 3, 4, 5]


def test_new_files_are_appended_while_the_loaded_ones_live(cluster: Cluster, table: str, tmp_path: Path) -> None:
    append(tmp_path, 0, 1)
    cluster.cli("load", table, tmp_path)
    erase(cluster, table, 0)
    append(tmp_path, 2, 3)
    DeltaTable(tmp_path).delete("k = 2")
    assert after_a_load(cluster, table, tmp_path) == [1, 3]
    append(tmp_path, 4)
    append(tmp_path, 5)
    clean_the_log(tmp_path)
    assert after_a_load(cluster, table, tmp_path) == [1, 3, 4, 5]


def test_a_new_delta_file_loads_after_an_old_one_has_expired(cluster: Cluster, table: str, tmp_path: Path) -> None:
    append(tmp_path, 1, 2)
    cluster.cli("load", table, tmp_path)
    DeltaTable(tmp_path).delete()
    append(tmp_path, 2, 3)
    assert after_a_load(cluster, table, tmp_path) == [2, 3]


def test_a_mirror_has_one_writer_until_it_is_ended(cluster: Cluster, table: str, tmp_path: Path) -> None:
    root, file = tmp_path / "lake", tmp_path / "a.csv"
    append(root, 1)
    file.write_text("k,item\n8,jam\n")
    cluster.cli("load", table, root)
    assert post(cluster, table, "k,item\n9,jam\n").status == 409
    assert "mirror" in refusal(cluster, table, file)
    cluster.cli("load", table, root, "--end")
    post(cluster, table, "k,item\n9,jam\n").ok()
    assert "--copy-again" in refusal(cluster, table, root)
    assert after_a_load(cluster, table, file) == [1, 8, 9]
    assert after_a_load(cluster, table, root, "--copy-again") == [1]


def test_a_root_that_has_moved_is_another_source(cluster: Cluster, table: str, tmp_path: Path) -> None:
    append(old := tmp_path / "old", 1)
    cluster.cli("load", table, old)
    append(new := old.rename(tmp_path / "new"), 2)
    assert "--end" in refusal(cluster, table, new, "--copy-again")
    cluster.cli("load", table, old, "--end")
    assert after_a_load(cluster, table, new, "--copy-again") == [1, 2]


def test_calls_see_the_old_rows_until_a_copy_is_whole(cluster: Cluster, table: str, tmp_path: Path) -> None:
    def look(_method: str, path: str, _body: bytes) -> bool:
        if "/rows" in path:
            seen.append(keys(cluster, table))
        return True

    seen: list[list[int]] = []
    for key in range(4):
        append(tmp_path, key)
    cluster.cli("load", table, tmp_path)
    DeltaTable(tmp_path).delete("k = 0")
    with relay(cluster, look) as url:
        tallyhost("load", table, tmp_path, "--url", url, "--token", cluster.token)
    assert (seen, keys(cluster, table)) == ([[0, 1, 2, 3]] * 3, [1, 2, 3])


@pytest.mark.parametrize("stalls_at", range(5))
def test_a_stalled_load_doubles_no_compacted_row(cluster: Cluster, table: str, tmp_path: Path, stalls_at: int) -> None:
    """It has chosen two appended files. A second load finds only their compaction, and the first file still live."""

    def overtake(_method: str, path: str, _body: bytes) -> bool:
        if path.endswith("/sources") and next(requests) == stalls_at:
            DeltaTable(tmp_path).optimize.compact(partition_filters=[("item", "=", "jam")])
            clean_the_log(tmp_path)
            cluster.cli("load", table, tmp_path)
        return True

    requests = itertools.count()
    append(tmp_path, 1, partition_by=["item"])
    cluster.cli("load", table, tmp_path)
    for key in (2, 3):
        write_deltalake(tmp_path, pa.table({"k": [key], "item": ["jam"]}), mode="append")
    with relay(cluster, overtake) as url:
        tallyhost("load", table, tmp_path, "--url", url, "--token", cluster.token, check=False)
    assert keys(cluster, table) == after_a_load(cluster, table, tmp_path) == [1, 2, 3]
    assert next(requests) > stalls_at


def test_a_delta_table_in_s3_is_mirrored(cluster: Cluster, table: str, s3: ObjectServer, tmp_path: Path) -> None:
    def after_an_upload() -> list[int]:
        for file in filter(Path.is_file, tmp_path.rglob("*")):
            with s3.files().open_output_stream(f"{root.removeprefix('s3://')}/{file.relative_to(tmp_path)}") as stream:
                stream.write(file.read_bytes())
        return after_a_load(cluster, table, root)

    root = s3.place()
    write_deltalake(tmp_path, pa.table({"k": [1, 2], "item": ["a b", "c/d"]}), partition_by=["item"])
    assert after_an_upload() == [1, 2]
    append(tmp_path, 3)
    assert after_an_upload() == [1, 2, 3]
    DeltaTable(tmp_path).delete("k = 2")
    DeltaTable(tmp_path).create_checkpoint()
    assert (after_an_upload(), items(cluster, table)) == ([1, 3], ["a b"])


@pytest.mark.parametrize("fate", ["remade", "restored", "put back", "forked"])
def test_a_source_that_has_lost_rows_starts_no_copy(cluster: Cluster, table: str, tmp_path: Path, fate: str) -> None:
    root = tmp_path / "lake"
    append(root, 1)
    backup = shutil.copytree(root, tmp_path / "backup")
    append(root, 2)
    cluster.cli("load", table, root)
    if fate == "restored":
        DeltaTable(root).restore(0)
    else:
        shutil.rmtree(root)
    if fate in ("put back", "forked"):
        backup.rename(root)
    more = {"remade": [1, 3, 4], "forked": [3, 4]}.get(fate, [])
    for key in more:
        append(root, key)
    assert "--copy-again" in refusal(cluster, table, root)
    with following(cluster, table, root) as follower:
        assert "--copy-again" in follower.failure()
    assert keys(cluster, table) == [1, 2]
    assert after_a_load(cluster, table, root, "--copy-again") == sorted({1, *more})


def test_a_rescue_stops_a_mirror(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = create(cluster := start_cluster(partitions=1), schema())
    append(tmp_path, 1)
    cluster.cli("load", table, tmp_path)
    cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    append(tmp_path, 2)
    assert "--copy-again" in refusal(cluster, table, tmp_path)
    with following(cluster, table, tmp_path) as follower:
        assert "--copy-again" in follower.failure()
    assert after_a_load(cluster, table, tmp_path, "--copy-again") == [1, 2]
    append(tmp_path, 3)
    assert after_a_load(cluster, table, tmp_path) == [1, 2, 3]


def test_partitions_keep_their_values(cluster: Cluster, tmp_path: Path) -> None:
    table, texts = create_with(cluster, v="string", at="timestamp"), ["a b/c%20=+&", None, "é"]
    times = [datetime.datetime(2026, 1, 2, 3, 4, 5, tzinfo=datetime.UTC)] * 3
    write_deltalake(
        tmp_path, pa.table({"k": [1] * 3, "id": [1, 2, 3], "v": texts, "at": times}), partition_by=["v", "at"]
    )
    DeltaTable(tmp_path).create_checkpoint()
    cluster.cli("load", table, tmp_path, "--partition-timezone=UTC")
    assert (values(cluster, table), values(cluster, table, "at")) == (texts, ["2026-01-02T03:04:05Z"] * 3)


def test_a_new_column_or_option_applies_to_all_rows(cluster: Cluster, table: str, tmp_path: Path) -> None:
    write_deltalake(tmp_path, pa.table({"k": [1], "item": ["tea"], "note": ["NA"]}))
    cluster.cli("load", table, tmp_path, "--unknown-columns=ignore")
    cluster.create_table(table, schema("note"))
    for flags, note in (([], "NA"), (["--null=NA"], None)):
        cluster.cli("load", table, tmp_path, "--unknown-columns=ignore", *flags)
        assert [row["note"] for row in stored(cluster, table)] == [note]


def test_only_versions_decide_between_rows_of_one_key(cluster: Cluster, tmp_path: Path) -> None:
    plain = create_with(cluster, v="int64")
    columns = [{"name": name, "type": "int64"} for name in ("k", "id", "v")]
    versioned = create(
        cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "id"], "version_by": "v"}
    )
    for version in (2, 3, 1):
        write_deltalake(tmp_path, pa.table({"k": [1], "id": [1], "v": [version]}), mode="append")
        cluster.cli("load", versioned, tmp_path)
    assert values(cluster, versioned) == [3]
    for flags in ([], ["--on-conflict=replace"]):
        assert "version_by" in refusal(cluster, plain, tmp_path, *flags)
    assert values(cluster, plain) == []


def test_a_proposal_sees_only_live_rows(tmp_path: Path) -> None:
    write_deltalake(tmp_path, pa.table({"id": [1, 2], "day": ["a", "a"], "n": [1, 1]}), partition_by=["day"])
    DeltaTable(tmp_path).update({"n": "2"})
    proposed = propose(tmp_path)
    assert (proposed["primary_key"], [one["name"] for one in proposed["columns"]]) == (["id"], ["id", "n", "day"])


def test_a_follower_mirrors_it_too(cluster: Cluster, table: str, tmp_path: Path) -> None:
    append(tmp_path, 1, 2)
    shutil.copy(next(tmp_path.glob("*.parquet")), tmp_path / "aborted.parquet")
    with following(cluster, table, tmp_path) as follower:
        assert catches_up(cluster, table, follower) and keys(cluster, table) == [1, 2]
        append(tmp_path, 3)
        DeltaTable(tmp_path).optimize.compact()
        assert catches_up(cluster, table, follower) and keys(cluster, table) == [1, 2, 3]
        DeltaTable(tmp_path).delete("k = 2")
        assert catches_up(cluster, table, follower) and keys(cluster, table) == [1, 3]
    DeltaTable(tmp_path).update({"k": "4"}, predicate="k = 3")
    vacuum(tmp_path)
    with following(cluster, table, tmp_path, "--live-files") as follower:
        assert catches_up(cluster, table, follower) and keys(cluster, table) == [1, 4]
    append(tmp_path, 5)
    assert after_a_load(cluster, table, tmp_path) == [1, 4, 5]
    cluster.cli("follow", table, tmp_path, "--end")
    post(cluster, table, "k,item\n9,jam\n").ok()


def test_a_follower_erases_no_row_unasked(cluster: Cluster, table: str, tmp_path: Path) -> None:
    post(cluster, table, "k,item\n9,jam\n").ok()
    append(tmp_path, 1)
    with following(cluster, table, tmp_path) as follower:
        assert "--copy-again" in follower.failure()
    assert keys(cluster, table) == [9]
    with following(cluster, table, tmp_path, "--copy-again") as follower:
        assert catches_up(cluster, table, follower) and keys(cluster, table) == [1]
        erase(cluster, table, 1)
        append(tmp_path, 2)
        assert catches_up(cluster, table, follower) and keys(cluster, table) == [2]


def test_a_folder_that_becomes_a_delta_table_is_no_longer_plain(cluster: Cluster, table: str, tmp_path: Path) -> None:
    with following(cluster, table, tmp_path) as follower:
        assert catches_up(cluster, table, follower)
        DeltaTable.create(tmp_path, pa.schema({"k": pa.int64(), "item": pa.string()}))
        assert "has become a Delta table" in follower.failure()
    with following(cluster, table, tmp_path) as follower:
        assert catches_up(cluster, table, follower)
        append(tmp_path, 1)
        assert catches_up(cluster, table, follower) and keys(cluster, table) == [1]


def test_a_follower_may_be_killed_at_any_time(cluster: Cluster, table: str, tmp_path: Path) -> None:
    draw, rows = random.Random(1), [0]
    append(tmp_path, 0)
    for key in range(1, 13):
        with following(cluster, table, tmp_path) as follower:
            append(tmp_path, key, key)
            rows += [key, key]
            if key % 3 == 0:
                DeltaTable(tmp_path).delete(f"k = {key - 1}")
                rows = [row for row in rows if row != key - 1]
            if key % 4 == 0:
                DeltaTable(tmp_path).optimize.compact()
            time.sleep(draw.random() / 2)
            assert follower.process.poll() is None, follower.said()
    with following(cluster, table, tmp_path) as follower:
        assert catches_up(cluster, table, follower) and keys(cluster, table) == rows


def test_a_follower_sets_bad_rows_aside(cluster: Cluster, table: str, tmp_path: Path) -> None:
    root, rejects = tmp_path / "lake", tmp_path / "rejects"
    write_deltalake(root, pa.table({"k": [1, None, 3], "item": ["tea"] * 3}))
    with following(cluster, table, root, "--rejects", rejects) as follower:
        assert catches_up(cluster, table, follower) and keys(cluster, table) == [1, 3]
    assert len(rejects_in(rejects)) == 1
    assert "row 2" in refusal(cluster, table, root)


@pytest.mark.parametrize("seed", range(3))
def test_loads_that_are_cut_short_end_in_a_mirror(cluster: Cluster, table: str, tmp_path: Path, seed: int) -> None:
    def cut_short(_method: str, path: str, _body: bytes) -> bool:
        return not (("/rows" in path or "/sources" in path) and draw_cuts.random() < 0.15)

    draw, draw_cuts = random.Random(seed), random.Random(seed)
    rows = [0]
    append(tmp_path, *rows)
    for _ in range(14):
        for change in draw.choices(["append", "compact", "delete", "vacuum", "clean"], [6, 3, 1, 1, 1], k=2):
            key = draw.randrange(8)
            if change == "append":
                append(tmp_path, key, key)
                rows += [key, key]
            elif change == "delete":
                DeltaTable(tmp_path).delete(f"k = {key}")
                rows = [row for row in rows if row != key]
            elif change == "compact":
                DeltaTable(tmp_path).optimize.compact()
            else:
                (vacuum if change == "vacuum" else clean_the_log)(tmp_path)
        with relay(cluster, cut_short) as url:
            done = tallyhost("load", table, tmp_path, "--url", url, "--token", cluster.token, check=False)
        assert "cut short" in done.stderr if done.returncode else keys(cluster, table) == sorted(rows), done.stderr
    assert after_a_load(cluster, table, tmp_path) == sorted(rows)

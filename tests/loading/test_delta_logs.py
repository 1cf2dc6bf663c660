"""A file of a Delta table is taken only if it means the same without its log."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster, eventually
from servers import catches_up, following
from small_tables import create, create_with, refusal, values
from tills import count, schema

TEXT, TEXTS = pa.string(), pa.map_(pa.string(), pa.string())
VECTOR = pa.struct({"storageType": TEXT, "cardinality": pa.int64()})
FILE = pa.struct({"path": TEXT, "partitionValues": TEXTS, "size": pa.int64(), "deletionVector": VECTOR})
METADATA = pa.struct({"id": TEXT, "partitionColumns": pa.list_(TEXT), "configuration": TEXTS})
CHECKPOINT = pa.schema({"add": FILE, "remove": FILE, "metaData": METADATA, "sidecar": pa.struct({"path": TEXT})})
FORMS = ["single", "parts", "sidecars"]


def commit(root: Path, **action: object) -> None:
    log = root / "_delta_log"
    log.mkdir(exist_ok=True)
    version = max((int(file.name[:20]) + 1 for file in log.glob("0*")), default=0)
    (root / ".commit").write_text("\n".join(json.dumps({kind: body}) for kind, body in action.items()))
    (root / ".commit").rename(log / f"{version:020}.json")


def add(root: Path, name: str, row: int, **partition: str) -> None:
    commit(root, add={"path": name, "partitionValues": partition})
    put(root, name, row)


def put(root: Path, name: str, row: int) -> None:
    pq.write_table(pa.table({"k": [1], "id": [row]}), root / ".new")
    (root / name).parent.mkdir(exist_ok=True)
    (root / ".new").rename(root / name)


def test_mapped_columns_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    add(tmp_path, "a.parquet", 1)
    commit(tmp_path, metaData={"configuration": {"delta.columnMapping.mode": "name"}})
    assert "column names" in refusal(cluster, create_with(cluster), tmp_path)


def test_a_partition_value_must_be_in_the_path(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="string")
    add(tmp_path, "v=DE/a.parquet", 1, v="DE")
    cluster.cli("load", table, tmp_path, "--folders=columns")
    add(tmp_path, "Xq/b.parquet", 2, v="FR")
    assert "partition values" in refusal(cluster, table, tmp_path, "--folders=columns")
    assert values(cluster, table) == ["DE"]


def test_a_follower_takes_later_commits(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    add(tmp_path, "a.parquet", 1)
    with following(cluster, table, tmp_path):
        eventually(lambda: values(cluster, table, "id") == [1], "the first file")
        add(tmp_path, "b.parquet", 2)
        eventually(lambda: values(cluster, table, "id") == [1, 2], "the second file")


def checkpoint(root: Path, form: str, metadata: dict[str, object], *files: dict[str, object]) -> None:
    """At version 10. The commits up to it have been cleaned away."""
    head: dict[str, object] = {"metaData": {"id": "a", **metadata}}
    forms: dict[str, dict[str, list[dict[str, object]]]] = {
        "single": {"$.parquet": [*files, head]},
        "parts": {f"$.{1:010}.{2:010}.parquet": [*files], f"$.{2:010}.{2:010}.parquet": [head]},
        "sidecars": {
            "$.80a0-83e8.parquet": [head, {"sidecar": {"path": "s.parquet"}}],
            "_sidecars/s.parquet": [*files],
        },
    }
    for name, actions in forms[form].items():
        path = root / "_delta_log" / name.replace("$", f"{10:020}.checkpoint")
        path.parent.mkdir(exist_ok=True)
        pq.write_table(pa.Table.from_pylist(actions, CHECKPOINT), path, row_group_size=2, store_schema=False)


def test_live_files_lose_no_partition_value(cluster: Cluster, tmp_path: Path) -> None:
    add(tmp_path, "Xq/a.parquet", 1, v="FR")
    table = create_with(cluster, v="string")
    assert "partition values" in refusal(cluster, table, tmp_path, "--folders=columns", "--live-files")


@pytest.mark.parametrize("form", FORMS)
def test_a_mapping_that_only_a_checkpoint_has_is_refused(cluster: Cluster, tmp_path: Path, form: str) -> None:
    checkpoint(tmp_path, form, {"configuration": {"a": "b", "delta.columnMapping.mode": "name"}})
    add(tmp_path, "a.parquet", 1)
    for flags in ([], ["--live-files"]):
        assert "column names" in refusal(cluster, create_with(cluster), tmp_path, *flags)


def test_a_partition_value_that_only_a_checkpoint_has_is_not_lost(cluster: Cluster, tmp_path: Path) -> None:
    file = {"path": "Xq/a.parquet", "partitionValues": {"v": "FR"}}
    checkpoint(tmp_path, "single", {"partitionColumns": ["v"]}, {"add": file})
    put(tmp_path, "Xq/a.parquet", 1)
    assert "partition values" in refusal(cluster, create_with(cluster, v="string"), tmp_path, "--live-files")


@pytest.mark.parametrize("form", FORMS)
def test_a_checkpoint_tells_which_files_are_live(cluster: Cluster, tmp_path: Path, form: str) -> None:
    table = create_with(cluster)
    add(tmp_path, "0.parquet", 0)  # A commit that is gone has removed it.
    for row in range(1, 5):
        put(tmp_path, f"{row}.parquet", row)
    holed = {"path": "3.parquet", "deletionVector": {"storageType": "u"}}
    added: list[dict[str, object]] = [{"add": file} for file in ({"path": "1.parquet"}, {"path": "2.parquet"}, holed)]
    checkpoint(tmp_path, form, {}, *added, {"remove": {"path": "4.parquet"}})
    commit(tmp_path, remove={"path": "2.parquet"})
    (tmp_path / f"_delta_log/{11:020}.checkpoint.{1:010}.{2:010}.parquet").touch()  # Its writer has died.
    for row in (0, 2, 3, 4):
        assert "deleted or replaced" in refusal(cluster, table, tmp_path / f"{row}.parquet")
    cluster.cli("load", table, tmp_path / "1.parquet")
    assert values(cluster, table, "id") == [1]


def test_a_follower_waits_for_a_files_commit(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    add(tmp_path, "a.parquet", 1)
    put(tmp_path, "aborted.parquet", 9)
    put(tmp_path, "b.parquet", 2)
    add(tmp_path, "c.parquet", 3)
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: values(cluster, table, "id") == [1, 3])
        commit(tmp_path, add={"path": "b.parquet"})
        follower.until(lambda: values(cluster, table, "id") == [1, 2, 3])
        assert follower.said().count("aborted.parquet: it is left out") == 1


def test_a_follower_stops_when_a_loaded_file_is_rewritten(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    add(tmp_path, "a.parquet", 1)
    with following(cluster, table, tmp_path) as follower:
        follower.until(lambda: values(cluster, table, "id") == [1])
        commit(tmp_path, add={"path": "b.parquet"}, remove={"path": "a.parquet"})
        put(tmp_path, "b.parquet", 2)
        assert "only appends" in follower.failure()
    with following(cluster, table, tmp_path) as follower:
        assert "deleted or replaced" in follower.failure()
    assert values(cluster, table, "id") == [1]


def test_a_follower_notices_a_rewrite_whose_old_file_is_gone(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    add(tmp_path, "a.parquet", 1)
    with following(cluster, table, tmp_path) as follower:
        catches_up(cluster, table, follower)
    commit(tmp_path, add={"path": "b.parquet"}, remove={"path": "a.parquet"})
    put(tmp_path, "b.parquet", 2)
    (tmp_path / "a.parquet").unlink()
    with following(cluster, table, tmp_path) as follower:
        assert not catches_up(cluster, table, follower) or values(cluster, table, "id") == [2]


@pytest.mark.parametrize("has_tombstone", [True, False])
def test_a_load_doubles_no_rewritten_row(cluster: Cluster, tmp_path: Path, has_tombstone: bool) -> None:
    table, old, new = create(cluster, schema()), tmp_path / "a.parquet", tmp_path / "b.parquet"
    pq.write_table(pa.table({"k": [1, 2], "item": ["tea", "jam"]}), old)
    commit(tmp_path, add={"path": old.name})
    cluster.cli("load", table, tmp_path)
    old.unlink()
    pq.write_table(pa.table({"k": [2], "item": ["jam"]}), new)
    if has_tombstone:
        commit(tmp_path, add={"path": new.name}, remove={"path": old.name})
    else:
        checkpoint(tmp_path, "single", {}, {"add": {"path": new.name}})
    for flags in ([], ["--live-files"]):
        assert f"--source={old}" in refusal(cluster, table, tmp_path, *flags)
    cluster.cli("table", "delete", table, f"--source={old}")
    cluster.cli("load", table, tmp_path)
    assert count(cluster, table) == 1


def test_a_rewrite_of_a_source_with_another_name_is_noticed(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    add(tmp_path, "a.parquet", 1)
    cluster.cli("load", table, tmp_path / "a.parquet", "--source=first")
    commit(tmp_path, add={"path": "b.parquet"}, remove={"path": "a.parquet"})
    put(tmp_path, "b.parquet", 2)
    (tmp_path / "a.parquet").unlink()
    with following(cluster, table, tmp_path) as follower:
        assert not catches_up(cluster, table, follower) or values(cluster, table, "id") == [2]


def test_the_advice_keeps_rows_that_no_new_file_holds(cluster: Cluster, tmp_path: Path) -> None:
    table, old, new = create(cluster, schema()), tmp_path / "a.parquet", tmp_path / "b.parquet"
    pq.write_table(pa.table({"k": [1, 2], "item": ["tea", "jam"]}), old)
    commit(tmp_path, add={"path": old.name})
    cluster.cli("load", table, old, "--live-files")
    pq.write_table(pa.table({"k": [3], "item": ["egg"]}), new)
    commit(tmp_path, add={"path": new.name}, remove={"path": old.name})
    assert "source forget" in refusal(cluster, table, new, "--live-files")
    cluster.cli("source", "forget", table, old)
    cluster.cli("load", table, new, "--live-files")
    assert count(cluster, table) == 3


TIME, IN_BERLIN = "2026-01-02 03:04:05", ("--folders=columns", "--timezone=Europe/Berlin")


def test_a_delta_folder_in_utc_keeps_its_instant(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="timestamp")
    add(tmp_path, f"v={TIME}/a.parquet", 1, v=TIME)
    assert "--partition-timezone=UTC" in refusal(cluster, table, tmp_path, *IN_BERLIN)
    cluster.cli("load", table, tmp_path, *IN_BERLIN, "--partition-timezone=UTC")
    assert values(cluster, table) == ["2026-01-02T03:04:05Z"]


@pytest.mark.parametrize(
    ("kind", "logged", "flags", "hour"),
    [
        ("timestamp", TIME, ["--folders=columns", "--timezone=UTC"], 3),
        ("timestamp", TIME, [*IN_BERLIN, "--partition-timezone=Europe/Berlin"], 2),
        ("timestamp", TIME, ["--folders=columns", "--partition-timezone=-01:00"], 4),
        ("timestamp", "2026-01-02T08:04:05.000000Z", IN_BERLIN, 8),
        ("timestamp_ntz", TIME, IN_BERLIN, 2),
        ("timestamp_ntz", TIME, [*IN_BERLIN, "--partition-timezone=UTC"], 2),
    ],
)
def test_the_zone_of_a_folder_is_the_stated_one(
    cluster: Cluster, tmp_path: Path, kind: str, logged: str, flags: list[str], hour: int
) -> None:
    table = create_with(cluster, v="timestamp")
    commit(tmp_path, metaData={"schemaString": json.dumps({"fields": [{"name": "v", "type": kind}]})})
    add(tmp_path, f"v={TIME}/a.parquet", 1, v=logged)
    cluster.cli("load", table, tmp_path, *flags)
    assert values(cluster, table) == [f"2026-01-02T{hour:02}:04:05Z"]


@pytest.mark.parametrize("is_named_whole", [False, True])
def test_a_loaded_file_that_a_checkpoint_lacks_was_removed(
    cluster: Cluster, tmp_path: Path, is_named_whole: bool
) -> None:
    table, old, new = create(cluster, schema()), tmp_path / "a.parquet", tmp_path / "b.parquet"
    pq.write_table(pa.table({"k": [1, 2], "item": ["tea", "jam"]}), old)
    cluster.cli("load", table, old)
    pq.write_table(pa.table({"k": [2], "item": ["jam"]}), new)
    live = [old.as_uri(), new.as_uri()] if is_named_whole else [new.name]
    checkpoint(tmp_path, "single", {}, *({"add": {"path": path}} for path in live))
    cluster.cli("load", table, new, "--live-files", check=False)
    assert count(cluster, table) == (3 if is_named_whole else 2)


def load_without_the_logged_zone(cluster: Cluster, root: Path) -> str:
    """Gives a table with the time in its key, loaded as by release 0.7.0, which took no time from the log."""
    columns = [{"name": "k", "type": "int64"}, {"name": "v", "type": "timestamp"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "v"]})
    name = f"v={TIME}/a.parquet"
    (root / name).parent.mkdir(parents=True)
    pq.write_table(pa.table({"k": [1]}), root / name)
    cluster.cli("load", table, root, *IN_BERLIN)
    commit(root, add={"path": name, "partitionValues": {"v": "2026-01-02T03:04:05Z"}})
    return table


def test_a_loaded_file_does_not_get_other_keys(cluster: Cluster, tmp_path: Path) -> None:
    table, file = load_without_the_logged_zone(cluster, tmp_path), tmp_path / f"v={TIME}/a.parquet"
    assert "other keys" in refusal(cluster, table, file, *IN_BERLIN)
    assert "other keys" in cluster.cli("table", "delete", table, "--rows", file, *IN_BERLIN, check=False).stderr
    stored = tmp_path / "stored.csv"
    stored.write_text("k,v\n1,2026-01-02T02:04:05Z\n")
    cluster.cli("table", "delete", table, "--rows", stored)
    for _ in range(2):
        cluster.cli("load", table, file, *IN_BERLIN)
    assert count(cluster, table) == 1

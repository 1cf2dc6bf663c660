"""The forms of a Delta log that delta-rs does not write, and what a log must not be taken for."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, create_with, refusal, stored, values
from tills import count

TEXT, TEXTS = pa.string(), pa.map_(pa.string(), pa.string())
VECTOR = pa.struct({"storageType": TEXT, "cardinality": pa.int64()})
FILE = pa.struct({"path": TEXT, "partitionValues": TEXTS, "size": pa.int64(), "deletionVector": VECTOR})
METADATA = pa.struct({"id": TEXT, "partitionColumns": pa.list_(TEXT), "configuration": TEXTS})
OTHERS = {"sidecar": pa.struct({"path": TEXT}), "protocol": pa.struct({"readerFeatures": pa.list_(TEXT)})}
CHECKPOINT = pa.schema({"add": FILE, "remove": FILE, "metaData": METADATA, **OTHERS})
FORMS = ["single", "parts", "sidecars"]


def commit(root: Path, **action: object) -> None:
    log = root / "_delta_log"
    log.mkdir(exist_ok=True)
    version = max((int(file.name[:20]) + 1 for file in log.glob("0*")), default=0)
    (root / ".commit").write_text("\n".join(json.dumps({kind: body}) for kind, body in action.items()))
    (root / ".commit").rename(log / f"{version:020}.json")


def add(root: Path, name: str, row: int, **partition: str) -> None:
    put(root, name, row)
    commit(root, add={"path": name, "partitionValues": partition})


def put(root: Path, name: str, row: int) -> None:
    pq.write_table(pa.table({"k": [1], "id": [row]}), root / ".new")
    (root / name).parent.mkdir(exist_ok=True)
    (root / ".new").rename(root / name)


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


def test_partition_values_come_from_the_log(cluster: Cluster, tmp_path: Path) -> None:
    table, root = create_with(cluster, v="string"), tmp_path / "v=above"
    root.mkdir()
    add(root, "v=DE/a.parquet", 1, v="DE")
    add(root, "Xq/b.parquet", 2, v="FR")
    cluster.cli("load", table, root)
    assert values(cluster, table) == ["DE", "FR"]
    without_v = create_with(cluster)
    assert "--folders=ignore" in refusal(cluster, without_v, root)
    cluster.cli("load", without_v, root, "--folders=ignore")
    assert count(cluster, without_v) == 2


@pytest.mark.parametrize("form", FORMS)
def test_a_checkpoint_tells_which_files_are_live(cluster: Cluster, tmp_path: Path, form: str) -> None:
    table = create_with(cluster, v="string")
    add(tmp_path, "0.parquet", 0)  # A commit that is gone has removed it.
    for row in range(1, 5):
        put(tmp_path, f"{row} x.parquet", row)
    added = [{"path": f"{row}%20x.parquet", "partitionValues": {"v": f"v{row}"}} for row in (1, 2, 3)]
    checkpoint(tmp_path, form, {}, *({"add": file} for file in added), {"remove": {"path": "4%20x.parquet"}})
    commit(tmp_path, remove={"path": "2%20x.parquet"})
    (tmp_path / f"_delta_log/{11:020}.checkpoint.{1:010}.{2:010}.parquet").touch()  # Its writer has died.
    cluster.cli("load", table, tmp_path)
    assert values(cluster, table) == ["v1", "v3"]


UNREADABLE: dict[str, dict[str, object]] = {
    "maps its column names": {"metaData": {"configuration": {"a": "b", "delta.columnMapping.mode": "name"}}},
    "deletion vectors": {"add": {"path": "b.parquet", "deletionVector": {"storageType": "u"}}},
    "catalogManaged": {"protocol": {"readerFeatures": ["timestampNtz", "catalogManaged"]}},
    "outside its folder": {"add": {"path": "../b.parquet"}},
}


@pytest.mark.parametrize("cause", UNREADABLE)
@pytest.mark.parametrize("in_checkpoint", [False, True])
def test_a_table_that_is_more_than_its_files_is_refused(
    cluster: Cluster, tmp_path: Path, cause: str, in_checkpoint: bool
) -> None:
    table, action = create_with(cluster), UNREADABLE[cause]
    add(tmp_path, "a.parquet", 1)
    cluster.cli("load", table, tmp_path)
    if in_checkpoint:
        checkpoint(tmp_path, "sidecars", {}, action)
    else:
        commit(tmp_path, **action)
    for flags in ([], ["--live-files", "--copy-again"]):
        assert cause in refusal(cluster, table, tmp_path, *flags)
    assert values(cluster, table, "id") == [1]


@pytest.mark.parametrize("order", [1, -1])
def test_a_file_is_live_again_without_its_deletion_vector(cluster: Cluster, tmp_path: Path, order: int) -> None:
    whole = {"path": "a.parquet"}
    holed = {**whole, "deletionVector": {"storageType": "u", "pathOrInlineDv": "x" * 20, "cardinality": 1}}
    commits = [[("add", whole)], [("add", holed), ("remove", whole)], [("add", whole), ("remove", holed)]]
    table = create_with(cluster)
    put(tmp_path, "a.parquet", 1)
    for number, actions in enumerate(commits):
        commit(tmp_path, **dict(actions[::order]))
        assert cluster.cli("load", table, tmp_path, check=False).returncode == number % 2
        assert count(cluster, table) == 1


def test_a_log_with_a_gap_or_without_a_commit_erases_nothing(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster)
    for row in range(3):
        add(tmp_path, f"{row}.parquet", row)
    cluster.cli("load", table, tmp_path)
    for version, cause in ((1, "lacks"), (0, "lacks"), (2, "no commit")):
        (tmp_path / f"_delta_log/{version:020}.json").unlink()
        assert cause in refusal(cluster, table, tmp_path, "--copy-again")
    assert count(cluster, table) == 3


def test_no_file_is_loaded_without_its_table(cluster: Cluster, tmp_path: Path) -> None:
    table, root = create_with(cluster), tmp_path / "lake"
    root.mkdir()
    add(root, "day/a.parquet", 1)
    for part in (root / "day/a.parquet", root / "day", tmp_path):
        for flags in ([], ["--live-files"]):
            assert f"tallyhost load TABLE {root}`" in refusal(cluster, table, part, *flags)
    assert count(cluster, table) == 0


TIME, IN_BERLIN = "2026-01-02 03:04:05", ("--timezone=Europe/Berlin",)


def test_a_delta_folder_in_utc_keeps_its_instant(cluster: Cluster, tmp_path: Path) -> None:
    table = create_with(cluster, v="timestamp")
    add(tmp_path, f"v={TIME}/a.parquet", 1, v=TIME)
    assert "--partition-timezone=UTC" in refusal(cluster, table, tmp_path, *IN_BERLIN)
    cluster.cli("load", table, tmp_path, *IN_BERLIN, "--partition-timezone=UTC")
    assert values(cluster, table) == ["2026-01-02T03:04:05Z"]


@pytest.mark.parametrize(
    ("kind", "logged", "flags", "hour"),
    [
        ("timestamp", TIME, ["--timezone=UTC"], 3),
        ("timestamp", TIME, [*IN_BERLIN, "--partition-timezone=Europe/Berlin"], 2),
        ("timestamp", TIME, ["--partition-timezone=-01:00"], 4),
        ("timestamp", "2026-01-02T08:04:05.000000Z", IN_BERLIN, 8),
        ("timestamp_ntz", TIME, IN_BERLIN, 2),
        ("timestamp_ntz", TIME, [*IN_BERLIN, "--partition-timezone=UTC"], 2),
    ],
)
def test_the_zone_of_a_folder_is_the_stated_one(
    cluster: Cluster, tmp_path: Path, kind: str, logged: str, flags: list[str], hour: int
) -> None:
    table = create_with(cluster, v="timestamp")
    fields = [{"name": name, "type": its} for name, its in {"k": "long", "id": "long", "v": kind}.items()]
    commit(tmp_path, metaData={"schemaString": json.dumps({"fields": fields})})
    add(tmp_path, f"v={TIME}/a.parquet", 1, v=logged)
    cluster.cli("load", table, tmp_path, *flags)
    assert values(cluster, table) == [f"2026-01-02T{hour:02}:04:05Z"]


def test_a_moved_file_does_not_get_other_keys(cluster: Cluster, tmp_path: Path) -> None:
    """The first load is as by release 0.7.0, which took no time from the log."""
    columns = [{"name": "k", "type": "int64"}, {"name": "v", "type": "timestamp"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "v"]})
    root, name = tmp_path / "old", f"v={TIME}/a.parquet"
    (root / name).parent.mkdir(parents=True)
    pq.write_table(pa.table({"k": [1]}), root / name)
    cluster.cli("load", table, root, "--folders=columns", *IN_BERLIN)
    commit(root, add={"path": name, "partitionValues": {"v": "2026-01-02T03:04:05Z"}})
    root = root.rename(tmp_path / "new")
    assert "--copy-again" in refusal(cluster, table, root, *IN_BERLIN)
    assert [row["v"] for row in stored(cluster, table)] == ["2026-01-02T02:04:05Z"]
    cluster.cli("load", table, root, *IN_BERLIN, "--copy-again")
    assert [row["v"] for row in stored(cluster, table)] == ["2026-01-02T03:04:05Z"]

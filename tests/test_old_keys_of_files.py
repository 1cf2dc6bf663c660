"""Whatever sends a file whose keys an earlier release read otherwise is told so, and has a way on."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, refusal, stored
from test_sources import delete, items, post, schema, write

KEYED = {"columns": schema()["columns"][:2], "partition_by": "k", "primary_key": ["k", "item"]}
PADDED = '"k", "item"\n1, tea\n1, bun\n'


@pytest.mark.parametrize("partition_by", ["k", "item"])
def test_a_body_meets_its_untrimmed_keys(cluster: Cluster, partition_by: str) -> None:
    table = create(cluster, {**KEYED, "partition_by": partition_by})
    post(cluster, table, PADDED, "?spaces=untrimmed").ok()
    for answer in (post(cluster, table, PADDED), post(cluster, table, PADDED, "?on_conflict=update")):
        assert "spaces=untrimmed" in answer.json()["detail"]
    assert "spaces=untrimmed" in delete(cluster, table, PADDED).json()["detail"]
    assert post(cluster, table, '"k", "item"\n1, jam\n').ok()["inserted"] == 1
    assert post(cluster, table, PADDED, "?spaces=trim").ok()["inserted"] == 2
    assert post(cluster, table, PADDED).ok() == {"inserted": 0, "duplicates": 2}
    key = {"Idempotency-Key": "once"}
    assert [delete(cluster, table, PADDED, **key).ok() for _ in range(2)] == [{"deleted": 2}] * 2


@pytest.mark.parametrize(("first", "last"), [(0, 10), (2150, 4300)], ids=["grown", "expired"])
def test_a_long_file_that_meets_untrimmed_keys_stores_nothing(
    cluster: Cluster, tmp_path: Path, first: int, last: int
) -> None:
    table, lines = create(cluster, KEYED), [f"1, {row:x<3996}\n" for row in range(4300)]
    post(cluster, table, '"k", "item"\n' + "".join(lines[first:last]), "?spaces=untrimmed").ok()
    file = write(tmp_path / "a.csv", '"k", "item"\n' + "".join(lines))
    assert "--spaces=untrimmed" in refusal(cluster, table, file)
    assert len(stored(cluster, table)) == last - first
    assert "4300 inserted" in cluster.cli("load", create(cluster, KEYED), file).stdout


def test_parquet_meets_its_short_floats(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, KEYED), tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1, 1], "item": [7.0, 100000.0]}), file)
    cluster.cli("load", table, file, "--old-parquet")
    assert "--old-parquet" in refusal(cluster, table, file, "--on-conflict=update")
    assert "--old-parquet" in cluster.cli("table", "delete", table, "--rows", file, check=False).stderr
    assert items(cluster, table) == ["1e+05", "7"]
    assert "1 inserted" in cluster.cli("load", table, file, "--new-parquet").stdout
    assert "2 deleted" in cluster.cli("table", "delete", table, "--rows", file).stdout


def test_a_long_file_without_a_key_is_not_refused_for_its_own_rows(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema("till")), tmp_path / "till=a" / "a.csv"
    file.parent.mkdir()
    write(file, '"k", "item"\n' + f"1, {'x' * 3996}\n" * 2200)
    for counts in ("2200 inserted", "0 inserted, 2200 already"):
        assert counts in cluster.cli("load", table, file, "--folders=columns").stdout

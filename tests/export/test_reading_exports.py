"""What reads an export gets the stored values."""

import json
from pathlib import Path

from harness import Cluster
from small_tables import create


def test_a_link_to_an_exported_file_loses_its_apostrophes(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "k", "type": "int64"}, {"name": "v", "type": "string"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "v"]})
    cluster.insert(table, [{"k": 1, "v": "=1"}])
    cluster.cli("export", table, tmp_path / "out", "--format=csv")
    (tmp_path / "latest.csv").symlink_to(next(tmp_path.glob("out/*.csv")))
    assert "0 inserted, 1 already" in cluster.cli("load", table, tmp_path / "latest.csv").stdout


def test_a_digest_is_exported_in_quotes(cluster: Cluster, tmp_path: Path) -> None:
    row = {"k": 1, "_row": 1, "_digest": 2**60 + 1}
    columns = [{"name": name, "type": "int64"} for name in row]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": list(row)})
    cluster.insert(table, [row])
    cluster.cli("export", table, tmp_path, "--format=ndjson")
    assert json.loads(next(tmp_path.glob("*.ndjson")).read_text()) == {**row, "_digest": str(row["_digest"])}
    assert "0 inserted, 1 already" in cluster.cli("load", table, tmp_path).stdout

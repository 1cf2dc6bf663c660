"""An export of one column in PostgreSQL's text format is read like one of several."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, stored


@pytest.mark.parametrize("flags", [pytest.param(["--delimiter=tab"], id="told"), pytest.param([], id="unasked")])
def test_escapes_are_undone_in_a_file_of_one_column(cluster: Cluster, tmp_path: Path, flags: list[str]) -> None:
    columns = [{"name": "login", "type": "string"}, {"name": "age", "type": "int64", "nullable": True}]
    table = create(cluster, {"columns": columns, "partition_by": "login", "primary_key": ["login"]})
    (tmp_path / "users.tsv").write_text("login\tage\nCORP\\\\ann\t\\N\nbob\t30\n")
    (tmp_path / "left.tsv").write_text("login\nCORP\\\\ann\nbob\n")
    cluster.cli("load", table, tmp_path / "users.tsv", "--backslashes=escape")
    assert len(stored(cluster, table, "CORP\\ann")) == 1
    cluster.cli("table", "delete", table, "--rows", tmp_path / "left.tsv", "--backslashes=escape", *flags)
    assert stored(cluster, table, "CORP\\ann") == []

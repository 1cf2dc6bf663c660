"""Headers whose names are numbers, and loads from within a folder that names a column."""

from pathlib import Path

import pytest
from harness import Cluster, tallyhost
from small_tables import create, create_with, refusal, stored, values


@pytest.mark.parametrize("names", [("2025", "2026"), pytest.param(("y2025", "y2026"), id="control")])
def test_a_second_header_with_years_is_refused(cluster: Cluster, tmp_path: Path, names: tuple[str, str]) -> None:
    columns = [{"name": "region", "type": "string"}, *({"name": name, "type": "decimal(18,2)"} for name in names)]
    table = create(cluster, {"columns": columns, "partition_by": "region", "primary_key": ["region"]})
    header = f"region,{','.join(names)}\n"
    (tmp_path / "a.csv").write_text(f"{header}north,10.50,20.50\n{header}south,1.50,2.50\n")
    assert "line 3" in refusal(cluster, table, tmp_path / "a.csv")
    assert stored(cluster, table, "region") == []


@pytest.mark.parametrize("inside", [True, pytest.param(False, id="control")])
def test_a_folders_column_is_stored_or_refused_from_within_it(cluster: Cluster, tmp_path: Path, inside: bool) -> None:
    table = create_with(cluster, country="string")
    (tmp_path / "country=DE").mkdir()
    (tmp_path / "country=DE/part-0.csv").write_text("k,id\n1,1\n")
    path, cwd = ("part-0.csv", tmp_path / "country=DE") if inside else ("country=DE/part-0.csv", tmp_path)
    done = tallyhost("load", table, path, "--folders=columns", "--dir", cluster.dir, cwd=cwd, check=False)
    assert (done.returncode, values(cluster, table, "country")) == ((1, []) if inside else (0, ["DE"]))


@pytest.mark.xfail(reason="the names may stand in any order and case", raises=AssertionError, strict=True)
def test_a_row_that_has_the_names_in_another_order_is_stored(cluster: Cluster, tmp_path: Path) -> None:
    columns = [{"name": "r", "type": "string"}, *({"name": name, "type": "int64"} for name in "12")]
    table = create(cluster, {"columns": columns, "partition_by": "r", "primary_key": ["r"]})
    (tmp_path / "a.csv").write_text("r,1,2\nR,2,1\n")
    assert cluster.cli("load", table, tmp_path / "a.csv", check=False).returncode == 0

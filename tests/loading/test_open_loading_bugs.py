"""A file is read rightly or refused. See the README's known issues."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, create_with, propose, stored, types_of, values

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)


def accounts(cluster: Cluster, *names: str) -> str:
    columns = [{"name": "account", "type": "string"}, {"name": "amount", "type": "int64", "nullable": True}]
    table = create(cluster, {"columns": columns, "partition_by": "account", "primary_key": ["account"]})
    cluster.insert(table, ({"account": name, "amount": 1} for name in names))
    return table


def test_a_deletion_takes_no_title_for_the_header(cluster: Cluster, tmp_path: Path) -> None:
    table = accounts(cluster, "HQ", "A1")
    (tmp_path / "a.csv").write_text("Account,HQ,,\nParent,Account,Amount,Memo\nHQ,A1,1,rent\n")
    cluster.cli("table", "delete", table, "--rows", tmp_path / "a.csv", "--unknown-columns=ignore", check=False)
    assert stored(cluster, table, "HQ")


def test_a_load_takes_no_title_for_the_header(cluster: Cluster, tmp_path: Path) -> None:
    table = accounts(cluster, "A1")
    (tmp_path / "a.csv").write_text("Account,all branches\nAccount,Amount\nA1,500\n")
    cluster.cli("load", table, tmp_path / "a.csv", "--unknown-columns=ignore", "--on-conflict=replace", check=False)
    assert stored(cluster, table, "A1")[0]["amount"] in (1, 500)


def test_an_export_that_was_cut_short_stores_nothing(cluster: Cluster, tmp_path: Path) -> None:
    source, copy = (create_with(cluster, v="int64") for _ in range(2))
    cluster.insert(source, ({"k": 1, "id": n, "v": n} for n in range(10)))
    cluster.cli("export", source, tmp_path / "out", "--format=csv")
    (file,) = (tmp_path / "out").glob("*.csv")
    file.write_text("".join(file.read_text().splitlines(keepends=True)[:5]))
    cluster.cli("load", copy, tmp_path / "out", check=False)
    assert values(cluster, copy) == []


def test_a_proposal_keeps_two_codes_apart_after_many_others(tmp_path: Path) -> None:
    codes = [f"{n}.5" for n in range(1, 4500)] + ["4599.1", "4599.10"]
    (tmp_path / "a.csv").write_text("id,item\n" + "".join(f"{n},{code}\n" for n, code in enumerate(codes)))
    assert types_of(propose(tmp_path / "a.csv"))["item"] == "string"

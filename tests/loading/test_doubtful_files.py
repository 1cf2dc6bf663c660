"""A file is read rightly or refused."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import tallyhost as python
from harness import Cluster
from small_tables import create, create_with, propose, refusal, stored, types_of, values
from tills import items, load, schema, unload, write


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


def test_a_coarse_half_float_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster, v="decimal(9,2)"), tmp_path / "a.parquet"
    pq.write_table(pa.table({"k": [1], "id": [1], "v": np.array([1234.56], "f2")}), file)
    assert "row 1, column v" in refusal(cluster, table, file)
    pq.write_table(pa.table({"k": [1, 1, 1], "id": [1, 2, 3], "v": np.array([0, 1.25, 1200], "f2")}), file)
    assert "row 3, column v" in refusal(cluster, table, file)
    pq.write_table(pa.table({"k": [1, 1], "id": [1, 2], "v": np.array([0, 1.25], "f2")}), file)
    load(cluster, table, file)
    assert values(cluster, table) == [0, 1.25]


def test_python_writes_back_each_float_that_it_has_read(cluster: Cluster) -> None:
    table = create_with(cluster, v="float64")
    with python.Client(cluster.url(), cluster.token) as client:
        client.insert(table, [{"k": 1, "id": n, "v": 2.0**n} for n in range(-1074, 1024)])
        assert client.insert(table, client.rows(table, 1, limit=3000)).duplicates == 2098


def test_a_deletion_by_source_leaves_no_row_that_brought_its_numbers(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", "k,item,_row,_digest\n1,tea,7,7\n1,bun,,\n")
    load(cluster, table, file)
    assert "--rows" in cluster.cli("table", "delete", table, "--source", file, check=False).stderr
    assert unload(cluster, table, file) == 2 and items(cluster, table) == []

"""A record may lie in a partition that has not gone back with the others, or in one that has."""

from pathlib import Path

from conftest import StartCluster
from harness import Cluster, eventually
from small_tables import create_with, refusal, values
from tills import count, erase, load, schema, sources, write

ROWS = 200
KEYED = {"columns": schema()["columns"][:2], "partition_by": "k", "primary_key": ["k"]}


def lose_rows(cluster: Cluster, file: Path, has_key: bool = False, edited: bool = False) -> list[str]:
    """Gives the tables, each of which was loaded while the survivor of a partition was away."""
    # A table's random id decides which partition has its records, and some must lie in the fifth that goes back.
    tables = [f"sales{number}" for number in range(64)]
    for table in tables:
        cluster.create_table(table, KEYED if has_key else schema())
        if edited:
            load(cluster, table, write(file, "k,item\n" + "".join(f"{key},jam\n" for key in range(ROWS))))
    status = cluster.await_healthy()
    keepers = status["catalog"]["replicas"]
    group = next(one["replicas"] for one in status["partitions"] if set(one["replicas"]) != set(keepers))
    survivor, *lost = sorted(group, key=lambda node: node not in keepers)
    cluster.stop(survivor)
    write(file, "k,item\n" + "".join(f"{key},tea\n" for key in range(ROWS)))
    for table in tables:
        load(cluster, table, file, *(["--if-changed=edited"] if edited else []))
    cluster.kill(*lost)
    cluster.start(survivor)
    eventually(lambda: cluster.cli("declare-lost", *lost, "--yes", check=False).returncode == 0)
    return tables


def rescue_without_loss(cluster: Cluster, *tables: str) -> None:
    for table in tables:
        cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)


def test_lost_rows_are_not_called_stored(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    one, other, *_ = (table for table in lose_rows(cluster, file) if sources(cluster, table))
    left = count(cluster, one)
    assert left < ROWS and f"{ROWS - left} of its rows are missing" in refusal(cluster, one, file)
    assert load(cluster, one, file, "--resend") == (ROWS - left, left)
    load(cluster, other, file, "--some-gone")
    assert [load(cluster, table, file) for table in (one, other)] == [(0, ROWS)] * 2
    assert [count(cluster, table) for table in (one, other)] == [ROWS, left]


def test_a_file_whose_record_was_lost_is_not_doubled(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    tables = lose_rows(cluster, file)
    one = next(table for table in tables if not sources(cluster, table))
    for table in tables:
        cluster.cli("load", table, file, check=False)
        assert count(cluster, table) <= ROWS
    assert load(cluster, one, write(tmp_path / "b.csv", "k,item\n1,bun\n")) == (1, 0)
    twin = write(tmp_path / "c.csv", file.read_text().replace("0,tea", "0,pie", 1))
    assert f"--new-log={twin}" in refusal(cluster, one, twin)
    assert load(cluster, one, twin, f"--new-log={twin}") == (ROWS, 0)
    assert "--resend" in refusal(cluster, one, write(file, file.read_text() + "1,jam\n"))
    load(cluster, one, file, "--resend")
    assert load(cluster, one, file) == (0, ROWS + 1) and count(cluster, one) == 2 * ROWS + 2


def test_a_load_after_a_rescue_brings_no_erased_key_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(), write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n")
    whole, kept, resent = tables = [create_with(cluster) for _ in range(3)]
    for table in tables:
        load(cluster, table, file)
    for table in (kept, resent):
        erase(cluster, table, 1)
    rescue_without_loss(cluster, kept, resent)
    write(file, file.read_text() + "3,3\n")
    assert "--some-gone" in refusal(cluster, kept, file)
    assert load(cluster, whole, file) == load(cluster, kept, file, "--some-gone") == (1, 2)
    assert load(cluster, resent, file, "--resend") == (2, 1)
    assert [load(cluster, table, file) for table in tables] == [(0, 3)] * 3
    assert [count(cluster, table) for table in tables] == [3, 2, 3]


def test_a_lost_record_goes_to_no_file_that_only_shares_some_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    table = next(table for table in lose_rows(cluster, file) if not sources(cluster, table))
    others = [
        write(
            tmp_path / f"{day}.csv", "k,item\n" + "".join(f"{k},{'tea' if k % 4 == 3 else day}\n" for k in range(ROWS))
        )
        for day in range(8)
    ]
    assert f"--new-log={others[0]}" in refusal(cluster, table, others[0], "--resend")
    load(cluster, table, *others, file, "--resend")
    assert count(cluster, table) == (len(others) + 1) * ROWS


def test_a_file_whose_rows_were_mostly_updated_can_be_resent(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    table = next(table for table in lose_rows(cluster, file) if not sources(cluster, table))
    path = f"/v1/tables/{table}/rows"
    rows = [row for k in range(ROWS) if k % 4 for row in cluster.retrying("GET", f"{path}?key={k}").ok()["rows"]]
    cluster.retrying("POST", f"{path}?on_conflict=update", [{**row, "item": "paid"} for row in rows]).ok()
    assert f"--same-log={file}" in refusal(cluster, table, file, "--resend")
    load(cluster, table, file, "--resend", "--on-conflict=skip", f"--same-log={file}")
    assert count(cluster, table) == ROWS


def test_a_failed_resend_does_not_hide_missing_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(), write(tmp_path / "a.csv", "k,id,v\n1,1,1\n1,2,1\n")
    load(cluster, table := create_with(cluster, v="int64"), file)
    erase(cluster, table, 1)
    cluster.insert(table, [{"k": 1, "id": 1, "v": 2}])
    rescue_without_loss(cluster, table)
    refusal(cluster, table, file, "--resend")
    assert cluster.cli("load", table, file, check=False).returncode == 1
    load(cluster, table, file, "--on-conflict=skip")
    assert values(cluster, table) == [2, 1]


def test_keys_are_found_in_a_table_with_other_columns(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(), write(tmp_path / "a.csv", "k,id,v\n1,1,a\n2,2,b\n")
    load(cluster, table := create_with(cluster, v="string"), file)
    rescue_without_loss(cluster, table)
    assert load(cluster, table, write(file, file.read_text() + "3,3,c\n")) == (1, 2)
    cluster.cli("source", "adopt", table, write(tmp_path / "b.csv", "k,id,v\n2,2,b\n"))
    assert len(sources(cluster, table)) == 2


def test_rows_that_an_edit_had_replaced_do_not_outlast_the_repair(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    tables = lose_rows(cluster, file, edited=True)
    loads = {table: cluster.cli("load", table, file, check=False) for table in tables}
    # The rescue may also undo the very end of the last load, which then goes on by itself.
    resumed = [table for table in tables if loads[table].returncode != 1]
    assert set(resumed) <= set(tables[-4:]) and all(loads[table].returncode == 0 for table in resumed)
    resent, deleted, edited, *_ = (table for table in tables if "rows are missing" in loads[table].stderr)
    load(cluster, resent, file, "--resend")
    cluster.cli("table", "delete", deleted, f"--source={file}")
    load(cluster, edited, file, "--resend")
    load(cluster, edited, write(file, "k,item\n1,bun\n"), "--if-changed=edited")
    assert [count(cluster, table) for table in (resent, deleted, edited)] == [ROWS, 0, 1]
    for table in (resent, *resumed):
        items = cluster.retrying("POST", "/v1/query", {"sql": f"select item, count(*) as n from {table} group by item"})
        assert items.ok()["rows"] == [{"item": "tea", "n": ROWS}]

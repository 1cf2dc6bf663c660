"""A rescue closes each table to its files, as a record may have gone back without its rows, or they without it."""

from pathlib import Path

from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from small_tables import create, create_with, refusal, stored, values
from test_each_row_once import load_cut_short
from test_late_pieces import run_through
from test_racing_loads import before
from tills import REPLACE, TILL_A, change, count, erase, items, load, schema, sources, unload, write

ROWS = 200
KEYED = {"columns": schema()["columns"][:2], "partition_by": "k", "primary_key": ["k"]}


def lose_rows(
    cluster: Cluster, file: Path, has_key: bool = False, corrected: bool = False, table_count: int = 64
) -> list[str]:
    """Gives the tables, each of which was loaded while the survivor of a partition was away."""
    # A table's random id decides which partition has its records, and some must lie in the fifth that goes back.
    tables = [f"sales{number}" for number in range(table_count)]
    for table in tables:
        cluster.create_table(table, KEYED if has_key else schema())
        if corrected:
            load(cluster, table, write(file, "k,item\n" + "".join(f"{key},jam\n" for key in range(ROWS))))
    status = cluster.await_healthy()
    keepers = status["catalog"]["replicas"]
    group = next(one["replicas"] for one in status["partitions"] if set(one["replicas"]) != set(keepers))
    survivor, *lost = sorted(group, key=lambda node: node not in keepers)
    cluster.stop(survivor)
    write(file, "k,item\n" + "".join(f"{key},tea\n" for key in range(ROWS)))
    for table in tables:
        if corrected and not has_key:
            cluster.cli("table", "delete", table, "--source", file)
        load(cluster, table, file, *(["--on-conflict=replace"] if corrected and has_key else []))
    cluster.kill(*lost)
    cluster.start(survivor)
    eventually(lambda: cluster.cli("declare-lost", *lost, "--yes", check=False).returncode == 0)
    return tables


def rescue_without_loss(cluster: Cluster, *tables: str) -> None:
    for table in tables:
        cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)


def adopt(cluster: Cluster, table: str, *arguments: object) -> str:
    done = cluster.cli("source", "adopt", table, *arguments, check=False)
    return done.stdout + done.stderr


def without_their_records(cluster: Cluster, tables: list[str]) -> list[str]:
    return [table for table in tables if not sources(cluster, table)]


def test_lost_rows_are_not_called_stored(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    resent, adopted, replaced, *_ = tables = [table for table in lose_rows(cluster, file) if sources(cluster, table)]
    left = count(cluster, resent)
    assert left < ROWS and all("declared lost" in refusal(cluster, table, file) for table in tables)
    assert load(cluster, resent, file, "--resend") == (ROWS - left, left)
    assert f"lacks {ROWS - left} of its first {ROWS} rows" in adopt(cluster, adopted, file)
    assert "count as loaded" in adopt(cluster, adopted, file, "--some-gone")
    load(cluster, replaced, file, REPLACE)
    assert [load(cluster, table, file) for table in (resent, adopted, replaced)] == [(0, ROWS)] * 3
    assert [count(cluster, table) for table in (resent, adopted, replaced)] == [ROWS, left, ROWS]

    new = write(tmp_path / "b.csv", "k,item\n1,bun\n")
    assert "source open" in refusal(cluster, resent, new) and load(cluster, replaced, new) == (1, 0)
    cluster.cli("source", "open", resent)
    assert load(cluster, resent, file, new) == (1, ROWS)


def test_rows_whose_deletion_was_undone_do_not_outlast_a_replacement(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The rescue undoes a correction in some partitions, so the tables have rows of both versions."""

    def by_item(table: str) -> dict[str, int]:
        query = {"sql": f"select item, count(*) as n from {table} group by item"}
        return {row["item"]: row["n"] for row in cluster.retrying("POST", "/v1/query", query).ok()["rows"]}

    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    tables = lose_rows(cluster, file, corrected=True, table_count=2)
    assert all("declared lost" in refusal(cluster, table, file) for table in tables)
    assert by_item(tables[0]).keys() == {"jam", "tea"}
    load(cluster, tables[0], file, REPLACE)
    assert by_item(tables[0]) == {"tea": ROWS}


def test_a_file_whose_record_was_lost_is_not_doubled(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    repaired, deleted, *_ = tables = without_their_records(cluster, lose_rows(cluster, file))
    left = count(cluster, repaired)
    for table in tables:
        assert all("source adopt" in refusal(cluster, table, file, *flags) for flags in ([], ["--resend"]))
        assert count(cluster, table) == left
    others = [
        write(tmp_path / f"{day}.csv", "k,item\n" + "".join(f"{k},{day if k % 4 else 'tea'}\n" for k in range(ROWS)))
        for day in range(8)
    ]
    assert adopt(cluster, repaired, *others, file, "--some-gone").count("is left out") == len(others)
    load(cluster, repaired, write(file, file.read_text() + "1,jam\n"), "--resend")
    assert load(cluster, repaired, file) == (0, ROWS + 1) and count(cluster, repaired) == ROWS + 1

    for key in set(range(ROWS)) - set(range(190, 198)):
        erase(cluster, deleted, key)
    assert count(cluster, deleted) > 0 and "count as loaded" in adopt(cluster, deleted, file, "--some-gone")
    cluster.cli("table", "delete", deleted, "--source", file)
    assert count(cluster, deleted) == 0


def test_a_keyed_file_whose_record_was_lost_brings_no_erased_row_back(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "in/a.csv"
    table, *_ = without_their_records(cluster, lose_rows(cluster, file, has_key=True))
    erase(cluster, table, key := next(key for key in range(ROWS) if stored(cluster, table, key)))
    assert "--resend" in refusal(cluster, table, file)
    assert "declared lost" in cluster.cli("follow", table, file.parent, check=False).stderr
    assert not stored(cluster, table, key)
    load(cluster, table, file, "--resend")
    assert load(cluster, table, file) == (0, ROWS) and count(cluster, table) == ROWS


def test_lost_values_are_not_called_stored(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(nodes=5, partitions=10), tmp_path / "a.csv"
    table, *_ = lose_rows(cluster, file, has_key=True, corrected=True)
    teas = {"sql": f"select count(*) n from {table} where item = 'tea'"}
    assert cluster.retrying("POST", "/v1/query", teas).ok()["rows"][0]["n"] < ROWS
    assert "--resend --on-conflict=replace" in refusal(cluster, table, file)
    load(cluster, table, file, "--resend", "--on-conflict=replace")
    assert cluster.retrying("POST", "/v1/query", teas).ok()["rows"] == [{"n": ROWS}]


def test_a_load_after_a_rescue_brings_no_erased_key_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(), write(tmp_path / "a.csv", "k,id,v\n1,1,a\n2,2,b\n")
    whole, kept, opened, resent = tables = [create_with(cluster, v="string") for _ in range(4)]
    for table in tables:
        load(cluster, table, file)
    for table in tables[1:]:
        erase(cluster, table, 1)
    rescue_without_loss(cluster, *tables)
    write(file, file.read_text() + "3,3,c\n")
    assert all("declared lost" in refusal(cluster, table, file) for table in tables)
    assert "first 2 rows count" in adopt(cluster, whole, file) and "give --some-gone" in adopt(cluster, kept, file)
    adopt(cluster, kept, file, "--some-gone")
    cluster.cli("source", "open", opened)
    assert [load(cluster, table, file) for table in (whole, kept, opened)] == [(1, 2)] * 3
    assert load(cluster, resent, file, "--resend") == (2, 1)
    assert [load(cluster, table, file) for table in tables] == [(0, 3)] * 4
    assert [count(cluster, table) for table in tables] == [3, 2, 2, 3]


def test_a_lost_record_of_a_replacing_load_brings_no_erased_row_back(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    table, file = create_with(cluster := start_cluster()), write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n")
    load(cluster, table, file, "--on-conflict=replace")
    erase(cluster, table, 1)
    rescue_without_loss(cluster, table)
    cluster.cli("source", "forget", table, file)  # As if the rescue had lost it.
    assert "declared lost" in refusal(cluster, table, file, "--on-conflict=replace")
    piped = tallyhost("load", table, "-", "--dir", cluster.dir, input=file.read_text(), check=False)
    assert "declared lost" in piped.stderr and count(cluster, table) == 1


def test_a_lost_record_is_found_after_all_its_rows_were_updated(start_cluster: StartCluster, tmp_path: Path) -> None:
    table, file = create(cluster := start_cluster(), schema()), write(tmp_path / "a.csv", "k,item\n1,tea\n")
    load(cluster, table, file)
    change(cluster, table, 1, "update")
    rescue_without_loss(cluster, table)
    cluster.cli("source", "forget", table, file)  # As if the rescue had lost it.
    assert "declared lost" in refusal(cluster, table, file) and "is left out" in adopt(cluster, table, file)
    assert "count as loaded" in adopt(cluster, table, file, "--some-gone")
    assert load(cluster, table, write(file, "k,item\n1,tea\n1,bun\n"), "--resend") == (1, 1)
    assert items(cluster, table) == ["bun", "changed"]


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


def test_finishing_a_load_after_a_rescue_brings_no_erased_row_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster()
    files = {
        create_with(cluster): write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n"),
        create(cluster, schema()): write(tmp_path / "b.csv", "k,item\n1,tea\n2,bun\n"),
    }
    for table, file in files.items():
        load_cut_short(cluster, table, file)
        erase(cluster, table, 1)
    rescue_without_loss(cluster, *files)
    for table, file in files.items():
        assert "declared lost" in refusal(cluster, table, file) and not stored(cluster, table)
        assert load(cluster, table, file, "--resend") == (1, 1)


def test_a_file_that_was_deleted_before_a_rescue_is_new(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = create_with(cluster := start_cluster())
    load(cluster, table, file := write(tmp_path / "a.csv", "k,id\n1,1\n2,2\n"))
    unload(cluster, table, file)
    rescue_without_loss(cluster, table)
    assert "source open" in refusal(cluster, table, file)
    cluster.cli("source", "open", table)
    assert load(cluster, table, file, write(tmp_path / "b.csv", "k,id\n1,1\n3,3\n")) == (3, 1)
    assert load(cluster, create_with(cluster), file) == (2, 0)


def test_no_body_passes_for_a_lost_file(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = create(cluster := start_cluster(), schema())
    keys = range(16)  # The ids of about half of these bodies could be a file's.
    for key in keys:
        cluster.insert(table, [{"k": key, "item": "tea"}])
    rescue_without_loss(cluster, table)
    files = [write(tmp_path / f"{key}.csv", f"k,item\n{key},tea\n{key},bun\n") for key in keys]
    for file in files:
        refusal(cluster, table, file, "--resend")
        assert "count as loaded" not in adopt(cluster, table, file)
    cluster.cli("source", "open", table)
    assert load(cluster, table, *files) == (2 * len(keys), 0)


def test_a_record_can_be_lost_twice(start_cluster: StartCluster, tmp_path: Path) -> None:
    table, file = create(cluster := start_cluster(), schema()), write(tmp_path / "a.csv", TILL_A)
    load(cluster, table, file)
    rescue_without_loss(cluster, table)
    for _ in range(2):
        cluster.cli("source", "forget", table, file)
        adopt(cluster, table, file)
        assert [load(cluster, table, file, "--resend") for _ in range(2)] == [(0, 3)] * 2


def test_a_rescue_stops_a_load_that_is_under_way(start_cluster: StartCluster, tmp_path: Path) -> None:
    table, file = create(cluster := start_cluster(), schema()), write(tmp_path / "a.csv", TILL_A)
    rescue = before("/rows?", 0, lambda: rescue_without_loss(cluster, table))
    done = run_through(cluster, lambda _method, path, _body: rescue(path), "load", table, file)
    assert done.returncode == 1 and count(cluster, table) == 0


def test_a_file_of_which_no_row_is_left_can_be_resent(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    (table,) = lose_rows(cluster, tmp_path / "a.csv", table_count=1)
    lost = write(tmp_path / "b.csv", "k,item\n-1,bun\n")
    adopt(cluster, table, lost, "--some-gone")
    assert load(cluster, table, lost, "--resend") == (1, 0)


def test_rows_of_others_hide_no_lost_file_and_one_of_its_own_finds_it(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    table = create(cluster := start_cluster(), schema())
    rows = 100_000  # Too many to seek each.
    gone = write(tmp_path / "a.csv", "k,item\n2,tea\n2,bun\n")
    thin = write(tmp_path / "b.csv", "k,item\n" + "".join(f"{3 + (at == 90_001)},jam\n" for at in range(rows)))
    load(cluster, table, gone, thin)
    cluster.insert(table, [{"k": 1, "item": "tea"}])
    erase(cluster, table, 2)
    erase(cluster, table, 3)
    rescue_without_loss(cluster, table)
    for file in gone, thin:
        cluster.cli("source", "forget", table, file)  # As if the rescue had lost it.
    for file, expected in (gone, (2, 0)), (thin, (rows - 1, 1)):
        adopt(cluster, table, file, "--some-gone")
        assert load(cluster, table, file, "--resend") == expected
    assert count(cluster, table) == rows + 3

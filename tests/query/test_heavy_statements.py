"""A statement that asks for too much gets an answer or `422 budget`, and its node stays up and within its memory."""

import pytest
from conftest import StartCluster
from harness import Cluster
from pg_shop import session
from pg_wire import query
from small_tables import create_with
from sql_questions import ask

MEMORY_MIB = 1024
LIST = "(select string_agg(repeat('x', 4000) || g, ',') as a from generate_series(1, 2500) g) y"
ONE_WIDE_ROW = f"select {', '.join(['a'] * 150)} from {LIST}"


def rows(cluster: Cluster, sql: str) -> list[list[object]]:
    return [list(row.values()) for row in ask(cluster, sql).ok()["rows"]]


def reason(cluster: Cluster, sql: str) -> str:
    response = ask(cluster, sql)
    assert response.status == 422, response.body[:300]
    return response.json()["reason"]


def test_subqueries_of_a_table_whose_rows_pass_the_cap(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=2, limits={"default_budget.call_bytes": "8KiB"})
    large, small = create_with(cluster, v="int64", s="string"), create_with(cluster, v="int64")
    cluster.insert(large, [{"k": n, "id": n, "v": n, "s": f"reference-{n}"} for n in range(3000)])
    cluster.insert(small, [{"k": n, "id": n, "v": n + 7} for n in range(2)])
    nested = f"""select p.id, p.s from {large} p
        where p.v < (select v from {small} where id = (select max(id) from {small} where v <= p.v))"""
    assert reason(cluster, nested) == "call_bytes"
    united = f"""select t.id, found.id from {small} t, lateral (select id from {large} p
        where p.s = 'reference-' || t.id or p.id = t.v union all select id from {small} r where r.v = t.v) as found
        order by 1, 2"""
    assert rows(cluster, united) == [[0, 0], [0, 0], [0, 7], [1, 1], [1, 1], [1, 8]]


def test_long_lists_stay_within_the_memory(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=1, memory_mib=MEMORY_MIB)
    table = create_with(cluster, stars="int32")
    cluster.insert(table, [{"k": 1, "id": n, "stars": 1} for n in range(280)])
    many = f"(select array_agg(a.stars) as stars from {table} a, {table} b, {table} c) y"
    assert rows(cluster, f"select stars[3], stars[2:3] from {many}") == [[1, [1, 1]]]
    assert reason(cluster, ONE_WIDE_ROW) == "partial_bytes"
    again = f"with recursive r as ({ONE_WIDE_ROW} union select * from r) select count(*) from r"
    assert reason(cluster, again) == "memory"
    with session(cluster) as wire:
        wire.exchange(query(ONE_WIDE_ROW))
        assert "the answer exceeds" in str(wire.last_error)
    assert cluster.peak_mib(1) < MEMORY_MIB


def test_long_arrays_are_compared_by_a_set(cluster: Cluster) -> None:
    arrays = """(select array_agg(g) filter (where g % 2 = 0) as even, array_agg(g) filter (where g % 2 = 1) as odd,
        array_agg(g) as every from generate_series(1, 100000) g) y"""
    sql = f"select even && odd, even && every, every @> odd, every <@ odd from {arrays}"
    assert rows(cluster, sql) == [[False, True, True, False]]


@pytest.mark.parametrize(
    "sql",
    [
        f"select a like '%' || repeat('x', 250) || 'y' from {LIST}",
        f"select strpos(a, b) from {LIST}, (select string_agg('xy', '') as b from generate_series(1, 9000)) z",
        f"select count(*) from (select a from {LIST}, generate_series(1, 100000) n group by a, n) z",
    ],
    ids=["like", "strpos", "group by"],
)
def test_work_that_cannot_be_interrupted_is_refused_before_it_starts(cluster: Cluster, sql: str) -> None:
    assert "a list is too long" in ask(cluster, sql).json()["detail"]


def test_a_statement_does_not_wait_for_the_memory_that_it_holds_itself(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=1, memory_mib=512)
    table = create_with(cluster, v="int64")
    cluster.insert(table, [{"k": 1, "id": 1, "v": 1}])
    sql = f"select max((select count(*) from {table} where id + n > 0)) from {table}, generate_series(1, {{}}) n"
    assert rows(cluster, sql.format(900_000)) == [[1]]
    assert reason(cluster, sql.format(2_000_000)) == "memory"
    assert cluster.peak_mib(1) < 512

"""A client that reads only the first rows of an answer gets them, however large the whole would be."""

from conftest import StartCluster
from pg_shop import session
from pg_wire import SYNC, bind, describe, execute, extended, parse, query
from small_tables import create_with

ROWS = 60_000


def test_a_portal_and_a_cursor_give_the_first_rows_and_then_the_refusal(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=3, limits={"default_budget.call_bytes": "1MiB"})
    table = create_with(cluster, v="int64")
    cluster.insert(table, ({"k": n % 50, "id": n, "v": n * 7919 % ROWS} for n in range(ROWS)))
    sql = f"select v, id, k from {table} order by v desc"
    firsts = [str(v).encode() for v in range(ROWS - 1, ROWS - 10_001, -1)]
    with session(cluster) as wire:
        assert wire.outcome(sql) == "54000"
        assert wire.outcome(f"copy ({sql}) to stdout") == "54000"
        assert [each for each in wire.exchange(extended(sql)) if each[0] in "DE"] == [("E", "54000")]

        answers = wire.exchange(parse(sql) + bind() + describe("P") + execute(limit=200) + execute(limit=9800) + SYNC)
        assert [each[1] for each in answers if each[0] == "D"] == firsts
        assert "".join(each[0] for each in answers if each[0] != "D") == "12TssZ"
        for limit in (0, 9801):
            answers = wire.exchange(parse(sql) + bind() + execute(limit=200) + execute(limit=limit) + SYNC)
            assert (len(answers), answers[-2]) == (205, ("E", "54000"))

        wire.exchange(query(f"begin; declare c cursor for {sql}"))
        assert [row[0] for row in wire.outcome("fetch 3 from c")] == firsts[:3]
        assert [row[0] for row in wire.outcome("move 9990 in c; fetch 7 from c")] == firsts[-7:]
        assert wire.outcome("fetch 1 from c") == "54000"

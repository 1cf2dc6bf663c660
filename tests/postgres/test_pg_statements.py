"""What a session keeps between messages: descriptions, cursors, and its place on a node."""

import pytest
from conftest import StartCluster
from harness import Cluster, eventually
from pg_shop import create_payments, session
from pg_wire import SYNC, Wire, bind, describe, execute, parse, query

IDS = "select id from payments order by id"


@pytest.fixture(scope="module")
def shop(cluster: Cluster) -> Cluster:
    create_payments(cluster)
    return cluster


def schema(**types: str) -> dict[str, object]:
    columns = [{"name": name, "type": kind, "nullable": True} for name, kind in types.items()]
    return {"columns": [{"name": "id", "type": "int64"}, *columns], "partition_by": "id", "primary_key": ["id"]}


def test_a_statement_whose_columns_have_changed_must_be_prepared_again(shop: Cluster) -> None:
    shop.create_table("fees", schema(fee="int64", amount="int64"))
    shop.insert("fees", [{"id": 1, "fee": 3, "amount": 100}])
    with session(shop) as wire:
        wire.exchange(parse("select * from fees", name="all") + describe("S", "all") + SYNC)
        assert wire.outcome("declare later cursor with hold for select * from fees") == []
        again = bind(statement="all") + execute() + SYNC
        assert ("D", b"1", b"3", b"100") in wire.exchange(again)
        shop.cli("table", "drop-column", "fees", "fee")
        shop.retrying("PUT", "/v1/tables/fees", schema(amount="int64", tax="int64")).ok()
        assert wire.exchange(again)[1] == ("E", "0A000")
        assert wire.outcome("fetch all later") == "0A000"
        assert wire.outcome("select * from fees") == [(b"1", b"100", None)]


def test_a_cursor_keeps_the_zone_and_the_time_of_its_declaration(shop: Cluster) -> None:
    with session(shop) as wire:
        days = "select ts::date, extract(epoch from now()) from payments where id = 2"
        wire.outcome(f"begin; set local timezone = 'Asia/Tokyo'; declare days cursor with hold for {days}; commit")
        [(later,)] = wire.outcome("select extract(epoch from now())")
        [(day, then)] = wire.outcome("fetch all days")
    assert day == b"2026-03-02"
    assert float(then) < float(later)


@pytest.mark.parametrize("loss", ["token", "right"])
@pytest.mark.parametrize("way", ["cursor", "portal", "described", "fetched"])
def test_rows_that_were_kept_need_the_token_and_its_right(shop: Cluster, loss: str, way: str) -> None:
    name = f"{loss}-{way}"
    shop.retrying("PUT", f"/v1/principals/{name}", {"read": ["payments"]}).ok()
    made = shop.retrying("POST", f"/v1/principals/{name}/tokens").ok()
    declare, step = query(f"declare rest cursor for {IDS}"), execute("p", 1) + SYNC
    start, more = {
        "cursor": (declare + query("fetch 1 rest") * 2, query("fetch 1 rest")),
        "portal": (parse(IDS + " limit $1") + bind("5", portal="p") + step * 2, step),
        "described": (parse(IDS) + bind(portal="p") + describe("P", "p") + SYNC, step),
        "fetched": (declare + parse("fetch all rest") + bind(portal="p") + step * 2, step),
    }[way]
    with session(shop, 2, name, made["token"]) as wire:
        assert "E" not in [answer[0] for answer in wire.exchange(query("begin") + start)], wire.last_error
        if loss == "token":
            shop.retrying("DELETE", f"/v1/principals/{name}/tokens/{made['id']}").ok()
        else:
            shop.retrying("PUT", f"/v1/principals/{name}", {"read": []}).ok()
        answers = [answer for answer in wire.exchange(more) if answer[0] in "DE"]
    assert answers == [("E", "28000" if loss == "token" else "42501")]


def test_a_fetch_without_room_leaves_the_cursor_where_it_was(shop: Cluster) -> None:
    with session(shop) as wire:
        wide = "select n, repeat('x', 4000) from generate_series(1, 3000) n order by n"
        opened = (
            wire.outcome(f"declare c{number} cursor with hold for {wide}; move 1 c{number}") for number in range(99)
        )
        assert next(outcome for outcome in opened if outcome) == "53200"
        assert wire.outcome("fetch 2998 c0") == "53200"
        assert wire.outcome("fetch absolute 3 c0")[0][0] == b"3"
        assert [int(row[0]) for row in wire.outcome("fetch all c0")] == list(range(4, 3001))


def test_descriptions_count_towards_what_a_session_may_keep(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1)
    names = [f"{'feature' * 8}{number}" for number in range(250)]
    cluster.create_table("features", schema(**dict.fromkeys(names, "float64")))
    with session(cluster) as wire:
        for number in range(20):
            wire.exchange(parse("select * from features", name=str(number)) + describe("S", str(number)) + SYNC)
        eventually(lambda: cluster.metric("http_answer_bytes", 1) > 20 * sum(map(len, names)))


def test_a_node_that_stays_unready_ends_its_sessions_and_takes_no_login(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    create_payments(cluster)

    def log_in() -> tuple[object, ...]:
        with Wire(cluster.pg_url()) as wire:
            return wire.log_in("admin", cluster.token)

    with session(cluster) as idle, session(cluster) as busy:
        for node in (2, 3):
            cluster.pause(node)
        busy.socket.sendall(query(IDS))
        assert busy.until_ready() == idle.until_ready() == [("E", "57P03")]
    assert log_in() == ("E", "57P03")
    for node in (2, 3):
        cluster.resume(node)
    eventually(lambda: log_in() == ("Z", b"I"))

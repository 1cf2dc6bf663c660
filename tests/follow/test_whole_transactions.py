"""A read of one partition key sees all of a transaction of PostgreSQL, or none of it."""

import contextlib
import shlex
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from feeds import stored
from harness import PATIENCE_S, Cluster, eventually
from pairs import PARTITIONED, PLAIN, TWO_ROWS, Pair, server, spare_node
from relay import relay
from servers import Postgres, catches_up, following, rejects_in

__all__ = ["server"]

TRANSFER = "update $ set step = step - 1 where id = 1; update $ set step = step + 1 where id = 6"
NEW_ID = "update $ set id = id + 1 where id > 1"


def seen_during(pair: Pair, change: str, times: int) -> set[tuple[int, int]]:
    """The counts and sums that reads of account 1 gave."""
    seen = set()
    with pair.follow() as follower, ThreadPoolExecutor() as pool:
        assert pair.catches_up(follower)
        loop = f"for i in 1..{times} loop {change}; commit; perform pg_sleep(0.025); end loop"
        writer = pool.submit(pair.run, f"do 'begin {loop}; end'")
        while not writer.done():
            rows = pair.cluster.retrying("GET", f"/v1/tables/{pair.name}/rows?key=1").ok()["rows"]
            seen.add((len(rows), sum(row["step"] for row in rows)))
        writer.result()
        assert pair.catches_up(follower)
    return seen


@pytest.mark.parametrize("change", [TRANSFER, NEW_ID], ids=["transfer", "new id"])
def test_no_read_sees_half_a_transaction(cluster: Cluster, server: Postgres, change: str) -> None:
    pair = Pair(cluster, server)
    pair.run(TWO_ROWS)
    assert seen_during(pair, change, 150) == {(2, 2)}


def test_a_row_leaves_with_the_rest_of_its_transaction(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ select n, 1, 1 from generate_series(0, 80) n")
    change = "update $ set step = step + 1 where id = 0; update $ set account = 2 where id = i"
    assert {total for _, total in seen_during(pair, change, 80)} == {81}


def test_rows_that_trade_partitions_leave_with_their_transaction(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ values (1, 1, 1), (2, 2, 1)")
    assert seen_during(pair, "update $ set account = 3 - account", 80) == {(1, 1)}


def test_unchanged_long_texts_split_no_transaction(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(
        cluster, server, definition=f"{PLAIN}; alter table $ alter note set storage external, replica identity full"
    )
    pair.run("insert into $ select n, greatest(n - 1, 1), 1, repeat('x', 3000) from generate_series(1, 2000) n")
    change = """update $ set step = step - 1 where id = 1; update $ set step = step + 1 where id > 2;
        update $ set step = step + 1 where id = 2"""
    assert seen_during(pair, change, 20) == {(2, 2)}


def test_a_bad_record_stops_it_before_its_transaction(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
    pair.run(TWO_ROWS)
    pair.run(f"begin; {TRANSFER}; insert into $ values (9, 1, null); commit")
    assert "--rejects" in pair.refusal()
    assert stored(cluster, pair.name) == [(1, 1, 1), (6, 1, 1)]
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        follower.until(lambda: stored(cluster, pair.name) == [(1, 1, 0), (6, 1, 2)])
    assert len(rejects_in(tmp_path / "rejects")) == 1


def test_no_read_sees_half_of_a_transaction_that_outgrows_a_batch(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server, definition=f"{PLAIN}; {TWO_ROWS}")
    pair.run("insert into $ select n, n, 1 from generate_series(10, 90000) n")
    change = TRANSFER.replace(";", "; update $ set step = step + 1 where account > 1;")
    assert seen_during(pair, change, 3) == {(2, 2)}


def test_a_signal_lets_a_half_stored_transaction_end(cluster: Cluster, server: Postgres) -> None:
    """Otherwise calls would get 503 for as long as the follower is stopped, as it is during an upgrade."""
    pair, signals = Pair(cluster, server), [signal.SIGTERM]

    def admit(_method: str, _path: str, body: bytes) -> bool:
        if len(body) > 100_000 and signals:
            follower.process.send_signal(signals.pop())
        return True

    with relay(cluster, admit) as url, pair.follow("--url", url, "--token", cluster.token) as follower:
        follower.await_following()
        pair.run("insert into $ select n, n, 1 from generate_series(1, 150000) n")
        assert follower.process.wait(PATIENCE_S) == 0, follower.said()
    reply = cluster.request("POST", "/v1/query", {"sql": f"select count(*) as n from {pair.name}"})
    assert reply.ok()["rows"] == [{"n": 150_000}]


def cut_a_transaction(pair: Pair) -> None:
    """Leaves the table with the first batch of 150,000 new rows."""
    batches = []

    def admit(_method: str, _path: str, body: bytes) -> bool:
        if len(body) > 100_000:
            batches.append(body)
        return len(batches) < 2

    with relay(pair.cluster, admit) as url, pair.follow("--url", url, "--token", pair.cluster.token) as follower:
        follower.await_following()
        pair.run("insert into $ select n, n, 1 from generate_series(1, 150000) n")
        assert "cut short" in follower.failure()


def count_of(pair: Pair) -> int:
    reply = pair.cluster.retrying("POST", "/v1/query", {"sql": f"select count(*) as n from {pair.name}"})
    return int(reply.ok()["rows"][0]["n"])


def test_a_signal_between_two_sessions_completes_it(cluster: Cluster, server: Postgres) -> None:
    pair, signals = Pair(cluster, server), [signal.SIGTERM]
    cut_a_transaction(pair)

    def admit(_method: str, path: str, _body: bytes) -> bool:
        if path.endswith("/changes") and signals:
            follower.process.send_signal(signals.pop())
        return True

    with relay(cluster, admit) as url, pair.follow("--url", url, "--token", cluster.token) as follower:
        assert follower.process.wait(PATIENCE_S) == 0, follower.said()
    assert count_of(pair) == 150_000


def test_the_end_completes_a_half_stored_transaction(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    cut_a_transaction(pair)
    cluster.cli("follow", pair.name, server.url, "--end")
    assert count_of(pair) == 150_000
    assert not pair.slots()


def lose_the_log(pair: Pair, loss: str = "alter table $ drop note") -> None:
    """And something else, so that no copy starts by itself."""
    (slot,) = pair.slots()
    eventually(lambda: not pair.server.run(f"select 1 from pg_replication_slots where active and slot_name = '{slot}'"))
    pair.run(f"select pg_drop_replication_slot('{slot}'); {loss}")


@pytest.mark.parametrize("loss", ["drop table $", "alter table $ drop note"])
def test_the_end_completes_a_transaction_by_its_own_columns(cluster: Cluster, server: Postgres, loss: str) -> None:
    pair = Pair(cluster, server)
    cut_a_transaction(pair)
    pair.run(loss)
    cluster.cli("follow", pair.name, server.url, "--end")
    assert count_of(pair) == 150_000


@pytest.mark.parametrize("loss", ["drop table $", "alter table $ drop note"])
def test_the_end_serves_no_half_that_it_cannot_complete(cluster: Cluster, server: Postgres, loss: str) -> None:
    pair = Pair(cluster, server)
    cut_a_transaction(pair)
    lose_the_log(pair, loss)
    refusal = cluster.cli("follow", pair.name, server.url, "--end", check=False)
    assert refusal.returncode == 1 and "a part of a transaction" in refusal.stderr
    assert cluster.request("GET", f"/v1/tables/{pair.name}/rows?key=1").json()["reason"] == "table_copying"
    cluster.cli(*shlex.split(refusal.stderr.rpartition("tallyhost ")[2]))
    assert 0 < count_of(pair) < 150_000


def cut_a_batch(pair: Pair) -> None:
    """Leaves some partitions without their share of 60 new rows. The cluster has four nodes and one replica."""
    cluster = pair.cluster
    with pair.follow() as follower:
        follower.await_following()
        away = spare_node(cluster)
        free = next(account for account in range(60) if pair.read(account)["node"] != away)
        cluster.kill(away)
        pair.run("insert into $ select n, n, 1 from generate_series(0, 59) n")
        follower.until(lambda: pair.read(free)["rows"])
        follower.kill()
    cluster.kill(1)  # It would go on sending the batch.
    cluster.start(1)
    cluster.start(away)
    cluster.await_healthy()
    assert count_of(pair) < 60


def test_the_end_completes_a_batch_that_some_partitions_lack(start_cluster: StartCluster, server: Postgres) -> None:
    pair = Pair(start_cluster(nodes=4, replicas=1), server)
    cut_a_batch(pair)
    pair.cluster.cli("follow", pair.name, server.url, "--end")
    assert count_of(pair) == 60


@pytest.mark.parametrize(
    ("loss", "stop"),
    [
        ("drop table $_old; insert into $ values (70, 70, 1)", "has been dropped"),
        ("alter table $ drop note; insert into $ values (70, 70, 1)", "has been dropped"),
        ("alter table $ rename id to n; alter table $ drop step; insert into $ values (70, 70)", "has been dropped"),
        ("drop table $; create table $ (step int, id int primary key)", "has been dropped"),
        ("drop table $", "has no table"),
    ],
    ids=["partition", "column", "two columns", "table made again", "table"],
)
def test_a_follower_completes_a_batch_before_it_stops(
    start_cluster: StartCluster, server: Postgres, loss: str, stop: str
) -> None:
    pair = Pair(start_cluster(nodes=4, replicas=1), server, definition=PARTITIONED)
    cut_a_batch(pair)
    pair.run(loss)
    for _ in range(2):
        with pair.follow() as follower:
            assert stop in follower.failure()
        assert count_of(pair) == 60
    assert stored(pair.cluster, pair.name) == [(n, n, 1) for n in range(60)]


def refusal_of_a_count(pair: Pair) -> str:
    reply = pair.cluster.request("POST", "/v1/query", {"sql": f"select count(*) n from {pair.name}"})
    assert reply.status == 503, reply.json()
    return str(reply.json()["reason"])


@pytest.mark.parametrize(
    ("loss", "flags"),
    [("alter table $ drop note", []), ("alter table $ drop note", ["--end"]), ("alter table $ rename to $_x", [])],
    ids=["column", "end", "table"],
)
def test_no_cut_batch_is_served_after_its_log_is_lost(
    start_cluster: StartCluster, server: Postgres, loss: str, flags: list[str]
) -> None:
    pair = Pair(start_cluster(nodes=4, replicas=1), server)
    cut_a_batch(pair)
    lose_the_log(pair, f"{loss}; drop table if exists $_x")
    assert "a part of a transaction" in pair.refusal(*flags)
    assert refusal_of_a_count(pair) == "table_copying"
    pair.run("drop table if exists $; create table $ (id int primary key, account int not null, step int, note text)")
    pair.run("alter table $ replica identity full; insert into $ values (1, 1, 1)")
    with pair.follow("--copy-again") as follower:
        follower.await_following()
    assert count_of(pair) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each partition serves its share at once")
def test_no_cut_batch_is_served_while_no_follower_runs(start_cluster: StartCluster, server: Postgres) -> None:
    pair = Pair(start_cluster(nodes=4, replicas=1), server)
    cut_a_batch(pair)
    assert count_of(pair) == 0


def test_a_follower_of_the_right_server_completes_a_hidden_batch(start_cluster: StartCluster, server: Postgres) -> None:
    pair = Pair(start_cluster(nodes=4, replicas=1), server)
    cut_a_batch(pair)
    with contextlib.closing(Postgres()) as other:
        other.run(PLAIN.replace("$", pair.name))
        with following(pair.cluster, pair.name, other.url) as follower:
            assert "another server" in follower.failure()
    assert refusal_of_a_count(pair) == "table_copying"
    with pair.follow() as follower:
        assert pair.catches_up(follower)


def test_a_whole_batch_is_served_though_its_position_was_not_saved(cluster: Cluster, server: Postgres) -> None:
    pair, batches = Pair(cluster, server), []

    def admit(_method: str, _path: str, body: bytes) -> bool:
        if batches:
            follower.process.kill()
            return False
        if b"the last batch" in body:
            batches.append(body)
        return True

    with relay(cluster, admit) as url, pair.follow("--url", url, "--token", cluster.token) as follower:
        follower.await_following()
        pair.run("insert into $ select n, n, 1, 'the last batch' from generate_series(0, 59) n")
        follower.process.wait(PATIENCE_S)
    eventually(lambda: count_of(pair) == 60)
    lose_the_log(pair)
    assert "a part of a transaction" not in pair.refusal()
    cluster.cli("follow", pair.name, server.url, "--end")
    assert count_of(pair) == 60


def test_a_bad_record_late_in_a_large_transaction_stops_no_call(
    cluster: Cluster, server: Postgres, tmp_path: Path
) -> None:
    pair = Pair(cluster, server)
    with pair.follow() as follower:
        follower.await_following()
    pair.run("insert into $ values (0, 0, 1)")
    pair.run("insert into $ select n, n, nullif(n % 70000, 0) from generate_series(1, 150000) n where n <> 70000")
    assert "--rejects" in pair.refusal()
    assert cluster.request("GET", f"/v1/tables/{pair.name}/rows?key=1").ok()["rows"] == []
    assert count_of(pair) == 1
    with pair.follow("--rejects", tmp_path / "rejects") as follower:
        assert catches_up(cluster, pair.name, follower)
    assert (count_of(pair), len(rejects_in(tmp_path / "rejects"))) == (149_999, 1)


def test_a_large_transaction_needs_no_temporary_file(
    cluster: Cluster, server: Postgres, monkeypatch: pytest.MonkeyPatch
) -> None:
    pair = Pair(cluster, server)
    monkeypatch.setenv("TMPDIR", "/proc")
    with pair.follow() as follower:
        follower.await_following()
        pair.run("insert into $ select n, n, 1 from generate_series(1, 150000) n")
        assert catches_up(cluster, pair.name, follower)
        assert "before all of it has been read" in follower.said()
    assert count_of(pair) == 150_000

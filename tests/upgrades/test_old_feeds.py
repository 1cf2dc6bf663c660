"""The fixture is a folder of 0.7.0 that has followed the topic of `make_topic` with OPTIONS. Its key is `id, at`."""

import contextlib
import functools
from pathlib import Path

import pytest
from broker import Broker
from conftest import StartCluster
from harness import Cluster, eventually
from servers import Postgres, following
from test_old_keys import upgrade

OPTIONS = ("--epoch=ms", "--timezone=Europe/Berlin")


def make_topic(broker: Broker, rows: int = 1) -> str:
    url = broker.create("visits")
    for number in range(rows):
        row = {"id": number, "at": 1_772_359_200_000}
        broker.topics["visits"][0].add({"op": "c", "after": row}, row)
    return url


def test_an_old_topic_that_is_read_anew_doubles_no_row(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, token = upgrade(start_cluster, tmp_path, "old-feed")

    def count(key: int) -> int:
        return len(cluster.retrying("GET", f"/v1/tables/visits/rows?key={key}", token=token).ok()["rows"])

    with contextlib.closing(Broker()) as broker:
        url = make_topic(broker, rows=2)
        cluster.cli("follow", "visits", url, "--end", "--token", token)
        with following(cluster, "visits", url, *OPTIONS, "--token", token) as follower:
            follower.until(lambda: count(1))
            follower.stop()
    assert count(0) == 1


def bills_at_level_1(start_cluster: StartCluster, tmp_path: Path) -> tuple[Cluster, str]:
    cluster, token = upgrade(start_cluster, tmp_path, "old-feed")
    columns = [{"name": "id", "type": "int64"}, {"name": "paid", "type": "bool"}]
    schema = {"columns": columns, "partition_by": "id", "primary_key": ["id", "paid"]}
    cluster.retrying("PUT", "/v1/tables/bills", schema, token=token).ok()
    return cluster, token


def has_bill(cluster: Cluster, token: str, key: int) -> bool:
    return bool(cluster.retrying("GET", f"/v1/tables/bills/rows?key={key}", token=token).ok()["rows"])


MIXED = pytest.mark.xfail(reason="stored keys have both spellings", raises=AssertionError, strict=True)


@pytest.mark.parametrize(
    ("held", "refusal"),
    [
        ("(1, 'yes'), (2, 'no')", "could give the same key"),
        ("(1, 'yes'), (2, 'yes'), (2, 'Y')", "are one value here"),
        pytest.param("(1, 'yes'), (2, 'Y')", "could give the same key", marks=MIXED),
    ],
)
def test_a_follower_without_a_proof_lets_no_two_texts_become_one_key(
    start_cluster: StartCluster, tmp_path: Path, held: str, refusal: str
) -> None:
    cluster, token = bills_at_level_1(start_cluster, tmp_path)

    def has_last_row() -> bool:
        return bool(cluster.retrying("GET", "/v1/tables/bills/rows?key=3", token=token).ok()["rows"])

    with contextlib.closing(Postgres()) as server:
        server.run(f"create table bills (id int, paid text, primary key (id, paid)); insert into bills values {held}")
        with following(cluster, "bills", server.url, "--rejects=/dev/null", "--token", token) as follower:
            follower.await_following()
        with following(cluster, "bills", server.url, "--token", token) as follower:
            eventually(lambda: follower.process.poll() or "Following" in follower.said())
            server.run("insert into bills values (1, 'Y'), (3, 'yes')")
            eventually(lambda: follower.process.poll() or has_last_row())
            assert refusal in follower.said()


@pytest.mark.parametrize(
    ("backlog", "left"),
    [
        ("delete from bills where id = 2", [1, 3]),
        ("update bills set id = id; update bills set paid = 'yes'", [1, 2, 3]),
        ("delete from bills where id = 2; insert into bills values (2, 'yes')", [1, 2, 3]),
        ("insert into bills values (2, 'yes'); delete from bills where paid = 'Y'", None),
    ],
)
def test_a_follower_without_a_proof_applies_changes_of_a_spelling_that_has_gone(
    start_cluster: StartCluster, tmp_path: Path, backlog: str, left: list[int] | None
) -> None:
    cluster, token = bills_at_level_1(start_cluster, tmp_path)
    has = functools.partial(has_bill, cluster, token)
    with contextlib.closing(Postgres()) as server:
        server.run("create table bills (id int, paid text, primary key (id, paid))")
        server.run("insert into bills values (1, 'yes'), (2, 'yes')")
        for last, statements in [(8, "update bills set paid = 'Y' where id = 2"), (9, backlog)]:
            with following(cluster, "bills", server.url, "--token", token) as follower:
                follower.await_following()
                server.run(f"insert into bills values ({last}, 'yes')")
                follower.until(functools.partial(has, last))
                follower.stop()
            server.run(statements)
        server.run("insert into bills values (3, 'yes')")
        with following(cluster, "bills", server.url, "--token", token) as follower:
            if left:
                follower.until(lambda: list(filter(has, [1, 2, 3])) == left)
                server.run("insert into bills values (1, 'Y')")
            assert ("could give the same key" if left else "are one value here") in follower.failure()


def test_a_new_copy_without_a_proof_keeps_no_dropped_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, token = upgrade(start_cluster, tmp_path, "old-feed")
    columns = [{"name": "id", "type": "int64"}, {"name": "n", "type": "int64"}]
    schema = {"columns": columns, "partition_by": "id", "primary_key": ["id"]}
    cluster.retrying("PUT", "/v1/tables/bills", schema, token=token).ok()

    def has_row(key: int) -> bool:
        return bool(cluster.retrying("GET", f"/v1/tables/bills/rows?key={key}", token=token).ok()["rows"])

    def follow(*options: str) -> str:
        with following(cluster, "bills", server.url, *options, "--token", token) as follower:
            eventually(lambda: follower.process.poll() or "Following" in follower.said())
            return follower.said()

    with contextlib.closing(Postgres()) as server:
        server.run(
            "create table bills (id int primary key, n int) partition by list (id);"
            "create table early partition of bills for values in (1); create table late partition of bills default;"
            "insert into bills select id, nullif(id, 60000) from generate_series(1, 60000) id"
        )
        assert "Following" not in follow("--copy-again") and has_row(1)
        server.run("delete from bills where n is null; drop table early")
        assert "give --copy-again" in follow()
        assert "Following" in follow("--copy-again") and has_row(2) and not has_row(1)


def test_a_twin_of_a_spelling_that_has_gone_is_noticed_after_a_restart(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, token = bills_at_level_1(start_cluster, tmp_path)
    has = functools.partial(has_bill, cluster, token)
    with contextlib.closing(Postgres()) as server:
        server.run(
            "create table bills (id int, paid text, primary key (id, paid)); insert into bills values (1, 'yes')"
        )
        with following(cluster, "bills", server.url, "--token", token) as follower:
            follower.await_following()
        server.run("""insert into bills values (1, 'Y'); delete from bills where paid = 'Y';
            insert into bills values (2, 'maybe'), (3, 'yes')""")
        for flags in [[], ["--rejects=/dev/null"]]:
            with following(cluster, "bills", server.url, "--token", token, *flags) as follower:
                eventually(lambda: follower.process.poll() or has(3))
                said = follower.said()
        assert has(1) or "are one value here" in said
        with following(cluster, "bills", server.url, "--token", token, *flags, "--copy-again") as follower:
            follower.await_following()
        assert has(1)


@pytest.mark.parametrize("flag", ["--rejects=/dev/null", "--erase-other-rows"])
def test_a_follower_that_runs_through_the_finish_asks_for_other_writers(
    start_cluster: StartCluster, tmp_path: Path, flag: str
) -> None:
    cluster, token = bills_at_level_1(start_cluster, tmp_path)
    with contextlib.closing(Postgres()) as server:
        server.run("create table bills (id int, paid bool, primary key (id, paid))")
        with following(cluster, "bills", server.url, "--token", token, flag) as follower:
            follower.await_following()
            cluster.cli("upgrade", "finish", "--token", token)
            cluster.retrying("POST", "/v1/tables/bills/rows", [{"id": 9, "paid": True}], token=token).ok()
            server.run("truncate bills; insert into bills values (1, true)")
            follower.until(lambda: has_bill(cluster, token, 1))
    assert has_bill(cluster, token, 9) == (flag != "--erase-other-rows")

"""The fixture is a folder of 0.7.0 that has followed the topic of `make_topic` with OPTIONS. Its key is `id, at`."""

import contextlib
from pathlib import Path
from typing import Any

import pytest
from broker import Broker
from conftest import StartCluster
from harness import eventually
from servers import Follower, Postgres, following
from test_kafka_history import broker
from test_old_keys import upgrade

__all__ = ["broker"]

OPTIONS = ("--epoch=ms", "--timezone=Europe/Berlin")


class Upgraded:
    """A fixture's cluster before `upgrade finish`."""

    def __init__(self, start_cluster: StartCluster, tmp_path: Path, fixture: str = "old-feed") -> None:
        self.cluster, self.token = upgrade(start_cluster, tmp_path, fixture)

    def ask(self, method: str, path: str, body: Any = None) -> Any:
        return self.cluster.retrying(method, f"/v1/tables/{path}", body, token=self.token).ok()

    def create(self, table: str, key: list[str], **types: str) -> None:
        columns = [{"name": name, "type": kind} for name, kind in types.items()]
        self.ask("PUT", table, {"columns": columns, "partition_by": key[0], "primary_key": key})

    def rows(self, table: str, key: int) -> list[Any]:
        return list(self.ask("GET", f"{table}/rows?key={key}")["rows"])

    def cli(self, *arguments: str) -> None:
        self.cluster.cli(*arguments, "--token", self.token)

    def finish(self) -> None:
        self.cli("upgrade", "finish")

    def follow(self, table: str, *arguments: str) -> contextlib.AbstractContextManager[Follower]:
        return following(self.cluster, table, *arguments, "--token", self.token)

    def follow_until(self, key: int, table: str, *arguments: str) -> None:
        with self.follow(table, *arguments) as follower:
            follower.until(lambda: self.rows(table, key))
            follower.stop()

    def refusal(self, table: str, *arguments: str) -> str:
        with self.follow(table, *arguments) as follower:
            return follower.failure()


def make_topic(broker: Broker, *ids: int) -> str:
    url = broker.create("visits")
    for number in (0, *ids):
        row = {"id": number, "at": 1_772_359_200_000}
        broker.topics["visits"][0].add({"op": "c", "after": row}, row)
    return url


def test_an_old_topic_states_its_options_once(start_cluster: StartCluster, broker: Broker, tmp_path: Path) -> None:
    old = Upgraded(start_cluster, tmp_path)
    old.finish()
    schema = old.ask("GET", "visits")
    old.ask(
        "PUT",
        "visits",
        {**schema, "columns": [*schema["columns"], {"name": "fee", "type": "float64", "nullable": True}]},
    )
    url, (log,) = make_topic(broker, 0, 1), broker.topics["visits"]
    assert "--timezone" in old.refusal("visits", url, "--keep-rows")
    assert "--decimal-mark=point" in old.refusal("visits", url, "--keep-rows", *OPTIONS)
    assert "--keep-rows" in old.refusal("visits", url, *OPTIONS, "--decimal-mark=comma")
    old.follow_until(1, "visits", url, "--keep-rows", *OPTIONS, "--decimal-mark=comma")
    for number in (0, 2):
        log.add({"op": "c", "after": {"id": number, "at": 1_772_359_200_000, "fee": "1.234"}})
    old.follow_until(2, "visits", url)
    assert [[row["fee"] for row in old.rows("visits", key)] for key in range(3)] == [[1234], [None], [1234]]


def test_an_old_topic_that_is_read_anew_doubles_no_row(
    start_cluster: StartCluster, broker: Broker, tmp_path: Path
) -> None:
    old = Upgraded(start_cluster, tmp_path)
    old.finish()
    url = make_topic(broker, 1)
    assert "stored twice" in old.refusal("visits", url, "--end")
    old.follow_until(1, "visits", url, *OPTIONS, "--copy-again")
    assert len(old.rows("visits", 0)) == 1
    old.cli("follow", "visits", url, "--end")


def test_an_old_topic_stops_after_a_rescue(start_cluster: StartCluster, broker: Broker, tmp_path: Path) -> None:
    old, url = Upgraded(start_cluster, tmp_path), make_topic(broker, 1)
    old.finish()
    old.cli("backup", str(tmp_path / "backup"))
    old.cluster = cluster = start_cluster(nodes=3, partitions=1)
    old.token = cluster.token
    old.cli("restore", str(tmp_path / "backup"))
    old.cli("table", "purge", "visits")  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", "--keep-tokens", check=False).returncode == 0)
    assert "declared lost" in old.refusal("visits", url, *OPTIONS, "--keep-rows")
    old.follow_until(1, "visits", url, *OPTIONS, "--keep-rows", "--skip-lost")


@pytest.mark.parametrize("held", ["(1, 'yes'), (2, 'no')", "(1, 'yes'), (2, 'yes'), (2, 'Y')", "(1, 'yes'), (2, 'Y')"])
def test_a_follower_without_a_proof_lets_no_two_texts_become_one_key(
    start_cluster: StartCluster, tmp_path: Path, held: str
) -> None:
    """No follower goes on over rows that it has not copied, and a copy takes one spelling."""
    old = Upgraded(start_cluster, tmp_path)
    old.create("bills", ["id", "paid"], id="int64", paid="bool")
    old.ask("POST", "bills/rows", [{"id": 1, "paid": True}])
    old.finish()
    with contextlib.closing(Postgres()) as server:
        server.run(f"create table bills (id int, paid text, primary key (id, paid)); insert into bills values {held}")
        assert "--copy-again" in old.refusal("bills", server.url)
        with old.follow("bills", server.url, "--copy-again") as follower:
            if "'Y'" not in held:
                follower.await_following()
                server.run("insert into bills values (1, 'Y'), (3, 'yes')")
            assert "could give the same key" in follower.failure()
    assert old.rows("bills", 1) and not old.rows("bills", 3)

"""Until `upgrade finish`, the last release may be put back. So no follower of this one stores anything before that."""

import contextlib
from pathlib import Path

from broker import Broker
from conftest import StartCluster
from servers import Postgres
from test_kafka_history import broker
from test_old_feeds import OPTIONS, Upgraded, make_topic

__all__ = ["broker"]


def test_a_topic_waits_for_the_finish(start_cluster: StartCluster, broker: Broker, tmp_path: Path) -> None:
    old, url = Upgraded(start_cluster, tmp_path), make_topic(broker)
    old.create("fresh", ["id", "at"], id="int64", at="timestamp")
    sources = old.ask("GET", "visits/sources")["sources"]
    for table, *flags in [("fresh",), ("visits", "--keep-rows"), ("visits", "--copy-again"), ("visits", "--end")]:
        assert "upgrade finish" in old.refusal(table, url, *OPTIONS, *flags)
    assert old.ask("GET", "fresh/sources")["sources"] == []
    assert [one["name"] for one in old.ask("GET", "visits/sources")["sources"]] == [one["name"] for one in sources]
    old.finish()
    old.follow_until(0, "fresh", url, *OPTIONS)
    assert "T09:00" in str(old.rows("fresh", 0))


def test_a_new_copy_that_waits_for_the_finish_leaves_the_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    old = Upgraded(start_cluster, tmp_path)
    old.create("fresh", ["id"], id="int64")
    old.ask("POST", "fresh/rows", [{"id": 1}])
    with contextlib.closing(Postgres()) as server:
        server.run("create table fresh (id real primary key); insert into fresh values (2 ^ 40)")
        assert "upgrade finish" in old.refusal("fresh", server.url, "--copy-again")
        assert old.rows("fresh", 1)
        old.finish()
        old.follow_until(2**40, "fresh", server.url, "--copy-again")
    assert not old.rows("fresh", 1)

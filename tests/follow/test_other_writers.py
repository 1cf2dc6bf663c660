"""A follower empties no table that has the rows of others."""

from broker import Broker
from feeds import as_object, stored
from harness import Cluster
from pairs import TWO_ROWS, Pair, server
from servers import Postgres, catches_up, following
from test_kafka_history import broker

__all__ = ["broker", "server"]
OTHER = (9, 9, 1)


def followed(cluster: Cluster, server: Postgres) -> Pair:
    pair = Pair(cluster, server)
    pair.run(TWO_ROWS)
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    return pair


def check_truncation_stops(pair: Pair, cause: str) -> None:
    pair.run("truncate $")
    with pair.follow() as follower:
        assert not catches_up(pair.cluster, pair.name, follower)
        assert cause in follower.failure()
    assert OTHER in stored(pair.cluster, pair.name)


def test_an_update_that_adds_a_row_counts(cluster: Cluster, server: Postgres) -> None:
    pair = followed(cluster, server)
    cluster.retrying("POST", f"/v1/tables/{pair.name}/rows?on_conflict=update", [as_object(OTHER)]).ok()
    check_truncation_stops(pair, "other clients wrote")


def test_an_ended_topic_counts_until_it_is_forgotten(cluster: Cluster, server: Postgres, broker: Broker) -> None:
    pair = followed(cluster, server)
    url, mark = broker.create(pair.name), f"ended:kafka:{pair.name}"
    broker.topics[pair.name][0].add(as_object(OTHER))
    for _ in range(2):
        with following(cluster, pair.name, url) as follower:
            follower.await_following()
            follower.until(lambda: OTHER in stored(cluster, pair.name))
        cluster.cli("follow", pair.name, url, "--end")
    check_truncation_stops(pair, mark)
    cluster.cli("source", "forget", pair.name, mark)
    with pair.follow() as follower:
        assert pair.catches_up(follower)

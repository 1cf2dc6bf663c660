"""The fixture is a folder of 0.7.0 that has followed the topic of `make_topic` with OPTIONS. Its key is `id, at`."""

import contextlib
from pathlib import Path

from broker import Broker
from conftest import StartCluster
from servers import following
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

"""No batch of a feed is stored once that has been ended."""

import pytest
from broker import Broker
from feeds import MOVING, stored
from harness import Cluster, tallyhost
from relay import relay
from small_tables import create
from test_kafka_history import add_rows, broker

__all__ = ["broker"]


@pytest.mark.parametrize("ends", [True, False], ids=["--end", "source forget"])
def test_partitions_refuse_a_batch_that_had_passed_its_record(cluster: Cluster, broker: Broker, ends: bool) -> None:
    table = create(cluster, MOVING)
    topic = broker.create(table)
    add_rows(broker.topics[table][0], range(200))
    requests: list[tuple[str, bytes]] = []

    def until_a_batch(method: str, path: str, body: bytes) -> bool:
        if method == "POST":
            requests.append((path, body))
        return not stored(cluster, table)

    with relay(cluster, until_a_batch) as url:
        tallyhost("follow", table, topic, "--url", url, "--token", cluster.token, check=False)
    cluster.cli(*(("follow", table, topic, "--end") if ends else ("source", "forget", table, f"kafka:{table}")))
    # Under new keys, the requests make the record as it was. So only the partitions can refuse the batch, as when a
    # node is paused between the two.
    described = cluster.retrying("GET", f"/v1/tables/{table}").headers
    headers = {name: described[name] for name in ("tallyhost-table-id", "tallyhost-losses")}
    answers = (
        cluster.retrying("POST", path, body, headers={**headers, "Idempotency-Key": f"{table}-{number}"})
        for number, (path, body) in enumerate(requests)
    )
    assert any(b"source_fenced" in answer.body for answer in answers)

"""A change that cannot be made leaves its table open."""

import itertools
import time

from conftest import StartCluster
from harness import eventually
from small_tables import create_with


def test_a_drop_that_must_wait_for_one_partition_does_not_stop_writes_to_the_others(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(nodes=7, partitions=24)
    table = create_with(cluster)
    status = cluster.await_healthy()

    def has_both(groups: list[dict[str, list[int]]], pair: tuple[int, int]) -> bool:
        return any(set(pair) <= set(group["replicas"]) for group in groups)

    away = next(
        pair
        for pair in itertools.combinations(cluster.ids, 2)
        if has_both(status["partitions"], pair) and not has_both([status["catalog"]], pair)
    )
    node = next(each for each in cluster.ids if each not in away)
    cluster.kill(*away)

    def write(key: int) -> int:
        row, deadline = [{"k": key, "id": 1}], {"Tallyhost-Deadline-Ms": "1000"}
        return cluster.request("POST", f"/v1/tables/{table}/rows", row, headers=deadline, node=node).status

    keys = itertools.count(1)
    key = eventually(lambda: (each := next(keys)) and write(each) == 200 and each, "a partition with a leader")
    with cluster.queued(node, "DELETE", f"/v1/tables/{table}") as answer:
        statuses = []
        end = time.monotonic() + 18
        while time.monotonic() < end:
            statuses.append(write(key))
            time.sleep(0.2)
        assert answer().status == 503
    # The drop tries for 20 s. The first answers may be from before it closed the table.
    assert 200 in statuses[len(statuses) // 2 :]

"""The series behind the alert TallyhostNoLeader counts the groups that have no leader, and no others."""

from harness import eventually


def test_replicas_that_have_left_their_groups_are_not_leaderless(start_cluster):
    cluster = start_cluster(nodes=5, partitions=4)
    down, drained, third = cluster.await_healthy()["catalog"]["replicas"]
    cluster.kill(down)
    cluster.cli("drain", drained, "--no-wait")
    eventually(lambda: drained not in cluster.status()["catalog"]["replicas"], "the catalog to leave the node")
    eventually(lambda: cluster.metric("moving_groups", drained) == 0, "the moves to end")
    eventually(lambda: cluster.metric("replicas_leading", drained) == 0, "the node to lead nothing")
    eventually(lambda: cluster.metric("replicas_leaderless", drained) == 0, "the alert to be silent")
    assert cluster.metric("replicas", drained) > 0

    cluster.kill(*(node for node in cluster.ids if node not in (down, third)))
    eventually(lambda: cluster.metric("replicas_leaderless", third) > 0, "the alert to fire")


def test_a_group_with_no_running_replica_is_counted(start_cluster):
    cluster = start_cluster(nodes=3, replicas=1, partitions=6, limits={"absent_after": "2s"})
    keeper = cluster.await_healthy()["catalog"]["leader"]
    assert cluster.metric("groups_without_a_node", keeper) == 0
    cluster.kill(keeper % 3 + 1)
    eventually(lambda: cluster.metric("groups_without_a_node", keeper) > 0, "the alert to fire")

"""The rescue of the catalog keeps a declaration of loss that its survivor had missed."""


def test_a_node_that_was_declared_lost_stays_so_through_a_rescue(start_cluster):
    cluster = start_cluster(nodes=6)
    catalog = cluster.await_healthy()["catalog"]
    survivor, *lost = sorted(catalog["replicas"], key=lambda node: node == catalog["leader"])
    via, dead, _ = (node for node in cluster.ids if node not in catalog["replicas"])
    cluster.kill(survivor, dead)
    cluster.cli("declare-lost", dead, "--yes")
    cluster.kill(*lost)
    for node in lost:
        cluster.wipe(node)
    for node in (survivor, *lost):
        cluster.start(node)
    cluster.cli("declare-lost", *lost, "--yes")
    assert {node["id"]: node["state"] for node in cluster.status(via)["nodes"]}[dead] == "dead"

"""A stage is hidden until its swap. No acknowledged write vanishes in that, and no erased row returns."""

import time
from collections.abc import Callable

import pytest
from conftest import StartCluster
from harness import Cluster, eventually
from stages import ROWS, SCHEMA, Stage, Table, refusal, rows_of

WIDER = {**SCHEMA, "columns": [*SCHEMA["columns"], {"name": "note", "type": "string", "nullable": True}]}


def token_with(cluster: Cluster, name: str, rights: dict[str, list[str]]) -> str:
    cluster.retrying("PUT", f"/v1/principals/{name}", rights).ok()
    return str(cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok()["token"])


@pytest.mark.smoke
def test_a_writer_replaces_all_rows_at_once(cluster: Cluster) -> None:
    table = Table(cluster)
    reader = token_with(cluster, "reader", {"read": [table.name]})
    assert refusal(table.try_to_begin(token=reader)) == (403, "no_right")
    stage = table.stage(1, token=token_with(cluster, "writer", {"write": [table.name]}))
    assert table.counts() == {0: ROWS}
    assert table.marks()["stage"] == str(stage.id)
    for mode in ("reject", "skip", "replace", "update"):
        assert refusal(table.send("POST", f"/rows?on_conflict={mode}", rows_of(7))) == (409, "being_replaced")
    stage.swap().ok()
    assert [table.counts(node=node) for node in cluster.ids] == [{1: ROWS}] * 3
    assert table.marks()["table-id"] == str(stage.id)
    cluster.insert(table.name, rows_of(7, [ROWS]))
    for repeat in (stage.swap(), stage.send("PUT"), stage.send("DELETE")):
        repeat.ok()
    assert table.counts() == {1: ROWS, 7: 1}


def test_only_its_owner_and_admins_can_end_a_stage(cluster: Cluster) -> None:
    table = Table(cluster)
    owner, other = (token_with(cluster, name, {"write": [table.name]}) for name in ("owner", "other"))
    stage = table.stage(1, token=owner)
    foreign = Stage(table, stage.id, {"token": other})
    assert {refusal(each) for each in (foreign.swap(), foreign.send("DELETE"), foreign.send("PUT"))} == {
        (403, "no_right")
    }
    assert refusal(table.try_to_begin(token=other)) == (409, "being_replaced")
    assert table.counts() == {0: ROWS}
    stage.swap().ok()
    stage = table.stage(2, token=other)
    Stage(table, stage.id, {}).send("DELETE").ok()
    assert refusal(stage.swap()) == (409, "stage_gone")
    assert table.counts() == {1: ROWS}


def test_another_principal_takes_over_the_copy_of_a_source(cluster: Cluster) -> None:
    table = Table(cluster)
    first, second = (token_with(cluster, name, {"write": [table.name]}) for name in ("first", "second"))
    stage = table.stage(1, "?mirror=orders", token=first)
    assert refusal(table.try_to_begin("?mirror=other", token=second)) == (409, "being_replaced")
    table.stage(2, "?mirror=orders", token=second).swap().ok()
    assert refusal(stage.swap()) == (409, "stage_gone")
    assert table.counts() == {2: ROWS}


VOIDINGS: dict[str, tuple[Callable[[Table, Stage], object], int]] = {
    "a purge": (lambda table, _: table.send("POST", "/purge").ok(), ROWS),
    "an alteration": (lambda table, _: table.send("PUT", "", WIDER).ok(), ROWS),
    "another stage": (lambda table, _: table.stage(2).send("DELETE").ok(), ROWS),
    "its command": (lambda _, stage: stage.send("DELETE").ok(), ROWS),
}


@pytest.mark.parametrize("what", VOIDINGS)
def test_a_stage_is_voided_by(cluster: Cluster, what: str) -> None:
    table = Table(cluster)
    stage = table.stage(1)
    void, left = VOIDINGS[what]
    void(table, stage)
    assert refusal(stage.swap()) == refusal(stage.send("PUT")) == (409, "stage_gone")
    eventually(lambda: stage.write(rows_of(1, [ROWS])).status == 404, "the drop of the stage")
    cluster.insert(table.name, rows_of(7, [ROWS]))
    assert table.counts() == {0: left, 7: 1}


def test_a_stage_does_not_outlive_its_table(cluster: Cluster) -> None:
    stage = Table(cluster, "remade").stage(1)
    stage.table.send("DELETE").ok()
    table = Table(cluster, "remade")
    assert refusal(stage.swap()) == (409, "stage_gone")
    assert table.counts() == {0: ROWS}


def test_the_same_schema_again_leaves_a_stage_open(cluster: Cluster) -> None:
    table = Table(cluster)
    stage = table.stage(1)
    cluster.create_table(table.name, SCHEMA)
    stage.swap().ok()
    assert table.counts() == {1: ROWS}


def test_a_repeated_beginning_opens_no_second_stage(cluster: Cluster) -> None:
    table = Table(cluster)
    first = table.try_to_begin(key="once").ok()
    assert table.try_to_begin(key="once", node=2).ok() == first
    later = table.stage(1)
    assert refusal(table.try_to_begin(key="once")) == (409, "stage_gone")
    later.swap().ok()


def test_keys_of_writes_and_deleted_versions_outlast_swaps(cluster: Cluster) -> None:
    table = Table(cluster, schema={**SCHEMA, "version_by": "generation"})
    keyed = {"Idempotency-Key": "k"}
    first = cluster.insert(table.name, rows_of(0, [ROWS]), headers=keyed)
    table.send("POST", "/deletions", rows_of(9, [ROWS + 1])).ok()
    for generation in (1, 2):
        table.stage(generation).swap().ok()
        assert cluster.insert(table.name, rows_of(0, [ROWS]), headers=keyed) == first
        assert table.send("POST", "/rows?on_conflict=replace", rows_of(8, [ROWS + 1])).ok()["stale"] == 1
        assert table.counts() == {generation: ROWS}


def test_a_mirror_takes_only_deletes_until_its_end(cluster: Cluster) -> None:
    table = Table(cluster)
    table.stage(1, "?mirror=the%20source").swap().ok()
    assert table.marks()["mirror"] == r"the\040source"
    assert refusal(table.send("POST", "/rows", rows_of(7, [ROWS]))) == (409, "mirror")
    assert refusal(table.try_to_begin()) == refusal(table.send("DELETE", "/mirror?source=another")) == (409, "mirror")
    table.send("DELETE", "/rows?key=5").ok()
    table.send("DELETE", "/mirror?source=the%20source").ok()
    cluster.insert(table.name, rows_of(7, [ROWS]))
    table.send("PUT", "/mirror?source=another").ok()
    assert refusal(table.send("POST", "/rows", rows_of(7, [ROWS + 1]))) == (409, "mirror")
    assert table.counts() == {1: ROWS - 1, 7: 1}


def test_a_stage_lasts_for_as_long_as_it_is_renewed(start_cluster: StartCluster) -> None:
    table = Table(start_cluster(limits={"stage_lease": "3s"}))
    stage = table.stage(1)
    for _ in range(20):
        stage.send("PUT").ok()
        time.sleep(0.25)
    eventually(lambda: table.send("POST", "/rows", rows_of(7, [ROWS])).status == 200, "the end of the lease")
    assert refusal(stage.swap()) == (409, "stage_gone")
    assert table.counts() == {0: ROWS, 7: 1}


def test_a_stage_outlasts_a_restart_of_the_cluster(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    table = Table(cluster)
    stage = table.stage(1)
    cluster.kill(*cluster.ids)
    for node in cluster.ids:
        cluster.start(node)
    assert refusal(table.send("POST", "/rows", rows_of(7, [ROWS]))) == (409, "being_replaced")
    stage.swap().ok()
    assert table.counts() == {1: ROWS}


def test_a_gateway_that_missed_the_stage_loses_no_write_and_revives_no_row(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=1)
    table = Table(cluster)
    cluster.pause(4)
    stage = table.stage(1)
    with cluster.queued(4, "POST", f"{table.path}/rows", rows_of(7, [ROWS]), {"Idempotency-Key": "i"}) as insert:
        cluster.resume(4)
        assert refusal(insert()) == (409, "being_replaced")
    stage.send("DELETE").ok()

    cluster.pause(4)
    stage = table.stage(2)
    with cluster.queued(4, "POST", f"{table.path}/deletions", [{"id": 5}], {"Idempotency-Key": "d"}) as delete:
        cluster.resume(4)
        assert delete().ok()["deleted"] == 1
    stage.swap().ok()
    assert table.counts() == {2: ROWS - 1}


def test_a_gateway_that_missed_the_swap_reads_and_writes_the_new_rows(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=1)
    table = Table(cluster)
    cluster.pause(4)
    table.stage(1).swap().ok()
    with (
        cluster.queued(4, "GET", f"{table.path}/rows?key=6") as read,
        cluster.queued(4, "POST", f"{table.path}/deletions", [{"id": 5}], {"Idempotency-Key": "d"}) as delete,
    ):
        cluster.resume(4)
        assert read().ok()["rows"] == rows_of(1, [6])
        assert delete().ok()["deleted"] == 1
    assert table.counts(node=4) == {1: ROWS - 1}

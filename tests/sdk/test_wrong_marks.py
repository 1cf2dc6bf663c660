"""A wrong `additive` mark changes no answer, also if only rare rows would show it."""

from __future__ import annotations

from pathlib import Path

import payments
import pytest
from conftest import StartCluster
from harness import Cluster
from payments import Payment

ROWS = 120_000
ACCOUNT = 7
DISPUTED = {40_000, 60_000, 80_000}
LIMITS = {"block_rows": 4096, "memory_table_rows": 1024}


@pytest.fixture(scope="module")
def wasm(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return payments.build(tmp_path_factory.mktemp("service"))


def serve(start_cluster: StartCluster, wasm: Path, disputed: set[int]) -> Cluster:
    rows = (Payment(ACCOUNT, n, disputed=1) if n in disputed else Payment(n % 500, n) for n in range(ROWS))
    return payments.serve(start_cluster(partitions=3, limits=LIMITS), wasm, rows)


def answers(cluster: Cluster, route: str, calls: int = 30) -> set[int]:
    windows = ({"from": 10 * n, "to": ROWS - 1000 + 10 * n} for n in range(calls))
    return {cluster.call(f"payments/{route}", window).ok() for window in windows}


def sums_orders(cluster: Cluster) -> float:
    return sum(cluster.metric("sums_orders_total", node) for node in cluster.ids)


def test_a_member_that_only_rare_rows_add_to_is_right(start_cluster: StartCluster, wasm: Path) -> None:
    cluster = serve(start_cluster, wasm, DISPUTED)
    assert answers(cluster, "disputed-once") == {1}
    assert answers(cluster, "disputed-thrice") == {1}


def test_rare_rows_that_come_later_count_once_and_a_row_function_keeps_its_sums(
    start_cluster: StartCluster, wasm: Path
) -> None:
    cluster = serve(start_cluster, wasm, set())
    assert answers(cluster, "disputed-once") == answers(cluster, "disputes") == {0}
    for n in sorted(DISPUTED):
        # The ordinary rows push the other into a block, out of the samples' sight.
        payments.insert(cluster, [Payment(ACCOUNT, n, disputed=1)])
        payments.insert(cluster, (Payment(ACCOUNT, ts) for ts in range(n + 1, n + 2000)))
        assert answers(cluster, "disputed-once", 10) == {1}
    before = sums_orders(cluster)
    assert answers(cluster, "disputes") == {len(DISPUTED)}
    assert sums_orders(cluster) > before


def test_no_host_sums_a_marked_stage_before_or_after_a_restart(start_cluster: StartCluster, wasm: Path) -> None:
    """Only one partition has the rows that show the slip."""
    cluster = serve(start_cluster, wasm, DISPUTED)
    assert answers(cluster, "disputed-once") == {1}
    assert sums_orders(cluster) == 0
    for node in cluster.ids:
        cluster.stop(node)
    for node in cluster.ids:
        cluster.start(node)
    assert answers(cluster, "disputed-once") == {1}
    assert sums_orders(cluster) == 0


def test_rare_rows_that_add_to_a_common_member_never_give_a_wrong_answer(
    start_cluster: StartCluster, wasm: Path
) -> None:
    assert answers(serve(start_cluster, wasm, DISPUTED), "disputed-mixed") == {1}


def repeated_answers(cluster: Cluster, route: str, question: dict[str, int]) -> set[int]:
    seen = {cluster.call(f"payments/{route}", question).ok() for _ in range(30)}
    assert sums_orders(cluster) == 0
    return seen


def test_one_window_or_filter_does_not_vouch_for_the_next(start_cluster: StartCluster, wasm: Path) -> None:
    rows = (
        Payment(ACCOUNT, n, disputed=1) if n in DISPUTED else Payment(n // 2 % 500, n, card=n % 2) for n in range(ROWS)
    )
    cluster = payments.serve(start_cluster(partitions=3, limits=LIMITS), wasm, rows)
    assert repeated_answers(cluster, "disputed-mixed", {"from": -ROWS, "to": 5000}) == {0}
    assert answers(cluster, "disputed-mixed") == {1}
    everything = {"from": 0, "to": ROWS}
    assert repeated_answers(cluster, "disputed-card", everything | {"card": 1}) == {0}
    assert {cluster.call("payments/disputed-card", everything | {"card": 0}).ok() for _ in range(30)} == {1}


def test_a_partition_that_is_too_large_for_the_memory_is_not_cut(start_cluster: StartCluster, wasm: Path) -> None:
    """A `row` gives its memory back after each row, and the marked `partition` gets no answer."""
    cluster = serve(start_cluster, wasm, DISPUTED)
    assert answers(cluster, "hoarded") == {len(DISPUTED)}
    for _ in range(10):
        reply = cluster.call("payments/hoarded-once", {"from": 0, "to": ROWS})
        assert (reply.status, reply.json()["reason"] if reply.status == 422 else reply.json()) == (422, "memory")


def test_rare_rows_that_come_after_the_check_and_add_to_a_common_member_never_give_a_wrong_answer(
    start_cluster: StartCluster, wasm: Path
) -> None:
    cluster = serve(start_cluster, wasm, set())
    assert repeated_answers(cluster, "disputed-mixed", {"from": 0, "to": ROWS}) == {0}
    for n in sorted(DISPUTED):
        payments.insert(cluster, [Payment(ACCOUNT, n, disputed=1)])
        payments.insert(cluster, (Payment(ACCOUNT, ts) for ts in range(n + 1, n + 2000)))
    assert answers(cluster, "disputed-mixed") == {1}


def test_a_marked_stage_is_right_after_a_restore(start_cluster: StartCluster, wasm: Path, tmp_path: Path) -> None:
    cluster = serve(start_cluster, wasm, DISPUTED)
    assert answers(cluster, "disputed-once") == {1}
    assert sums_orders(cluster) == 0
    cluster.cli("backup", tmp_path / "backup")
    cluster.down()
    restored = start_cluster(partitions=3, limits=LIMITS)
    restored.cli("restore", tmp_path / "backup")
    assert answers(restored, "disputed-once") == {1}
    assert sums_orders(restored) == 0

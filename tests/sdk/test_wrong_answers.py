"""Answers that were once wrong with status 200, each against a naive model. Only the public interface is used."""

from __future__ import annotations

import json
import random
import shutil
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from harness import RISK_SERVICE, ROOT, Cluster, eventually, tallyhost
from traffic import ALL_TIME, activity_row

Row = dict[str, Any]

COLUMNS = {"device": "int64", "n": "int64", "ts": "timestamp", "price": "decimal(18,2)", "site": "string"}
# Caches start once a question has been asked a few times, and their last stage after about a dozen.
ASKS = 30
START = datetime.now(UTC).replace(microsecond=0) - timedelta(days=10)


def schema(*, types: dict[str, str] | None = None, nullable: str = "", **options: Any) -> dict[str, Any]:
    kinds = {**COLUMNS, "level": "int64", **(types or {})}
    columns = [{"name": name, "type": kind, "nullable": name in ("level", nullable)} for name, kind in kinds.items()]
    whole = {"columns": columns, "partition_by": "device", "order_by": "ts", "primary_key": ["device", "n"], **options}
    return {name: value for name, value in whole.items() if value is not None}


def at(minute: int) -> str:
    return (START + timedelta(minutes=minute)).strftime("%Y-%m-%dT%H:%M:%SZ")


def reading(n: int, **cells: Any) -> Row:
    return {"device": n % 500, "n": n, "ts": at(n), "price": "0.50", "site": "attic", "level": 1, **cells}


@pytest.fixture(scope="module")
def source(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("service") / "readings"
    shutil.copytree(ROOT / "tests" / "services" / "readings", folder)
    tallyhost("build", folder)
    return folder


def serve(cluster: Cluster, source: Path, rows: list[Row], **options: Any) -> Cluster:
    cluster.create_table("readings", schema(**options))
    cluster.insert("readings", rows)
    cluster.deploy("readings", source / "readings.wasm")
    return cluster


@pytest.fixture
def shared(cluster: Cluster) -> Iterator[Cluster]:
    """The module's cluster, whose tables go after the test."""
    yield cluster
    for table in ("readings", "activity"):
        cluster.retrying("DELETE", f"/v1/tables/{table}")


def answers(cluster: Cluster, route: str, body: Any = None) -> list[Any]:
    """The distinct answers to one question that is asked many times."""
    return [json.loads(text) for text in {cluster.call(f"readings/{route}", body or {}).body for _ in range(ASKS)}]


def test_w1_pages_that_a_guest_takes_for_itself_stay_out_of_its_heap(shared: Cluster, source: Path) -> None:
    serve(shared, source, [])
    assert shared.call("readings/own-pages", {"bytes": 200_000}).ok() == 0


def test_w1_sums_that_outgrow_the_dense_table_are_exact(shared: Cluster) -> None:
    """A few hundred rows open the table in front of a tally, and sums too wide for it then fill the heap."""
    noise = random.Random(1)
    for count, merchants, sign in [(3600, 900, -1), (4200, 1500, 1), (6000, 3000, -1)]:
        shared.retrying("DELETE", "/v1/tables/activity")
        shared.create_table("activity", json.loads((ROOT / "examples/risk/activity.json").read_text()))
        shared.deploy("risk", RISK_SERVICE)
        rows = [
            {**activity_row(n), "merchant_id": noise.randrange(merchants), "amount": sign * noise.randrange(2**50)}
            for n in range(count)
        ]
        shared.insert("activity", rows)
        sums: Counter[int] = Counter()
        for row in rows:
            sums[row["merchant_id"]] += row["amount"]
        ranked = [{"merchant_id": key, "sum": total} for key, total in sums.most_common()]
        for k in (1, 1000) * 6:
            assert shared.call("risk/top-merchants", {**ALL_TIME, "k": k}).ok()["top"] == ranked[:k]


def test_w2_a_restored_table_gives_the_true_count(start_cluster: StartCluster, source: Path, tmp_path: Path) -> None:
    old = serve(start_cluster(nodes=1), source, [reading(n) for n in range(1000, 3000)])
    old.cli("backup", tmp_path / "backup")
    old.down()
    cluster = start_cluster()
    cluster.cli("restore", tmp_path / "backup")
    assert answers(cluster, "count") == [2000]
    cluster.insert("readings", [reading(n + 5000, ts=at(n)) for n in range(0, 4000, 100)])
    assert answers(cluster, "count") == [2040]
    cluster.kill(*cluster.ids)
    cluster.up()
    assert answers(cluster, "count") == [2040]
    assert answers(cluster, "count", {"from": at(2000)}) == [1020]


def test_w2_every_way_for_rows_to_come_and_go_shows_in_the_next_answer(
    start_cluster: StartCluster, source: Path
) -> None:
    rows = {n: reading(n) for n in range(3000)}
    cluster = serve(start_cluster(limits={"expire_rows_interval": "1s"}), source, list(rows.values()))

    def check() -> None:
        assert answers(cluster, "count") == [len(rows)]
        dear = sum(row["price"] == "2.00" and row["ts"] >= at(1000) for row in rows.values())
        assert answers(cluster, "count", {"from": at(1000), "min_price": 1}) == [dear]

    def put(changed: list[Row]) -> None:
        cluster.retrying("POST", "/v1/tables/readings/rows?on_conflict=replace", changed).ok()
        rows.update((row["n"], row) for row in changed)
        check()

    def keep(wanted: Any) -> None:
        for n in [n for n, row in rows.items() if not wanted(row)]:
            del rows[n]
        check()

    check()
    put([reading(n, price="2.00") for n in range(3000, 3100)])  # In order.
    put([reading(n, ts=at(n % 3000), price="2.00") for n in range(4000, 7000, 7)])  # Late.
    put([reading(n, ts=at(2999 - n), price="2.00") for n in range(0, 3000, 11)])  # Replaced, and moved in time.
    cluster.retrying("POST", "/v1/tables/readings/deletions", [{"device": 7, "n": 2007}]).ok()
    keep(lambda row: row["n"] != 2007)
    cluster.retrying("DELETE", "/v1/tables/readings/rows?key=9").ok()
    keep(lambda row: row["device"] != 9)

    wider = schema(types={"note": "string"}, nullable="note")
    cluster.create_table("readings", wider)
    put([reading(8000, ts=at(1500), price="2.00", note="new")])

    cluster.stop(2)  # Its partitions get other leaders, and it comes back on an empty disk.
    cluster.wipe(2)
    put([reading(8001, ts=at(1501), price="2.00")])
    cluster.start(2)
    cluster.await_healthy()
    cluster.stop(1)
    put([reading(8002, ts=at(1502), price="2.00")])
    cluster.start(1)
    check()

    cluster.retrying("DELETE", "/v1/tables/readings").ok()
    cluster.create_table("readings", schema())
    rows.clear()
    put([reading(n, price="2.00") for n in (*range(500, 1500), *range(13_000, 13_500))])
    cluster.create_table("readings", schema(retention_s=5 * 86_400))
    eventually(lambda: cluster.call("readings/count", {}).ok() == 500, "the old rows to expire")
    keep(lambda row: row["n"] >= 13_000)


@pytest.mark.parametrize(
    ("changed", "question", "column"),
    [
        ({"types": {"price": "decimal(18,4)"}}, {"min_price": 1}, "price"),
        ({"types": {"price": "int64"}}, {"min_price": 1}, "price"),
        ({"nullable": "price"}, {"min_price": 1}, "price"),
        ({"types": {"ts": "int64"}}, {"from": at(0)}, "ts"),
        ({"nullable": "site"}, {}, "site"),
        ({"types": {"device": "decimal(18,2)"}}, {"devices": [1]}, "device"),
        ({"partition_by": "n"}, {"devices": [1]}, "device"),
    ],
)
def test_w3_a_column_that_changed_since_the_deploy_is_refused_by_name(
    shared: Cluster, source: Path, changed: dict[str, Any], question: dict[str, Any], column: str
) -> None:
    serve(shared, source, [reading(1, price="5.00")])
    assert shared.call("readings/count", question).ok() == 1
    shared.retrying("DELETE", "/v1/tables/readings").ok()
    shared.create_table("readings", schema(**changed))
    refusal = shared.call("readings/count", question)
    assert refusal.status == 500
    assert f"'{column}'" in refusal.json()["detail"]


def test_w4_keys_without_a_value_rank_last(shared: Cluster, source: Path) -> None:
    noise = random.Random(4)
    rows: list[Row] = []
    serve(shared, source, rows)
    for count, null_share in [(40, 0.8), (6000, 0.9), (300, 0.0), (300, 0.5)]:
        for n in range(len(rows), len(rows) + count):
            level = None if noise.random() < null_share else noise.choice([-(2**63), 2**63 - 1, noise.randrange(-9, 9)])
            rows.append(reading(n, device=noise.randrange(3000), site=f"s{noise.randrange(900)}", level=level))
        shared.insert("readings", rows[-count:])
        for key, best in [("site", min), ("site", max), ("device", min), ("device", max)]:
            levels: defaultdict[Any, list[int]] = defaultdict(list)
            for row in rows:
                levels[row[key]] += [] if row["level"] is None else [row["level"]]
            ranked = [{"key": each, "level": best(values, default=None)} for each, values in levels.items()]
            ranked.sort(key=lambda entry: (entry["level"] is None, -(entry["level"] or 0), entry["key"]))
            for k in (2, 1000):
                assert answers(shared, f"{key}/{best.__name__}", {"k": k}) == [ranked[:k]]


def total(cluster: Cluster, metric: str) -> float:
    pages = (cluster.request("GET", "/metrics", node=node).body.decode() for node in cluster.ids)
    return sum(float(line.split()[1]) for page in pages for line in page.splitlines() if line.startswith(metric + " "))


@pytest.mark.parametrize("first_rows", [3, 500])
def test_s1_a_stage_that_is_wrongly_marked_gives_the_plain_answer(
    start_cluster: StartCluster, source: Path, first_rows: int
) -> None:
    """Up to 500 rows no device has two, so no cut of those rows shows the slip."""
    cluster = serve(start_cluster(), source, [reading(n) for n in range(first_rows)])
    assert answers(cluster, "distinct") == [min(first_rows, 500)]
    assert answers(cluster, "reads-back") == [first_rows]
    for count in (6000, 6100, 6200):
        cluster.insert("readings", map(reading, range(count)))
        assert answers(cluster, "distinct") == [500]
        assert answers(cluster, "distinct", {"devices": list(range(100))}) == [100]
        assert answers(cluster, "reads-back") == [count]
    assert total(cluster, "tallyhost_sums_orders_total") == 0


def test_s1_a_mark_that_is_wrong_only_for_some_arguments_changes_no_answer(
    start_cluster: StartCluster, source: Path
) -> None:
    cluster = serve(start_cluster(), source, [reading(n) for n in range(5000)])
    for _ in range(5):
        assert answers(cluster, "rows-or-devices", {"devices": False}) == [5000]
    for n in range(5000, 5040):
        cluster.insert("readings", [reading(n)])
        assert cluster.call("readings/rows-or-devices", {"devices": True}).ok() == 500


def test_s1_sound_stages_keep_their_shortcuts(start_cluster: StartCluster, source: Path) -> None:
    rows = [reading(n, site=f"s{n % 700}", level=n % 89 or None) for n in range(9000)]
    cluster = serve(start_cluster(limits={"compare_reuse_one_in": 1, "block_rows": 256}), source, rows)
    for route in ("site/min", "site/max", "device/min", "device/max", "device/float-sum"):
        assert len(answers(cluster, route, {"k": 3})) == 1
    eventually(lambda: answers(cluster, "count") == [9000] and total(cluster, "tallyhost_sums_orders_total") > 0)
    eventually(lambda: total(cluster, "tallyhost_reuse_comparisons_total") > 0, "plain runs")
    assert total(cluster, "tallyhost_reuse_differences_total") == 0


@pytest.mark.parametrize("order_by", ["ts", None])
def test_s1_the_test_command_gives_the_plain_answer_of_both_slips(source: Path, order_by: str | None) -> None:
    """The selected rows all lie in the first half of the table."""
    (source / "tables").mkdir(exist_ok=True)
    (source / "tables" / "readings.json").write_text(json.dumps(schema(order_by=order_by)))
    rows = (reading(n, device=n % 40, site=f"s{n % 9}", level=n % 7 or None) for n in range(1000))
    (source / "tables" / "readings.ndjson").write_text("\n".join(map(json.dumps, rows)))
    window = json.dumps({"to": at(200)})
    assert tallyhost("test", source, "distinct", window).stdout == "40\n"
    assert tallyhost("test", source, "reads-back", window).stdout == "200\n"
    assert tallyhost("test", source, "count", window).stdout == "200\n"
    for route in ("site/min", "device/min", "device/float-sum"):
        assert len(json.loads(tallyhost("test", source, route, '{"k": 2}').stdout)) == 2

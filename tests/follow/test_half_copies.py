"""No one reads a table from the time that `--copy-again` empties it until it is whole."""

import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from feeds import stored
from harness import TALLYHOST, Cluster, eventually, tallyhost
from pairs import NOTED, Pair, server
from relay import relay
from servers import Postgres, report_of

__all__ = ["server"]


def half_copied(cluster: Cluster, server: Postgres, schema: dict[str, Any] = NOTED) -> Pair:
    pair = Pair(cluster, server, schema)
    pair.run("insert into $ select n, n, 1 from generate_series(1, 20) n")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    assert count(pair) == 20
    pair.run("alter table $ alter account drop not null; update $ set account = nullif(account, 10)")
    pair.refusal("--copy-again")  # At the tenth row.
    pair.run("update $ set account = id")
    return pair


def count(pair: Pair) -> int | None:
    """None if the table is refused for its copy."""
    reply = pair.cluster.request("POST", "/v1/query", {"sql": f"select count(*) as n from {pair.name}"})
    if reply.status == 503 and b"table_copying" in reply.body:
        return None
    return int(reply.ok()["rows"][0]["n"])


def give_up(pair: Pair, source: str, ends: bool) -> None:
    if ends:
        pair.cluster.cli("follow", pair.name, pair.server.url, "--end")
    else:
        pair.cluster.cli("source", "forget", pair.name, source)


def test_no_call_counts_a_table_that_is_being_copied_again(cluster: Cluster, server: Postgres) -> None:
    pair, other = half_copied(cluster, server), Pair(cluster, server)
    assert (count(pair), count(other)) == (None, 0)
    assert cluster.request("GET", f"/v1/tables/{pair.name}/rows?key=15").status == 503
    with pair.follow() as follower:
        assert pair.catches_up(follower)
        assert count(pair) == 20


def test_the_table_answers_once_its_follower_says_that_it_follows(cluster: Cluster, server: Postgres) -> None:
    pair = half_copied(cluster, server)
    command = [str(TALLYHOST), "follow", pair.name, server.url, "--copy-again", "--dir", str(cluster.dir)]
    for _ in range(3):
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as follower:
            assert follower.stderr
            assert any(line.startswith("Following") for line in follower.stderr)
            follower.kill()
        assert count(pair) == 20


def test_slow_answers_do_not_make_a_copy_send_its_rows_one_by_one(cluster: Cluster, server: Postgres) -> None:
    pair, batches = Pair(cluster, server), []
    pair.run("insert into $ select n, n, 1 from generate_series(1, 1000) n")

    def delay(_method: str, path: str, body: bytes) -> bool:
        if path.endswith("/changes"):
            batches.append(body)
            time.sleep(1.1)  # A follower reports each second.
        return len(batches) < 25

    with relay(cluster, delay) as url, pair.follow("--copy-again", "--url", url, "--token", cluster.token) as follower:
        follower.until(lambda: count(pair) == 1000)


@pytest.mark.parametrize("ends", [True, False])
def test_a_copy_that_is_given_up_leaves_a_table_to_read(cluster: Cluster, server: Postgres, ends: bool) -> None:
    pair = half_copied(cluster, server)
    assert count(pair) is None
    give_up(pair, report_of(cluster, pair.name)["name"], ends)
    assert count(pair) == 0


def test_it_lasts_through_a_restart_and_a_restore(
    start_cluster: StartCluster, server: Postgres, tmp_path: Path
) -> None:
    pair = half_copied(start_cluster(nodes=1, partitions=3), server)
    other = Pair(pair.cluster, server)
    pair.cluster.cli("backup", tmp_path / "backup")
    pair.cluster.stop(1)
    pair.cluster.start(1)
    pair.cluster.retrying("POST", "/v1/query", {"sql": f"select count(*) from {other.name}"}).ok()
    assert count(pair) is None
    for partitions in (3, 5):
        pair.cluster = start_cluster(nodes=1, partitions=partitions)
        pair.cluster.cli("restore", tmp_path / "backup")
        assert count(pair) is None
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    assert count(pair) == 20


def test_a_forgotten_source_is_followed_again_only_by_a_new_copy(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ values (1, 1, 1), (2, 2, 1)")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    cluster.cli("source", "forget", pair.name, report_of(cluster, pair.name)["name"])
    pair.run("delete from $ where id = 1")
    with pair.follow() as follower:
        pair.check_broken(follower, "forgotten:postgres")
    assert "forgotten:" not in cluster.cli("source", "list", pair.name).stdout


@pytest.mark.parametrize("flags", [["--source=shop"], []], ids=["same name", "no name"])
def test_a_forgotten_source_with_a_name_of_its_own_needs_a_new_copy(
    cluster: Cluster, server: Postgres, flags: list[str]
) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ values (1, 1, 1), (2, 2, 1)")
    with pair.follow("--source=shop") as follower:
        assert pair.catches_up(follower)
    assert "pg_drop_replication_slot" in cluster.cli("source", "forget", pair.name, "shop").stdout
    pair.run("delete from $ where id = 1")
    with pair.follow(*flags) as follower:
        pair.check_broken(follower, "forgotten:shop", *flags)


@pytest.mark.parametrize("way_out", ["end", "forget", "copy"])
def test_a_copy_that_a_rescue_has_opened_again_has_a_way_out(
    start_cluster: StartCluster, server: Postgres, way_out: str
) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    pairs = [half_copied(cluster, server) for _ in range(6)]  # The rescue takes only some of their records back.
    cluster.await_healthy()
    status = cluster.status()
    keepers = status["catalog"]["replicas"]
    group = next(one["replicas"] for one in status["partitions"] if set(one["replicas"]) != set(keepers))
    survivor, *lost = sorted(group, key=lambda node: node not in keepers)
    names = [report_of(cluster, pair.name)["name"] for pair in pairs]
    cluster.stop(survivor)
    for pair in pairs * 2:
        with pair.follow() as follower:
            assert pair.catches_up(follower)
    cluster.kill(*lost)
    cluster.start(survivor)
    eventually(lambda: cluster.cli("declare-lost", *lost, "--yes", check=False).returncode == 0)
    for pair, name in zip(pairs, names, strict=True):
        pair.run("update $ set step = 2")
        if way_out == "copy":
            with pair.follow("--copy-again") as follower:
                assert pair.catches_up(follower), follower.said()
        else:
            give_up(pair, name, ends=way_out == "end")
        cluster.retrying("POST", "/v1/query", {"sql": f"select count(*) from {pair.name}"}).ok()


def test_a_source_whose_record_a_rescue_has_lost_is_not_taken_for_new(
    start_cluster: StartCluster, server: Postgres
) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    pairs = copied, kept, empty = [Pair(cluster, server) for _ in range(3)]
    for pair in pairs:
        pair.run("insert into $ values (1, 1, 1)")
    # What is left of a source once its record has gone.
    cluster.insert(copied.name, [{"id": 2, "account": 2, "step": 1}])
    cluster.insert(kept.name, [{"id": 1, "account": 1, "step": 1}])
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    assert all("declared lost" in pair.refusal() for pair in (copied, copied, kept))
    for pair, flags in (copied, ["--copy-again", "--erase-other-rows"]), (kept, ["--skip-lost"]), (empty, []):
        with pair.follow(*flags) as follower:
            assert pair.catches_up(follower), follower.said()


def test_a_copy_that_starts_again_keeps_what_others_wrote(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    pair = half_copied(cluster, server)
    cluster.insert(pair.name, [{"id": 98, "account": 98, "step": 1}])
    (tmp_path / "a.csv").write_text("id,account,step\n99,99,1\n")
    cluster.cli("load", pair.name, tmp_path / "a.csv")
    pair.run("delete from $ where id = 1")
    with pair.follow() as follower:
        follower.until(lambda: count(pair) is not None)
    assert [row[0] for row in stored(cluster, pair.name)] == [*range(2, 21), 98, 99]


BY_LABEL = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr PartitionColumn<"$.id", std::int64_t> account;
constexpr Column<"$.step", std::int64_t> label;
constexpr Column<"pay.account", std::int64_t> payer;
struct Spend {
  using Args = NoArgs;
  struct Partial { TallyVia<account, label, Sum<>> sums; TH_FIELDS(sums) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void row(Row<payer> row, Partial& out) { auto [key] = row; out.sums[key] += 1; }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.sums.value(), "label", "sum")); }
};
TH_ROUTE("POST /spend", Spend);
"""


def test_no_call_takes_labels_from_half_a_copy(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    columns = [{"name": name, "type": "int64"} for name in ("id", "account", "step")]
    note = {"name": "note", "type": "string", "nullable": True}
    labels = {"columns": [*columns, note], "partition_by": "id", "primary_key": ["id"]}
    pair = half_copied(cluster, server, labels)
    cluster.create_table("pay", {"columns": columns[:2], "partition_by": "id", "primary_key": ["id"]})
    cluster.insert("pay", [{"id": n, "account": n} for n in range(1, 21)])
    (tmp_path / "app.cc").write_text(BY_LABEL.replace("$", pair.name))
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster.deploy("app", tmp_path / "app.wasm")
    assert b"table_copying" in cluster.request("POST", "/services/app/spend", {}).body
    with pair.follow() as follower:
        assert pair.catches_up(follower)
    assert cluster.call("app/spend", {}).ok() == [{"label": 1, "sum": 20}]


def test_an_ended_source_with_a_name_of_its_own_needs_a_new_copy(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ values (1, 1, 1), (2, 2, 1)")
    with pair.follow("--source=shop") as follower:
        follower.await_following()
    cluster.cli("follow", pair.name, server.url, "--source=shop", "--end")
    pair.run("delete from $ where id = 1")
    with pair.follow() as follower:
        pair.check_broken(follower, "ended:shop")

"""A mirror of PostgreSQL has one writer, and is copied beside the rows that calls go on reading."""

import contextlib
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from feeds import as_object, stored
from harness import TALLYHOST, Cluster, eventually, tallyhost
from pairs import NOTED, PARTITIONED, PLAIN, Pair, migrated_unwatched, server
from relay import relay
from servers import Follower, Postgres, report_of

__all__ = ["server"]

OTHER = (9, 9, 1)


def followed(cluster: Cluster, server: Postgres, schema: dict[str, Any] = NOTED) -> Pair:
    pair = Pair(cluster, server, schema)
    pair.run("insert into $ select n, n, 1 from generate_series(1, 20) n")
    with pair.follow() as follower:
        follower.await_following()
    return pair


@contextlib.contextmanager
def copying(pair: Pair, *flags: str) -> Iterator[Follower]:
    """Its stage is open, and its new slot waits. The source has 19 rows, and at the end so has the table."""
    pair.run("delete from $ where id = 1; vacuum full $")
    with contextlib.ExitStack() as stack:
        with pair.server.transaction("select txid_current()"):
            follower = stack.enter_context(pair.follow(*flags))
            follower.until(lambda: pair.server.run("select transactionid from pg_locks where not granted"))
            yield follower
        assert pair.catches_up(follower), follower.said()
        pair.check_one_slot()


def count(pair: Pair) -> int:
    reply = pair.cluster.request("POST", "/v1/query", {"sql": f"select count(*) as n from {pair.name}"})
    return int(reply.ok()["rows"][0]["n"])


def insert_status(pair: Pair, mode: str = "replace") -> int:
    return pair.cluster.retrying("POST", f"/v1/tables/{pair.name}/rows?on_conflict={mode}", [as_object(OTHER)]).status


@pytest.mark.parametrize("flags", [[], ["--copy-again"]])
def test_calls_read_the_old_rows_during_a_copy(cluster: Cluster, server: Postgres, flags: list[str]) -> None:
    pair = followed(cluster, server)
    with copying(pair, *flags):
        assert (count(pair), insert_status(pair)) == (20, 409)
    assert count(pair) == 19


def test_a_copy_that_fails_leaves_the_table_as_it_was(cluster: Cluster, server: Postgres) -> None:
    pair = followed(cluster, server)
    pair.run("alter table $ alter account drop not null; update $ set account = nullif(account, 10), step = 2")
    for flags in [], ["--copy-again"]:
        assert "row 10 of the copy" in pair.refusal(*flags)
        assert stored(cluster, pair.name) == [(n, n, 1) for n in range(1, 21)]
        pair.check_one_slot()


def test_a_delete_during_a_copy_is_served_and_starts_it_again(cluster: Cluster, server: Postgres) -> None:
    pair = followed(cluster, server)
    with copying(pair):
        pair.run("delete from $ where id = 5")
        cluster.retrying("POST", f"/v1/tables/{pair.name}/deletions", [{"id": 5, "account": 5}]).ok()
        assert count(pair) == 19
    assert count(pair) == 18


def test_a_second_follower_takes_over_during_a_copy(cluster: Cluster, server: Postgres) -> None:
    pair = followed(cluster, server)
    with contextlib.ExitStack() as stack:
        with server.transaction("select txid_current()"):
            first = stack.enter_context(pair.follow("--copy-again"))
            first.until(lambda: server.run("select transactionid from pg_locks where not granted"))
            second = stack.enter_context(pair.follow())
            second.await_following()
        first.failure()
        pair.run("update $ set step = 2")
        assert pair.catches_up(second), second.said()
        pair.check_one_slot()


def test_a_partition_that_goes_during_a_copy_stops_it(cluster: Cluster, server: Postgres) -> None:
    pair = migrated_unwatched(cluster, server, PARTITIONED, "vacuum full $")
    with contextlib.ExitStack() as stack:
        with server.transaction("select txid_current()"):
            follower = stack.enter_context(pair.follow())
            follower.until(lambda: server.run("select transactionid from pg_locks where not granted"))
            pair.run("drop table $_old")
        assert "a partition" in follower.failure()
    assert stored(cluster, pair.name) == [(1, 1, 1), (6, 1, 1)]
    pair.check_one_slot()


def test_the_table_answers_once_its_follower_says_that_it_follows(cluster: Cluster, server: Postgres) -> None:
    pair = followed(cluster, server)
    command = [str(TALLYHOST), "follow", pair.name, server.url, "--copy-again", "--dir", str(cluster.dir)]
    for left in (19, 18, 17):
        pair.run(f"delete from $ where id > {left}")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as follower:
            assert follower.stderr
            assert any(line.startswith("Following") for line in follower.stderr)
            follower.kill()
        assert count(pair) == left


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


def migrate_during_a_copy(cluster: Cluster, server: Postgres) -> str:
    """Gives what the follower has said."""
    pair, is_copying, has_migrated = followed(cluster, server), threading.Event(), threading.Event()
    pair.run("insert into $ select n, n, 1 from generate_series(21, 250000) n; vacuum full $")

    def delay(_method: str, _path: str, body: bytes) -> bool:
        if len(body) > 100_000:
            is_copying.set()
            has_migrated.wait(1)
        return True

    with relay(cluster, delay) as url, pair.follow("--url", url, "--token", cluster.token) as follower:
        follower.until(is_copying.is_set)
        pair.run("alter table $ add more int; delete from $ where id > 30")
        has_migrated.set()
        pair.check_copied(follower)
        return follower.said()


def test_a_copy_makes_way_for_the_next_step_of_a_migration(cluster: Cluster, server: Postgres) -> None:
    assert "has made way" in migrate_during_a_copy(cluster, server)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its snapshot does not outlast its lock")
def test_a_copy_goes_on_after_a_migration(cluster: Cluster, server: Postgres) -> None:
    assert migrate_during_a_copy(cluster, server).count("Copying") == 1


def test_a_backup_from_within_a_copy_has_the_old_rows(
    start_cluster: StartCluster, server: Postgres, tmp_path: Path
) -> None:
    pair = followed(start_cluster(nodes=1, partitions=3), server)
    with copying(pair):
        pair.cluster.cli("backup", tmp_path / "backup")
    pair.cluster = start_cluster(nodes=1, partitions=5)
    pair.cluster.cli("restore", tmp_path / "backup")
    assert (count(pair), insert_status(pair)) == (20, 409)
    with pair.follow() as follower:
        pair.check_copied(follower)
        pair.check_one_slot()


@pytest.mark.parametrize("how", ["end", "forget"])
@pytest.mark.parametrize(
    ("first", "later"), [([], []), (["--source=shop"], []), (["--source=shop"], ["--source=shop"])]
)
def test_an_ended_source_is_followed_again_only_by_a_new_copy(
    cluster: Cluster, server: Postgres, how: str, first: list[str], later: list[str]
) -> None:
    pair = Pair(cluster, server)
    pair.run("insert into $ values (1, 1, 1), (2, 2, 1)")
    with pair.follow(*first) as follower:
        assert pair.catches_up(follower)
    if how == "end":
        cluster.cli("follow", pair.name, server.url, *first, "--end")
    else:
        said = cluster.cli("source", "forget", pair.name, report_of(cluster, pair.name)["name"]).stdout
        server.run(said[said.index("SELECT") :].splitlines()[0])
    assert (pair.slots(), insert_status(pair)) == ([], 200)
    pair.run("delete from $ where id = 1")
    with pair.follow(*later) as follower:
        pair.check_broken(follower, "has rows", *later)


def test_a_late_repeat_of_the_watch_erases_no_loaded_file(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    """No file gets into a mirror, at any step of a truncation. Nor does a repeat of any step erase a later one."""
    pair = migrated_unwatched(cluster, server, PLAIN, "truncate $")
    (file := tmp_path / "a.csv").write_text("id,account,step,note\n9,9,1,\n")
    statuses, repeats = set(), []

    def admit(method: str, _path: str, _body: bytes) -> bool:
        if method != "GET":
            statuses.add((insert_status(pair), insert_status(pair, "update")))
            assert cluster.cli("load", pair.name, file, check=False).returncode == 1
        return True

    with relay(cluster, admit, repeats) as url, pair.follow("--url", url, "--token", cluster.token) as follower:
        pair.check_copied(follower, "truncated")
    assert (statuses, stored(cluster, pair.name)) == ({(409, 409)}, [])
    cluster.cli("follow", pair.name, server.url, "--end")
    cluster.cli("load", pair.name, file)
    for repeat in repeats:
        repeat()
    assert stored(cluster, pair.name) == [OTHER]


@pytest.mark.parametrize("writer", ["client", "file"])
def test_a_first_start_spares_the_rows_of_others(
    cluster: Cluster, server: Postgres, tmp_path: Path, writer: str
) -> None:
    pair = Pair(cluster, server)
    (file := tmp_path / "a.csv").write_text("id,account,step,note\n9,9,1,\n")
    assert insert_status(pair) == 200 if writer == "client" else cluster.cli("load", pair.name, file)
    with pair.follow() as follower:
        follower.failure()
        assert (stored(cluster, pair.name), pair.slots(), report_of(cluster, pair.name)) == ([OTHER], [], {})
        pair.check_broken(follower, "has rows")


def test_a_row_that_comes_just_before_the_first_copy_is_spared(cluster: Cluster, server: Postgres) -> None:
    pair = Pair(cluster, server)

    def admit(method: str, path: str, _body: bytes) -> bool:
        return method == "GET" or "/stage" not in path or insert_status(pair) in (200, 409)

    with relay(cluster, admit) as url:
        assert "has rows" in pair.refusal("--url", url, "--token", cluster.token)
    assert (stored(cluster, pair.name), insert_status(pair)) == ([OTHER], 200)


def test_a_rescue_stops_it_until_a_new_copy(start_cluster: StartCluster, server: Postgres) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    known, ended, lost = followed(cluster, server), followed(cluster, server), Pair(cluster, server)
    lost.run("insert into $ values (1, 1, 1)")
    cluster.insert(lost.name, [{"id": 2, "account": 2, "step": 1}])  # What is left of a source without its record.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    for pair, cause in (known, "declared lost"), (lost, "--copy-again"):
        with pair.follow() as follower:
            pair.check_broken(follower, cause)
        pair.run("update $ set step = 2")
        with pair.follow() as follower:
            assert pair.catches_up(follower), follower.said()
            pair.check_one_slot()
    cluster.cli("follow", ended.name, server.url, "--end")
    assert (count(ended), ended.slots()) == (20, [])


def test_a_rescue_that_loses_the_record_leaks_no_slot(start_cluster: StartCluster, server: Postgres) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    copied, ended = Pair(cluster, server), Pair(cluster, server)
    cluster.cli("table", "purge", ended.name)  # It waits for every replica.
    cluster.kill(3)
    for pair in (copied, ended):
        pair.run("insert into $ values (1, 1, 1)")
        with pair.follow() as follower:
            follower.await_following()
    cluster.kill(1, 2)
    cluster.start(3)
    for node in (1, 2):
        cluster.wipe(node)
        cluster.start(node)
    eventually(lambda: cluster.cli("declare-lost", 1, 2, "--yes", "--keep-tokens", check=False).returncode == 0)
    with copied.follow() as follower:
        copied.check_broken(follower, "declared lost")
    copied.check_one_slot()
    cluster.cli("follow", ended.name, server.url, "--end")
    assert ended.slots() == []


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
    pair = followed(cluster, server, labels)
    cluster.create_table("pay", {"columns": columns[:2], "partition_by": "id", "primary_key": ["id"]})
    cluster.insert("pay", [{"id": n, "account": n} for n in range(1, 21)])
    (tmp_path / "app.cc").write_text(BY_LABEL.replace("$", pair.name))
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster.deploy("app", tmp_path / "app.wasm")
    pair.run("update $ set step = 2")
    with copying(pair):
        assert cluster.call("app/spend", {}).ok() == [{"label": 1, "sum": 20}]
    assert {"label": 2, "sum": 19} in cluster.call("app/spend", {}).ok()

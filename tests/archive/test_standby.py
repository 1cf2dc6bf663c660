"""A standby has every write and result up to the time that it names, and a promotion makes it the primary."""

import itertools
import json
import shutil
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime
from http.client import HTTPException
from pathlib import Path
from typing import Any

import psycopg
import pytest
from archives import PLAIN, WIDER
from conftest import StartCluster
from harness import RISK_SERVICE, Cluster, eventually
from pg_wire import Wire
from traffic import ALL_TIME, Ledger

PARTITIONS = 6
TOTALS = {"sql": "select count(*) as n, coalesce(sum(cents), 0) as cents from notes"}
NUMBERS = {"sql": "select n from notes order by n"}
SECRET = "a note that must leave every disk"


def note(n: int, **more: object) -> dict[str, Any]:
    return {"key": n, "n": n, "version": 0, "cents": n, **more}


def ask(cluster: Cluster, question: object = TOTALS, **options: Any) -> Any:
    return cluster.retrying("POST", "/v1/query", question, **options).ok()["rows"]


def numbers(cluster: Cluster) -> set[int]:
    return {row["n"] for row in ask(cluster, NUMBERS)}


def await_current(standby: Cluster) -> None:
    now = datetime.now(UTC)

    def is_current() -> bool:
        answer = standby.request("POST", "/v1/query", {"sql": "select 1"})
        return answer.status == 200 and datetime.fromisoformat(answer.headers["tallyhost-as-of"]) > now

    for _ in standby.ids:
        eventually(is_current, "the standby's state of now")


def holders_of(cluster: Cluster, text: str) -> list[Path]:
    def holds(path: Path) -> bool:
        try:
            return path.is_file() and text.encode() in path.read_bytes()
        except FileNotFoundError:
            return False

    return [path for node in cluster.ids for path in cluster.data_dir(node).rglob("*") if holds(path)]


class Sites:
    def __init__(self, start_cluster: StartCluster, folder: Path, nodes: int = 1, schema: Any = PLAIN) -> None:
        self.archive = folder / "archive"
        self.primary = start_cluster(nodes=nodes, partitions=PARTITIONS)
        self.standby = start_cluster(nodes=nodes, partitions=PARTITIONS)
        self.primary.create_table("notes", schema)
        self.primary.insert("notes", map(note, range(100)))
        self.primary.cli("archive", "start", self.archive)
        self.standby.cli("restore", self.archive, "--follow")


class Writer:
    """Notes when each row, and each keyed answer, was acknowledged."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.rows = dict.fromkeys(range(100), datetime.now(UTC))
        self.answers: dict[str, tuple[datetime, bytes]] = {}

    def _write(self, stop: threading.Event) -> None:
        for n in itertools.takewhile(lambda _: not stop.wait(0.02), itertools.count(1000)):
            try:
                if self._cluster.request("POST", "/v1/tables/notes/rows", [note(n)]).status == 200:
                    self.rows[n] = datetime.now(UTC)
                answer = self._cluster.request("POST", "/v1/query", TOTALS, headers={"Idempotency-Key": str(n)})
                if answer.status == 200:
                    self.answers[str(n)] = datetime.now(UTC), answer.body
            except (OSError, HTTPException, StopIteration):  # The last says that no node is left.
                continue

    @contextmanager
    def running(self) -> Iterator[None]:
        stop = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(self._write, stop)
            try:
                yield
            finally:
                stop.set()
            job.result()

    def goes_on(self) -> None:
        before = len(self.answers)
        eventually(lambda: len(self.answers) >= before + 20, "more writes")

    def check(self, cluster: Cluster, until: datetime) -> None:
        assert {n for n, at in self.rows.items() if at <= until} <= numbers(cluster)
        for key, (at, body) in self.answers.items():
            if at <= until:
                again = cluster.retrying("POST", "/v1/query", TOTALS, headers={"Idempotency-Key": key})
                assert (again.body, again.headers.get("idempotent-replayed")) == (body, "true")


def test_a_standby_follows_tables_results_and_rights_and_refuses_changes(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    primary, standby = sites.primary, sites.standby
    assert ask(standby) == [{"n": 100, "cents": 4950}]

    primary.create_table("notes", WIDER)
    primary.insert("notes", [note(100, extra="x")])
    primary.retrying("DELETE", "/v1/tables/notes/rows?key=7").ok()
    primary.retrying("PUT", "/v1/principals/reader", {"read": ["notes"]}).ok()
    token = primary.retrying("POST", "/v1/principals/reader/tokens", {}).ok()["token"]
    stored = primary.retrying("POST", "/v1/query", TOTALS, headers={"Idempotency-Key": "k"})
    await_current(standby)
    assert ask(standby, token=token) == stored.ok()["rows"] == [{"n": 100, "cents": 5043}]
    assert standby.retrying("GET", f"/v1/calls/{stored.headers['tallyhost-call-id']}").body == stored.body
    assert "This is the standby of" in standby.cli("status").stdout
    assert standby.metric("standby_lag_seconds", 1) > 0

    for method, path, body, key in [
        ("POST", "/v1/tables/notes/rows", [note(200)], {}),
        ("PUT", "/v1/tables/other", PLAIN, {}),
        ("POST", "/v1/query", TOTALS, {"Idempotency-Key": "new"}),
        ("PUT", "/v1/archive", {"destination": str(tmp_path / "other")}, {}),
    ]:
        refusal = standby.retrying(method, path, body, headers=key)
        assert (refusal.status, refusal.json()["reason"]) == (409, "standby")

    replacement = tmp_path / "notes.csv"
    replacement.write_text("key,n,version,cents\n1,1,0,5\n2,2,0,6\n")
    primary.cli("load", "notes", "--replace", replacement)
    primary.retrying("DELETE", "/v1/principals/reader").ok()
    await_current(standby)
    assert ask(standby) == [{"n": 2, "cents": 11}]
    assert standby.retrying("POST", "/v1/query", TOTALS, token=token).status == 401


def test_a_standby_in_s3_runs_the_services_of_its_primary(start_cluster, s3):
    primary, standby = (start_cluster(nodes=1, partitions=PARTITIONS) for _ in range(2))
    place = s3.place()
    primary.cli("archive", "start", place)
    standby.cli("restore", place, "--follow")
    ledger = Ledger(primary)
    ledger.write()
    await_current(standby)
    assert json.loads(standby.cli("call", "risk/summary", json.dumps(ALL_TIME)).stdout)["count"] == 100
    standby.cli("promote")
    ledger.cluster = standby
    standby.deploy("risk", RISK_SERVICE)
    ledger.write()
    ledger.check()


def test_a_planned_switch_there_and_back_loses_nothing(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    writer = Writer(sites.primary)
    with writer.running():
        writer.goes_on()
        assert "nothing is lost" in sites.standby.cli("promote").stdout
    assert sites.primary.request("POST", "/v1/query", TOTALS).json()["reason"] == "handed_over"
    assert sites.primary.request("GET", "/readyz").status == 503
    with pytest.raises(psycopg.OperationalError, match="FATAL:  this cluster's standby has been promoted"):
        psycopg.connect(sites.primary.pg_url(), user="admin", password=sites.primary.token)
    with Wire(sites.primary.pg_url()) as wire:
        assert wire.log_in("admin", sites.primary.token) == ("E", "57P03")
    writer.check(sites.standby, datetime.now(UTC))

    sites.standby.insert("notes", [note(500)])
    sites.standby.create_table("more", PLAIN)
    sites.standby.cli("archive", "start", tmp_path / "second")
    home = start_cluster(nodes=1, partitions=PARTITIONS)
    home.cli("restore", tmp_path / "second", "--follow")
    sites.standby.insert("notes", [note(501)])
    assert "nothing is lost" in home.cli("promote").stdout
    writer.check(home, datetime.now(UTC))
    assert {500, 501} <= numbers(home)
    home.insert("more", [note(1)])


def test_a_standby_outlasts_faults_and_takes_over_from_a_lost_primary(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path, nodes=3)
    writer = Writer(sites.primary)
    with writer.running():
        for cluster in (sites.standby, sites.primary, sites.standby):
            leader = cluster.await_healthy()["catalog"]["leader"]
            cluster.kill(leader)
            writer.goes_on()
            cluster.start(leader)
        await_current(sites.standby)
        answer = sites.standby.retrying("POST", "/v1/query", NUMBERS)
        as_of = datetime.fromisoformat(answer.headers["tallyhost-as-of"])
        assert {n for n, at in list(writer.rows.items()) if at <= as_of} <= {row["n"] for row in answer.ok()["rows"]}
        sites.primary.kill(*sites.primary.ids)
    assert "may be missing" in sites.standby.cli("promote").stdout
    until = datetime.fromisoformat(sites.standby.status()["standby"]["time"])
    assert until >= as_of
    writer.check(sites.standby, until)
    sites.standby.insert("notes", [note(500)])

    sites.primary.up()
    eventually(lambda: sites.primary.request("GET", "/readyz").json().get("reason") == "handed_over")


@pytest.mark.parametrize("is_away", [False, True])
def test_a_purge_reaches_the_standby_also_if_it_has_dropped_its_logs(start_cluster, tmp_path, is_away):
    sites = Sites(start_cluster, tmp_path, schema=WIDER)
    sites.primary.insert("notes", [note(100, extra=SECRET)])
    await_current(sites.standby)
    assert holders_of(sites.standby, SECRET)
    if is_away:
        sites.standby.down()
    sites.primary.retrying("DELETE", "/v1/tables/notes/rows?key=100").ok()
    sites.primary.insert("notes", [note(101)])
    sites.primary.retrying("POST", "/v1/tables/notes/purge").ok()
    sites.primary.insert("notes", [note(102)])
    if is_away:
        sites.standby.up()
    await_current(sites.standby)
    assert numbers(sites.standby) == {*range(100), 101, 102}
    eventually(lambda: not holders_of(sites.standby, SECRET), "the purge of the standby")


def test_a_standby_passes_over_no_missing_segment_and_refuses_once_it_is_far_behind(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    sites.standby.down()
    for n in (100, 101):
        sites.primary.insert("notes", [note(n)])
        sites.primary.cli("archive", "start", sites.archive)
    sites.primary.down()
    shutil.rmtree(sites.archive / "logs")
    sites.standby.up(limits={"token_lease": "5s"})
    eventually(lambda: "logs/" in sites.standby.status()["standby"]["trouble"], "the cause")
    eventually(lambda: sites.standby.request("POST", "/v1/query", TOTALS).json().get("reason") == "standby_behind")

    sites.primary.up()
    await_current(sites.standby)
    assert numbers(sites.standby) == set(range(102))


def test_a_drill_leaves_the_primary_alone(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    sites.standby.cli("promote", "--without-archive")
    sites.standby.insert("notes", [note(100)])
    sites.primary.insert("notes", [note(101)])
    sites.primary.cli("archive", "stop")
    assert numbers(sites.primary) ^ numbers(sites.standby) == {100, 101}
    assert not (sites.archive / "successor").exists()


def test_a_standby_is_promoted_although_its_archive_is_gone(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    sites.primary.kill(1)
    shutil.rmtree(sites.archive)
    assert "--without-archive" in sites.standby.cli("promote", check=False).stderr
    assert "may be missing" in sites.standby.cli("promote", "--without-archive").stdout
    sites.standby.insert("notes", [note(100)])
    assert numbers(sites.standby) == set(range(101))


def test_only_a_new_cluster_with_as_many_partitions_becomes_a_standby(start_cluster, tmp_path):
    primary = start_cluster(nodes=1, partitions=2)
    primary.cli("archive", "start", tmp_path / "archive")
    other = start_cluster(nodes=1, partitions=3)
    used = start_cluster(nodes=1, partitions=2)
    used.create_table("notes", PLAIN)
    for cluster, cause in [(primary, "own archive"), (other, "the 2 partitions"), (used, "has had tables")]:
        assert cause in cluster.cli("restore", tmp_path / "archive", "--follow", check=False).stderr
    assert "no standby" in used.cli("promote", check=False).stderr

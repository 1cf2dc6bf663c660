"""A standby keeps nothing that its primary has erased, claims no time that it lacks, and refuses only what it must."""

import secrets
from datetime import UTC, datetime, timedelta

import psycopg
import pytest
from archives import PLAIN, WIDER, fast_clock
from harness import Cluster, eventually
from test_standby import PARTITIONS, SECRET, TOTALS, Sites, await_current, holders_of, note, numbers


def owes_purge(cluster: Cluster) -> bool:
    return any("last purge" in one["what"] for one in cluster.status()["problems"])


def purge(sites: Sites) -> None:
    sites.primary.retrying("POST", "/v1/tables/notes/purge").ok()


def await_purge(standby: Cluster) -> None:
    await_current(standby)
    eventually(lambda: not owes_purge(standby), "the standby's purge")


def test_a_fill_takes_an_erased_result_off_the_disks(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    secret = secrets.token_hex(24)
    answer = sites.primary.retrying(
        "POST", "/v1/query", {"sql": f"select '{secret}' as secret"}, headers={"Idempotency-Key": "k"}
    )
    await_current(sites.standby)
    purge(sites)  # It moves the result into files.
    await_purge(sites.standby)
    assert holders_of(sites.standby, secret)
    sites.standby.down()
    sites.primary.cli("erase-result", answer.headers["tallyhost-call-id"])
    purge(sites)
    sites.standby.up()
    await_purge(sites.standby)
    eventually(lambda: not holders_of(sites.standby, secret), "the result to leave the files")


def test_an_owed_purge_outlasts_a_promotion_and_reaches_the_new_archive(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path, nodes=3, schema=WIDER)
    sites.primary.insert("notes", [note(100, extra=SECRET)])
    await_current(sites.standby)
    sites.standby.stop(3)
    sites.primary.retrying("DELETE", "/v1/tables/notes/rows?key=100").ok()
    purge(sites)
    await_current(sites.standby)
    sites.standby.cli("promote")
    assert owes_purge(sites.standby)
    sites.standby.cli("archive", "start", tmp_path / "second")
    sites.standby.start(3)
    eventually(lambda: not owes_purge(sites.standby), "the purge")
    assert not holders_of(sites.standby, SECRET)
    sites.standby.cli("archive", "stop")
    assert not [
        file for file in (tmp_path / "second").rglob("*") if file.is_file() and SECRET.encode() in file.read_bytes()
    ]


def test_purges_of_a_quiet_primary_cost_no_fill(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    rounds = 4
    for _ in range(rounds):
        await_purge(sites.standby)
        purge(sites)
    await_purge(sites.standby)
    assert numbers(sites.standby) == set(range(100))
    # The primary's own upkeep may write to a log just before a purge.
    assert sites.standby.log(1).count("is being filled from base") - 1 < rounds


def test_a_rescue_of_the_standby_closes_no_table(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path, nodes=3)
    sites.standby.kill(2, 3)
    for node in (2, 3):
        sites.standby.wipe(node)
        sites.standby.start(node)
    sites.standby.cli("declare-lost", 2, 3, "--yes", "--keep-tokens")
    await_current(sites.standby)
    assert "nothing is lost" in sites.standby.cli("promote").stdout
    assert sites.standby.status()["guarded_tables"] == []


def test_a_standby_lists_sources_and_tells_a_driver_what_it_is(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    (tmp_path / "more.csv").write_text("key,n,version,cents\n100,100,0,5\n")
    sites.primary.cli("load", "notes", tmp_path / "more.csv")
    await_current(sites.standby)

    def role_of(cluster: Cluster) -> tuple[object, ...]:
        with psycopg.connect(cluster.pg_url(), user="admin", password=cluster.token) as session:
            told = session.execute("select pg_is_in_recovery()").fetchone()
            return session.info.parameter_status("in_hot_standby"), told

    assert (role_of(sites.primary), role_of(sites.standby)) == (("off", (False,)), ("on", (True,)))
    assert b"more.csv" in sites.standby.retrying("GET", "/v1/tables/notes/sources").body
    assert "STAGE" in sites.standby.cli("query", TOTALS["sql"], "--explain").stdout
    sites.standby.cli("promote")
    assert role_of(sites.standby) == ("off", (False,))
    eventually(lambda: sites.primary.request("GET", "/readyz").status == 503)
    with pytest.raises(psycopg.OperationalError, match=r"FATAL: +this cluster's standby has been promoted"):
        role_of(sites.primary)


def test_a_primary_with_a_fast_clock_gives_no_time_in_the_future(start_cluster, tmp_path):
    standby = start_cluster(nodes=1, partitions=PARTITIONS)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", fast_clock(tmp_path, int(timedelta(hours=1).total_seconds())))
        primary = start_cluster(nodes=1, partitions=PARTITIONS)
    primary.create_table("notes", PLAIN)
    primary.cli("archive", "start", tmp_path / "archive")
    standby.cli("restore", tmp_path / "archive", "--follow")
    primary.insert("notes", [note(1)])
    await_current(standby)
    answer = standby.retrying("POST", "/v1/query", TOTALS)
    assert datetime.fromisoformat(answer.headers["tallyhost-as-of"]) <= datetime.now(UTC)
    assert answer.ok()["rows"][0]["n"] == 1

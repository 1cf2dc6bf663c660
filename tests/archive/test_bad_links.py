"""A standby and an archive bear with links that are slow, or that break and come back."""

import collections
import contextlib
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from archives import WIDER
from conftest import StartCluster
from harness import Cluster, eventually
from object_server import ObjectServer
from slow_link import SlowLink
from test_archive import archived, restored
from test_archive import note as archived_note
from test_archive_ownership import adopted
from test_promotion import MB, FarSites
from test_standby import Sites, await_current, note, numbers

NEVER = float("inf")
PACED_READS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t size, off_t at) {
  char link[64], path[512] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/archive/logs/")) usleep(size * 2);
  return syscall(SYS_pread64, fd, to, size, at);
}
ssize_t pread64(int fd, void* to, size_t size, off_t at) { return pread(fd, to, size, at); }
"""


@pytest.fixture
def sites(start_cluster: StartCluster, s3: ObjectServer, tmp_path: Path) -> Iterator[FarSites]:
    with contextlib.ExitStack() as stack:
        yield FarSites(start_cluster, s3, tmp_path, stack)


def await_failure(sites: FarSites) -> None:
    eventually(lambda: "held up: cannot GET" in sites.standby.log(1), "the standby to give up a request")


def test_an_earlier_outage_does_not_cut_a_promotion_short(sites):
    sites.far.breaks_at_bytes = 0
    await_failure(sites)
    sites.write(6 * MB, key=1)
    sites.await_archive()
    sites.primary.kill(1)
    time.sleep(15)  # The length of the outage.
    sites.far.bytes_a_second = MB
    before, sites.far.breaks_at_bytes = sites.far.fetched_bytes, NEVER
    eventually(lambda: sites.far.fetched_bytes > before + MB / 2, "the link to be in use")
    sites.standby.cli("promote", "--without-archive")
    assert numbers(sites.standby) == sites.notes


def test_a_link_that_breaks_does_not_cost_the_backlog(sites):
    sites.standby.down()
    sites.near.is_up.clear()
    for _ in range(12):
        sites.write(4 * MB)
    sites.near.is_up.set()
    sites.await_archive()
    sites.far.fetched_bytes, sites.far.breaks_at_bytes = 0, 45 * MB
    sites.far.bytes_a_second = 20 * MB
    sites.standby.up()
    await_failure(sites)
    sites.far.breaks_at_bytes = NEVER
    await_current(sites.standby)
    assert numbers(sites.standby) == sites.notes
    assert sites.far.fetched_bytes < 85 * MB


def test_a_segment_arrives_though_the_link_never_carries_it_whole(sites):
    sites.standby.down()
    sites.write(12 * MB, key=1)
    sites.await_archive()
    sites.far.fetched_bytes, sites.far.breaks_at_bytes = 0, 4 * MB
    sites.standby.up()
    for outage in range(1, 3):
        eventually(lambda: sites.far.fetched_bytes >= sites.far.breaks_at_bytes, "the link to break")
        time.sleep(4 if outage == 1 else 0.5)  # Longer and shorter than a node repeats a request.
        sites.far.breaks_at_bytes += 5 * MB
    eventually(lambda: numbers(sites.standby) == sites.notes or sites.far.fetched_bytes >= 14 * MB, "the rows")
    assert numbers(sites.standby) == sites.notes


def test_a_slow_folder_is_not_taken_for_a_silent_one(start_cluster, tmp_path):
    both = Sites(start_cluster, tmp_path, schema=WIDER)
    both.standby.down()
    draw = random.Random(1)
    both.primary.insert("notes", [note(n, key=1, extra=draw.randbytes(2000).hex()) for n in range(100, 1600)])
    both.primary.cli("archive", "start", both.archive)
    both.primary.kill(1)
    library = tmp_path / "paced.so"
    subprocess.run(
        ["clang-19", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=PACED_READS, text=True, check=True
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        both.standby.up()
    both.standby.cli("promote", "--without-archive")
    assert numbers(both.standby) == set(range(1600))


def test_a_planned_switch_hears_a_primary_whose_link_has_just_become_congested(sites, s3):
    sites.near.request_delay_s = 4
    sites.write(0)
    sites.standby.retrying("POST", "/v1/standby/promotion").ok()
    eventually(lambda: s3.files().get_file_info(f"{sites.place[5:]}/handed-over").is_file, "the primary's answer")
    sites.near.request_delay_s = 0
    sites.switch()


def test_the_logs_are_kept_through_a_round_that_takes_long(start_cluster, s3, monkeypatch):
    with SlowLink(s3.environment["AWS_ENDPOINT_URL_S3"]) as link:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", link.url)
        cluster = start_cluster(nodes=1, partitions=1, limits={"log_keep_bytes": "8MiB", "log_segment_bytes": "1MiB"})
        cluster.create_table("notes", WIDER)
        cluster.cli("archive", "start", place := s3.place())
        link.bytes_a_second = MB / 5
        rows = [note(n, extra="x" * 4000) for n in range(1000)]
        cluster.insert("notes", rows)
        time.sleep(12)  # Of the 20 s that this round takes.
        for version in range(1, 9):
            cluster.insert("notes", [{**row, "n": row["n"] + 1000 * version} for row in rows])
        time.sleep(3)
        link.bytes_a_second = NEVER
        cluster.cli("archive", "start", place)
        assert "the archive has lost" not in cluster.log(1)


@pytest.mark.xfail(reason="each of a restore's passes and threads reads them", raises=AssertionError, strict=True)
def test_a_restore_fetches_no_segment_more_than_twice(start_cluster, s3, monkeypatch):
    source = archived(start_cluster, place := s3.place())
    source.insert("notes", [archived_note(1)])
    source.cli("archive", "stop")
    with SlowLink(s3.environment["AWS_ENDPOINT_URL_S3"]) as link:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", link.url)
        restored(start_cluster, place)
    fetched = collections.Counter(one.split()[1] for one in link.requests if b"/logs/" in one.split()[1])
    assert max(fetched.values()) <= 2


def abandon_in_an_outage(both: Sites) -> Path:
    both.archive.rename(away := both.archive.with_name("away"))
    both.primary.cli("archive", "stop", "--abandon")
    return away


def test_an_archive_that_was_stopped_in_an_outage_says_so_when_it_is_back(start_cluster, tmp_path):
    both = Sites(start_cluster, tmp_path)
    abandon_in_an_outage(both).rename(both.archive)
    eventually((both.archive / "stopped").exists, "the mark")
    assert "has stopped this archive" in both.standby.cli("promote", check=False).stderr


def test_the_mark_of_a_stop_outlasts_a_restart(start_cluster, tmp_path):
    both = Sites(start_cluster, tmp_path)
    away = abandon_in_an_outage(both)
    both.primary.down()
    away.rename(both.archive)
    both.primary.up()
    assert "has stopped this archive" in both.standby.cli("promote", check=False).stderr


def test_the_mark_of_a_stop_outlasts_the_node_that_took_the_command(start_cluster, tmp_path):
    source = archived(start_cluster, folder := tmp_path / "archive", nodes=3)
    folder.rename(away := tmp_path / "away")
    source.retrying("DELETE", "/v1/archive", headers={"Tallyhost-Abandon": "1"}, node=1).ok()
    source.kill(1)
    away.rename(folder)
    eventually((folder / "stopped").exists, "the mark")


def test_a_local_copy_never_marks_its_originals_archive(start_cluster, tmp_path):
    source = archived(start_cluster, tmp_path / "archive")
    source.down()
    shutil.copytree(source.dir, tmp_path / "copy")
    with contextlib.closing(Cluster(tmp_path / "copy")) as copy:
        copy.up().down()
        copy.up().insert("notes", [archived_note(1)])
    assert not (tmp_path / "archive" / "stopped").exists()


def test_a_paused_archive_leaves_one_primary(start_cluster, tmp_path):
    both = Sites(start_cluster, tmp_path)
    both.primary.down()
    shutil.copytree(both.primary.dir, tmp_path / "moved")
    with adopted(tmp_path / "moved") as moved:
        moved.insert("notes", [note(100)])
        answer = both.standby.retrying("POST", "/v1/standby/promotion")
        if answer.status == 200:  # The answer to the inquiry came late.
            eventually(lambda: "paused it" in both.standby.status()["standby"]["trouble"], "the promotion to wait")
        else:
            assert answer.json()["reason"] == "archive_stopped" and not (both.archive / "successor").exists()
        assert both.standby.retrying("POST", "/v1/tables/notes/rows", [note(101)]).status == 409
        moved.cli("archive", "start", both.archive, check=False)
        await_current(both.standby)
        assert "nothing is lost" in both.standby.cli("promote").stdout
        assert numbers(both.standby) == set(range(101))


def test_a_planned_switch_outwaits_any_congestion(sites):
    sites.near.is_up.clear()
    sites.write(0)
    assert sites.standby.cli("promote", check=False).returncode != 0 or numbers(sites.standby) == sites.notes
    sites.near.is_up.set()
    sites.write(0)
    sites.await_archive()  # Nothing has stopped.
    sites.switch()


@pytest.mark.parametrize("then_dies", [False, True])
def test_a_planned_switch_waits_for_a_running_primary_whose_link_stalls_after_the_request(sites, then_dies):
    sites.write(0)
    await_current(sites.standby)
    archived_notes = set(sites.notes)
    sites.far.request_delay_s = 0.5  # So the mark comes well after the request's answer.
    sites.standby.retrying("POST", "/v1/standby/promotion").ok()
    sites.near.is_up.clear()
    sites.far.request_delay_s = 0
    if sites.primary.request("POST", "/v1/tables/notes/rows", [note(1000)]).status != 200:
        sites.near.is_up.set()
        pytest.skip("the primary had handed over before its link stalled")
    sites.notes.add(1000)
    eventually(lambda: sites.standby.status()["standby"]["trouble"] or has_ended(sites), "a long silence")
    assert "still runs" in sites.standby.status()["standby"]["trouble"]
    if not then_dies:
        sites.near.is_up.set()
        return sites.switch()
    sites.primary.kill(1)
    assert "may be missing" in sites.standby.cli("promote").stdout
    assert numbers(sites.standby) == archived_notes


@pytest.mark.xfail(reason="it is as silent as a dead primary", raises=AssertionError, strict=True)
def test_a_planned_switch_outwaits_a_primary_that_it_cannot_ask(sites, tmp_path):
    sites.primary.down()
    sites.near.is_up.clear()
    with contextlib.closing(Cluster(sites.primary.dir.rename(tmp_path / "moved"))) as moved:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL_S3", sites.near.url)
            moved.up().insert("notes", [note(1)])  # At other ports than the standby knows.
        refused = sites.standby.cli("promote", check=False).returncode != 0
        sites.near.is_up.set()
        assert refused or numbers(sites.standby) == {1}


def has_ended(sites: FarSites) -> bool:
    return bool(sites.standby.status()["standby"]["state"] == "promoted")


def test_a_primary_is_heard_over_tls_with_another_authority(start_cluster, tmp_path):
    primary, standby = start_cluster(nodes=1, partitions=1, tls=True), start_cluster(nodes=1, partitions=1)
    primary.cli("archive", "start", folder := tmp_path / "archive")
    standby.cli("restore", folder, "--follow")
    primary.cli("archive", "stop")
    (folder / "stopped").unlink()
    assert standby.cli("promote", check=False).returncode != 0
    assert not (folder / "successor").exists()


@pytest.mark.parametrize("fault", ["stalls", "fails"])
def test_the_logs_are_kept_through_a_short_outage(start_cluster, s3, monkeypatch, fault):
    with SlowLink(s3.environment["AWS_ENDPOINT_URL_S3"]) as link:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", link.url)
        cluster = start_cluster(nodes=1, partitions=1, limits={"log_keep_bytes": "8MiB", "log_segment_bytes": "1MiB"})
        cluster.create_table("notes", WIDER)
        cluster.cli("archive", "start", place := s3.place())
        rows = [note(n, extra="x" * 4000) for n in range(1000)]
        link.is_up.clear() if fault == "stalls" else setattr(link, "breaks_at_bytes", 0)
        time.sleep(12)  # Longer than the nodes wait for a reader's next round.
        for version in range(5):
            cluster.insert("notes", [{**row, "n": row["n"] + 1000 * version} for row in rows])
        time.sleep(2)
        link.breaks_at_bytes = NEVER
        link.is_up.set()
        cluster.cli("archive", "start", place)
        assert "the archive has lost" not in cluster.log(1)

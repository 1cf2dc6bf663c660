"""A planned switch loses nothing on any link, and any other promotion gives one whole state."""

import itertools
import random
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

import pytest
from archives import EXPIRING, PLAIN, QUICK_EXPIRY, WIDER
from conftest import StartCluster
from harness import eventually
from object_server import ObjectServer
from slow_link import SlowLink
from test_standby import PARTITIONS, Sites, Writer, ask, await_current, note, numbers
from traffic import Ledger

PRICES = 60
MB = 1_000_000


class FarSites:
    """Each has a link of its own to the archive. `notes` only grows, and `prices` is replaced."""

    def __init__(self, start_cluster: StartCluster, s3: ObjectServer, folder: Path, stack: ExitStack) -> None:
        self._folder = folder
        self.near, self.far = (stack.enter_context(SlowLink(s3.environment["AWS_ENDPOINT_URL_S3"])) for _ in range(2))
        self._patch = stack.enter_context(pytest.MonkeyPatch.context())
        self._patch.setenv("AWS_ENDPOINT_URL_S3", self.near.url)
        self.primary = start_cluster(nodes=1, partitions=PARTITIONS)
        self._patch.setenv("AWS_ENDPOINT_URL_S3", self.far.url)
        self.standby = start_cluster(nodes=1, partitions=PARTITIONS)
        self._numbers = itertools.count()
        self.notes: set[int] = set()
        self.edition = 0
        self.primary.create_table("notes", WIDER)
        self.primary.create_table("prices", PLAIN)
        self.replace()
        self.place = s3.place()
        self.primary.cli("archive", "start", self.place)
        self.standby.cli("restore", self.place, "--follow")

    def write(self, size_bytes: int, **more: object) -> None:
        rows = [note(next(self._numbers), extra="x" * 4000, **more) for _ in range(size_bytes // 4000 + 1)]
        self.primary.insert("notes", rows)
        self.notes |= {one["n"] for one in rows}

    def replace(self) -> None:
        self.edition += 1
        file = self._folder / f"prices-{self.edition}.csv"
        file.write_text("key,n,version,cents\n" + "".join(f"{n},0,{self.edition},0\n" for n in range(PRICES)))
        self.primary.cli("load", "prices", "--replace", file)

    def purge(self) -> None:
        self.primary.retrying("POST", "/v1/tables/notes/purge").ok()

    def await_archive(self) -> None:
        self.primary.cli("archive", "start", self.place)

    def promoted_edition(self) -> int:
        [found] = ask(self.standby, {"sql": "select version, count(*) as n from prices group by 1"})
        assert found["n"] == PRICES
        return found["version"]

    def switch(self) -> None:
        assert "nothing is lost" in self.standby.cli("promote").stdout
        assert (numbers(self.standby), self.promoted_edition()) == (self.notes, self.edition)
        assert self.primary.request("GET", "/readyz").json()["reason"] == "handed_over"
        self.standby.insert("notes", [note(-1)])


@pytest.fixture
def sites(start_cluster: StartCluster, s3: ObjectServer, tmp_path: Path) -> Iterator[FarSites]:
    with ExitStack() as stack:
        yield FarSites(start_cluster, s3, tmp_path, stack)


@pytest.mark.parametrize("is_planned", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_a_promotion_over_a_slow_link_at_a_random_moment_matches_a_model(sites, seed, is_planned):
    draw = random.Random(seed)
    sites.far.bytes_a_second = draw.choice([0.5, 1, 2]) * MB
    changes = [lambda: sites.write(draw.randrange(3 * MB)), lambda: sites.write(0), sites.replace]
    for _ in range(draw.randrange(4, 10)):
        draw.choice([*changes, sites.purge] if is_planned else changes)()
    if is_planned:
        return sites.switch()

    sites.await_archive()
    moment_bytes = draw.random() * len(sites.notes) * 4000
    eventually(lambda: sites.far.fetched_bytes >= moment_bytes, "that moment")
    shown = numbers(sites.standby)
    sites.primary.kill(1)
    sites.far.sever()
    sites.standby.cli("promote", "--without-archive")
    assert shown <= numbers(sites.standby) <= sites.notes
    assert 1 <= sites.promoted_edition() <= sites.edition


@pytest.mark.parametrize("seed", range(4))
def test_a_switch_under_writes_whose_primary_loses_its_link_at_a_random_moment_matches_a_model(sites, seed):
    draw = random.Random(seed)
    is_stall, begins_s = seed % 2 == 0, draw.uniform(-1, 0) if seed < 2 else draw.uniform(0, 2)
    sites.far.request_delay_s = draw.uniform(0.05, 0.15)
    writer = Writer(sites.primary)
    writer.rows.clear()

    def congest() -> None:
        time.sleep(max(begins_s, 0))
        sites.near.is_up.clear() if is_stall else setattr(sites.near, "request_delay_s", 11)
        time.sleep(draw.uniform(22, 25))  # Longer than a dead primary is waited for.
        sites.near.request_delay_s = 0
        sites.near.is_up.set()

    with writer.running(), ThreadPoolExecutor(1) as pool:
        writer.goes_on()
        congestion = pool.submit(congest)
        time.sleep(max(-begins_s, 0))
        ended = sites.standby.cli("promote", check=False)
        if ended.returncode != 0:
            assert "Nothing has been stopped" in ended.stderr
            congestion.result()
            sites.await_archive()
            writer.goes_on()
            ended = sites.standby.cli("promote")
        assert sites.primary.request("POST", "/v1/tables/notes/rows", [note(-1)]).status == 503
    assert "nothing is lost" in ended.stdout
    writer.check(sites.standby, datetime.now(UTC))
    assert sites.promoted_edition() == sites.edition


def test_a_planned_switch_outwaits_a_read_that_takes_longer_than_a_primary_may_be_silent(sites):
    sites.far.bytes_a_second = MB / 2
    sites.write(6 * MB, key=1)
    sites.await_archive()
    sites.switch()


def test_a_planned_switch_waits_for_the_fill_that_a_purge_makes_necessary(sites):
    sites.far.is_up.clear()
    sites.write(0)
    sites.purge()
    sites.write(0)
    sites.far.bytes_a_second = 20_000  # The request overtakes the fill.
    sites.far.is_up.set()
    if "still being filled" in (first := sites.standby.cli("promote", check=False)).stderr:
        sites.write(0)  # Nothing has stopped.
        sites.far.bytes_a_second = 100 * MB
        await_current(sites.standby)
    else:
        first.check_returncode()
    sites.switch()


def test_a_lost_archive_leaves_no_part_of_a_replacement(sites, s3):
    sites.near.is_up.clear()
    sites.replace()
    for _ in range(12):
        sites.write(4 * MB)
    sites.far.is_up.clear()
    sites.near.is_up.set()
    sites.await_archive()
    sites.primary.kill(1)
    sites.standby.down()
    import pyarrow.fs

    segments = s3.files().get_file_info(pyarrow.fs.FileSelector(f"{sites.place[5:]}/logs", recursive=True))
    last = max((one for one in segments if (one.size or 0) > MB), key=lambda one: int(one.base_name))
    s3.files().delete_file(last.path)
    sites.far.is_up.set()
    sites.standby.up()
    eventually(lambda: "logs/" in sites.standby.status()["standby"]["trouble"], "the missing segment")
    sites.standby.cli("promote", "--without-archive")
    assert sites.promoted_edition() in (1, 2)


def test_a_missing_segment_after_a_point_blocks_no_promotion_without_the_archive(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    await_current(sites.standby)
    sites.standby.down()
    for n in (100, 101):
        before = set(sites.archive.glob("logs/*/*/*"))
        epoch = int(sites.primary.retrying("POST", "/v1/tables/notes/rows", [note(n)]).headers["tallyhost-epoch"])
        # Not by `archive start`: a change of the catalog would have the standby store its cursor.
        eventually(lambda epoch=epoch: (sites.primary.status()["archive"]["epoch"] or 0) >= epoch, "the archive")
    sites.primary.kill(1)
    for segment in set(sites.archive.glob("logs/*/*/*")) - before:
        segment.unlink()
    sites.standby.up()
    sites.standby.retrying("POST", "/v1/standby/promotion", {"without_archive": True}).ok()
    eventually(lambda: sites.standby.status()["standby"]["state"] == "promoted", "the promotion")
    assert numbers(sites.standby) == set(range(101))


def test_a_primary_that_confirms_writes_without_its_catalog_is_not_taken_for_dead(start_cluster, tmp_path):
    primary = start_cluster(nodes=7, partitions=1, limits={"token_lease": "10min"})
    standby = start_cluster(nodes=1, partitions=1)
    primary.cli("archive", "start", tmp_path / "archive")
    standby.cli("restore", tmp_path / "archive", "--follow")
    primary.kill(*primary.await_healthy()["catalog"]["replicas"])
    assert "the primary still runs" in standby.cli("promote", check=False).stderr


def test_a_backlog_is_fetched_once_and_only_beginnings_are_read_ahead(sites):
    sites.far.is_up.clear()
    for _ in range(12):
        sites.write(5 * MB, key=1)
    sites.await_archive()
    sites.standby.down()
    sites.far.is_up.set()
    sites.far.fetched_bytes = 0
    sites.standby.up()
    await_current(sites.standby)
    assert numbers(sites.standby) == sites.notes
    assert sites.far.fetched_bytes < 70 * MB
    assert all(b"\r\nRange: bytes=" in one for one in sites.far.requests if re.match(rb"GET \S+/logs/", one))


def test_a_stopped_archive_needs_the_flag_and_then_gives_all_that_it_has(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    sites.standby.down()
    sites.primary.insert("notes", [note(100)])
    sites.primary.cli("archive", "stop")
    sites.standby.up()
    assert "has stopped this archive" in sites.standby.cli("promote", check=False).stderr
    assert not (sites.archive / "successor").exists()
    sites.standby.cli("promote", "--without-archive")
    assert numbers(sites.standby) == set(range(101))


def test_an_archive_that_is_started_again_allows_a_planned_switch(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    sites.primary.cli("archive", "stop")
    sites.primary.insert("notes", [note(100)])
    sites.primary.cli("archive", "start", sites.archive)
    await_current(sites.standby)
    assert "nothing is lost" in sites.standby.cli("promote").stdout
    assert numbers(sites.standby) == set(range(101))


def test_only_one_of_two_standbys_is_promoted(sites, start_cluster):
    rivals = [sites.standby, start_cluster(nodes=1, partitions=PARTITIONS)]
    rivals[1].cli("restore", sites.place, "--follow")
    sites.far.bytes_a_second = 50_000  # So that both look before either writes.
    with ThreadPoolExecutor() as pool:
        ended = list(pool.map(lambda one: one.cli("promote", check=False), rivals))
    assert sorted("another standby" in one.stderr for one in ended if one.returncode) == [True]
    statuses = [one.retrying("POST", "/v1/tables/notes/rows", [note(1)]).status for one in rivals]
    assert sorted(statuses) == [200, 409]


def test_no_primary_is_stopped_beside_the_claim_of_another_standby(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    (claim := sites.archive / "claims" / ("0" * 16)).parent.mkdir()
    claim.touch()
    sites.standby.retrying("POST", "/v1/standby/promotion").ok()
    assert not (sites.archive / "successor").exists()
    eventually(lambda: "another standby" in sites.standby.status()["standby"]["trouble"], "the claim to be seen")
    sites.primary.insert("notes", [note(100)])
    claim.unlink()
    assert "nothing is lost" in sites.standby.cli("promote").stdout
    assert numbers(sites.standby) == set(range(101))


@pytest.mark.uncached
def test_a_failing_compile_stops_no_primary_and_blocks_no_promotion(start_cluster, tmp_path):
    sites = Sites(start_cluster, tmp_path)
    sites.standby.down()
    sites.standby.up(limits={"compile_timeout": "10ms"})
    Ledger(sites.primary)
    eventually(lambda: "service risk" in sites.standby.status()["standby"]["trouble"], "the compile to fail")
    sites.standby.retrying("POST", "/v1/standby/promotion").ok()
    sites.standby.cli("promote", "--without-archive")
    assert numbers(sites.standby) == set(range(100))
    assert not (sites.archive / "successor").exists()


def test_a_planned_switch_keeps_the_expiry_held_back(start_cluster: StartCluster, tmp_path: Path):
    first, primary, standby = (start_cluster(nodes=1, partitions=1, limits=QUICK_EXPIRY) for _ in range(3))
    first.create_table("notes", EXPIRING)
    first.cli("backup", tmp_path / "backup")
    primary.cli("restore", tmp_path / "backup")
    primary.cli("archive", "start", tmp_path / "archive")
    standby.cli("restore", tmp_path / "archive", "--follow")
    assert "nothing is lost" in standby.cli("promote").stdout
    assert "No row expires" in standby.cli("status", check=False).stdout

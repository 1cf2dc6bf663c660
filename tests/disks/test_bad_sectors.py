"""A node gives up files that it cannot read, or has set aside, only once its peers hold every group."""

import errno
import shutil
import time
from pathlib import Path

import pytest
from conftest import StartCluster
from failing_calls import FailingCalls
from harness import ROOT, Cluster, eventually, tallyhost
from test_disk_errors import NOTES, ask, checkpoint, set_aside, with_a_result_in_files, with_rows_in_files


@pytest.fixture(scope="module")
def noise(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("noise")
    shutil.copy(ROOT / "tests" / "services" / "noise.cc", folder)
    tallyhost("build", folder, "--output", folder / "service.wasm")
    return folder / "service.wasm"


@pytest.fixture
def calls(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> FailingCalls:
    return FailingCalls(tmp_path, monkeypatch)


def await_verdicts(cluster: Cluster, *nodes: int) -> None:
    """Waits until each node has found its bad sector and weighed giving its store up, and for some more such rounds."""
    eventually(lambda: all("has a bad sector, and stays" in cluster.log(node) for node in nodes), "each node's verdict")
    time.sleep(4)


def note(cluster: Cluster, key: int) -> object:
    return cluster.retrying("GET", f"/v1/tables/notes/rows?key={key}").ok()["rows"]


def test_a_result_store_whose_manifest_cannot_be_read_is_repaired(
    noise: Path, calls: FailingCalls, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(partitions=1)
    first = with_a_result_in_files(cluster, noise)
    cluster.stop(1)
    with calls.failing("open", errno.EIO, max((cluster.data_dir(1) / "results").glob("MANIFEST-*"))):
        cluster.start(1)
        eventually((cluster.data_dir(1) / "results.damaged").exists, "the store to be set aside")
    cluster.await_healthy()
    assert ask(cluster, 0).body == first.body


def test_a_result_store_stays_while_a_peer_is_away(
    noise: Path, calls: FailingCalls, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(partitions=1)
    first = with_a_result_in_files(cluster, noise)
    cluster.stop(1)
    cluster.stop(2)
    with calls.failing("read", errno.EIO, cluster.data_dir(1) / "results" / "*.sst"):
        cluster.start(1)
        await_verdicts(cluster, 1)
        assert not set_aside(cluster)
        cluster.start(2)
        eventually((cluster.data_dir(1) / "results.damaged").exists, "the store to be set aside")
    cluster.await_healthy()
    assert ask(cluster, 0).body == first.body


@pytest.mark.parametrize("unreadable", ["123", "12"])
def test_no_result_store_is_set_aside_while_most_have_bad_sectors(
    noise: Path, calls: FailingCalls, start_cluster: StartCluster, unreadable: str
) -> None:
    cluster = start_cluster(partitions=1)
    first = with_a_result_in_files(cluster, noise)
    cluster.down()
    with calls.failing("read", errno.EIO, f"*/node-[{unreadable}]/results/*.sst"):
        for node in cluster.ids:
            cluster.start(node)
        await_verdicts(cluster, *map(int, unreadable))
        assert not set_aside(cluster)
    assert ask(cluster, 0).headers["tallyhost-call-id"] == first.headers["tallyhost-call-id"]
    assert not set_aside(cluster)


@pytest.mark.parametrize("unreadable", ["[123]", "[12]"])
def test_no_log_is_set_aside_while_most_cannot_be_read(
    calls: FailingCalls, start_cluster: StartCluster, unreadable: str
) -> None:
    cluster = with_rows_in_files(start_cluster(partitions=1))
    cluster.down()
    with calls.failing("read", errno.EIO, f"*/node-{unreadable}/log/*.log"):
        assert tallyhost("cluster", "up", "--dir", cluster.dir, check=False).returncode != 0
    assert all("asks whether the others hold" in cluster.log(int(node)) for node in unreadable.strip("[]"))
    assert not set_aside(cluster)
    assert note(cluster.up(), 8) == [{"key": 8, "text": "note-8"}]


def test_a_running_node_outlasts_a_time_in_which_its_log_cannot_be_read(
    calls: FailingCalls, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(partitions=1, limits={"cached_entry_bytes": "1KiB"})
    cluster.create_table("notes", NOTES)
    checkpoint(cluster)
    cluster.stop(3)
    for key in range(50):
        cluster.insert("notes", [{"key": key, "text": "x" * 4000}])
    with calls.failing("read", errno.EIO, "*/node-[12]/log/*.log"):
        cluster.start(3)
        eventually(lambda: "Input/output error" in cluster.log(1) + cluster.log(2), "a leader to meet the error")
    assert cluster.running(1) and cluster.running(2)
    cluster.await_healthy()


@pytest.mark.parametrize("reason", ["a fork", "an absent peer"])
def test_what_was_set_aside_stays_if_it_may_be_needed(start_cluster: StartCluster, reason: str) -> None:
    cluster = start_cluster(partitions=1, limits={"scrub_interval": "1s"})
    if reason == "a fork":
        (cluster.data_dir(3) / "forked").touch()
    else:
        cluster.stop(2)
    (old := cluster.data_dir(3) / "groups.old").mkdir()
    time.sleep(12)  # Two looks.
    assert old.exists()

"""`backup` and `restore` on real clusters, with nodes and commands that fail half way."""

import ctypes
import random
import shutil
import stat
from types import SimpleNamespace

import pytest
from conftest import clusters_in
from harness import RISK_SERVICE, eventually, tallyhost
from relay import relay
from traffic import ALL_TIME, Ledger, Traffic, activity_row

NOTES = {
    "columns": [{"name": "key", "type": "int64"}, {"name": "n", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "key",
    "primary_key": ["key", "n"],
}
REPLACE = "/v1/tables/notes/rows?on_conflict=replace"
LISTINGS = ("/v1/tables", "/v1/services", "/v1/services/risk")


def notes(cluster, key):
    rows = cluster.retrying("GET", f"/v1/tables/notes/rows?key={key}&limit=100000").ok()["rows"]
    return sorted(rows, key=lambda row: row["n"])


def keyed_write(cluster, token, text="first"):
    row = {"key": 2, "n": 0, "text": text}
    return cluster.retrying("POST", REPLACE, [row], token=token, headers={"Idempotency-Key": "write"})


def published(cluster, token, count=60):
    """Enough keys to reach nearly every result group."""
    calls = [cluster.call("risk/summary", ALL_TIME, key=f"call-{number}", token=token) for number in range(count)]
    return [(call.status, call.headers["tallyhost-call-id"], call.body) for call in calls]


def through(url, cluster, *arguments):
    return tallyhost(*arguments, "--url", url, "--token", cluster.token, check=False)


def refusal(cluster, *arguments):
    done = cluster.cli(*arguments, check=False)
    assert done.returncode == 1
    return done.stderr


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    """The backup of a cluster that is gone, and what that cluster answered."""
    folder = tmp_path_factory.mktemp("saved")
    with clusters_in(folder) as start:
        cluster = start()
        cluster.create_table("dropped", NOTES)
        cluster.retrying("DELETE", "/v1/tables/dropped").ok()
        Ledger(cluster).write(1000)
        cluster.retrying("PUT", "/v1/services/risk", RISK_SERVICE.read_bytes() + b"\0\2\1x").ok()
        cluster.create_table("notes", NOTES)
        # One partition that takes several steps of a restore, with blocks that span two.
        noise = random.Random(1)
        cluster.insert("notes", ({"key": 1, "n": n, "text": noise.randbytes(2000).hex()} for n in range(4000)))
        cluster.retrying("POST", "/v1/tables/notes/deletions", [{"key": 1, "n": n} for n in range(0, 4000, 99)]).ok()
        extra = {"name": "extra", "type": "int32", "nullable": True}
        cluster.create_table("notes", {**NOTES, "columns": [*NOTES["columns"], extra]})
        cluster.retrying("PUT", "/v1/principals/app", {"call": ["risk"], "write": ["notes"]}).ok()
        token = cluster.retrying("POST", "/v1/principals/app/tokens").ok()["token"]
        written = keyed_write(cluster, token).ok()
        cluster.retrying("POST", REPLACE, [{"key": 2, "n": 0, "text": "second", "extra": 7}]).ok()
        for node in cluster.ids:  # Elections, so that call ids are ahead of a new cluster's.
            cluster.stop(node)
            cluster.start(node)
            cluster.await_healthy()
        calls = published(cluster, token)
        cluster.insert("activity", [activity_row(1001)])
        cluster.cli("backup", folder / "backup")
        return SimpleNamespace(
            folder=folder / "backup",
            admin=cluster.token,
            token=token,
            written=written,
            calls=calls,
            notes={key: notes(cluster, key) for key in (1, 2)},
            listings=[cluster.retrying("GET", path).ok() for path in LISTINGS],
        )


def assert_restored(cluster, saved):
    assert [cluster.retrying("GET", path, token=saved.admin).ok() for path in LISTINGS] == saved.listings
    assert published(cluster, saved.token) == saved.calls
    assert cluster.retrying("GET", f"/v1/calls/{saved.calls[0][1]}", token=saved.token).body == saved.calls[0][2]
    assert keyed_write(cluster, saved.token).ok() == saved.written
    assert keyed_write(cluster, saved.token, "another").status == 422
    assert {key: notes(cluster, key) for key in (1, 2)} == saved.notes
    assert cluster.retrying("GET", "/v1/principals", token=saved.token).status == 403
    summary = cluster.call("risk/summary", ALL_TIME).ok()
    assert (summary["count"], summary["sum"]) == (1001, 1001 * 1002 // 2)


@pytest.mark.parametrize("nodes", [1, pytest.param(5, marks=pytest.mark.smoke)])
def test_everything_comes_back_on_another_number_of_nodes_and_life_goes_on(start_cluster, saved, nodes):
    cluster = start_cluster(nodes=nodes)
    cluster.cli("restore", saved.folder, "--keep-tokens")
    assert_restored(cluster, saved)
    cluster.kill(*cluster.ids)
    cluster.up()
    assert_restored(cluster, saved)

    assert "already been restored" in refusal(cluster, "restore", saved.folder)
    assert cluster.insert("activity", map(activity_row, (1001, 1002))) == {"inserted": 1, "duplicates": 1}
    cluster.create_table("fresh", NOTES)
    assert cluster.insert("fresh", [{"key": 1, "n": 1, "text": ""}])["inserted"] == 1
    cluster.retrying("PUT", "/v1/principals/newcomer", {"call": ["risk"]}).ok()
    newcomer = cluster.retrying("POST", "/v1/principals/newcomer/tokens").ok()["token"]
    assert not {call[1] for call in published(cluster, newcomer)} & {call[1] for call in saved.calls}
    assert cluster.retrying("POST", "/v1/services/risk/rollback", {"version": 1}).ok()["version"] == 3


def test_a_restore_revives_no_token_and_a_new_one_finds_its_principals_results(start_cluster, saved):
    cluster = start_cluster(nodes=1)
    cluster.cli("restore", saved.folder)
    assert [cluster.request("GET", "/v1/cluster", token=old).status for old in (saved.admin, saved.token)] == [401, 401]
    token = cluster.retrying("POST", "/v1/principals/app/tokens").ok()["token"]
    assert published(cluster, token) == saved.calls
    assert keyed_write(cluster, token).ok() == saved.written


def test_new_calls_are_published_after_restored_ones_have_expired(start_cluster, saved):
    cluster = start_cluster(limits={"result_retention": "3s"})
    cluster.cli("restore", saved.folder, "--keep-tokens")
    eventually(lambda: all(call[0] == 410 for call in published(cluster, saved.token)), "the results to expire")
    assert all(call[0] == 200 for call in published(cluster, cluster.token))


def test_a_half_restored_cluster_answers_nothing_and_a_second_run_finishes_it(start_cluster, saved, tmp_path):
    cluster = start_cluster()
    cluster.cli("backup", tmp_path / "other")
    steps = []

    def until_inside_a_block(method, path, body):
        if method != "GET":
            steps.append((path, body))
        return "step=1" not in path

    def assert_closed():
        for node in cluster.ids:
            for token in (cluster.token, saved.token):
                for method, path in (
                    ("POST", "/services/risk/summary"),
                    ("GET", f"/v1/calls/{saved.calls[0][1]}"),
                    ("GET", "/v1/tables"),
                    ("PUT", "/v1/tables/notes"),
                    ("POST", "/v1/tables/notes/rows"),
                    ("GET", "/readyz"),
                ):
                    response = cluster.request(method, path, node=node, token=token)
                    assert (response.status, response.json()["reason"]) == (503, "restoring")
                    assert ("tallyhost-call-id" in response.headers) == path.startswith("/services/")
        assert "is not finished" in cluster.cli("status").stdout
        assert "being restored" in refusal(cluster, "backup", tmp_path / "none")
        assert "holds a part of" in refusal(cluster, "restore", tmp_path / "other")

    with relay(cluster, until_inside_a_block) as url:
        assert "run the restore again" in through(url, cluster, "restore", saved.folder, "--keep-tokens").stderr
    assert_closed()
    # The half of a block must reach a new disk through a snapshot, and survive a crash of every node.
    cluster.kill(2)
    cluster.wipe(2)
    cluster.start(2)
    eventually(lambda: len([p for p in cluster.status()["problems"] if "disk is free" not in p["what"]]) == 1)
    cluster.kill(*cluster.ids)
    cluster.up()
    assert_closed()

    with relay(cluster, lambda _, path, __: not path.endswith("/catalog")) as url:
        assert through(url, cluster, "restore", saved.folder, "--keep-tokens").returncode == 1
    assert_closed()
    for path, body in steps:  # Late copies.
        cluster.retrying("PUT", path, body).ok()
    cluster.cli("restore", saved.folder, "--keep-tokens")
    for node in cluster.ids:
        cluster.stop(node)
        assert_restored(cluster, saved)
        cluster.start(node)
        cluster.await_healthy()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_restore_outlives_a_node(start_cluster, saved, fault):
    cluster = start_cluster()
    struck = []

    def strike_the_leader(_, path, __):
        if "step=1" in path and not struck:
            group = int(path.split("/")[-1].split("?")[0])
            struck.append(cluster.status()["partitions"][group - 25]["leader"])
            getattr(cluster, fault)(*struck)
        return True

    with relay(cluster, strike_the_leader) as url:
        done = through(url, cluster, "restore", saved.folder, "--keep-tokens")
        if fault == "pause":
            cluster.resume(*struck)
    assert done.returncode == 0 and struck, done.stderr
    assert_restored(cluster, saved)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_backup_under_load_outlives_a_node_and_holds_every_row_acknowledged_before_it(start_cluster, tmp_path, fault):
    source = start_cluster()
    ledger = Ledger(source)
    ledger.write(5000)
    struck, partitions = [], []

    def strike_the_sender(method, path, _):
        if path.startswith("/v1/backup/groups/3"):
            partitions.append(path)
        if method == "GET" and "/snapshots/" in path and len(partitions) > 3 and not struck:
            sender = int(path.split("/")[-1].split("-")[0])
            if sender != 1:  # The traffic goes through node 1.
                struck.append(sender)
                getattr(source, fault)(sender)
        return True

    with Traffic(ledger) as traffic, relay(source, strike_the_sender) as url:
        traffic.await_progress()
        calls = published(source, source.token)
        acknowledged = ledger.acknowledged
        done = through(url, source, "backup", tmp_path / "backup")
        assert done.returncode == 0 and struck, done.stderr
        traffic.await_progress()
    if fault == "pause":
        source.resume(*struck)

    target = start_cluster(nodes=4)
    target.cli("restore", tmp_path / "backup")
    assert published(target, target.token) == calls
    assert target.insert("activity", map(activity_row, range(1, acknowledged + 1))) == {
        "inserted": 0,
        "duplicates": acknowledged,
    }
    target.insert("activity", map(activity_row, range(1, ledger.sent + 1)))
    assert target.call("risk/summary", ALL_TIME).ok()["sum"] == ledger.sent * (ledger.sent + 1) // 2


def test_a_backup_takes_nothing_from_a_damaged_replica(start_cluster, tmp_path):
    def noting_bad_files(_, path, __):
        if "bad_file=" in path:
            reports.append(path)
        return True

    source, reports = start_cluster(), []
    Ledger(source).write(1000)
    source.retrying("POST", "/v1/tables/activity/purge").ok()  # It puts every replica's rows into files.
    eventually(lambda: any(one["leader"] == 2 for one in source.status()["partitions"]), "node 2 to lead a partition")
    source.pause(2)  # A checkpoint may replace some blocks.
    blocks = list(source.data_dir(2).rglob("*.block"))
    assert blocks
    for block in blocks:
        block.write_bytes(bytes(block.stat().st_size))
    source.resume(2)
    with relay(source, noting_bad_files) as url:
        tallyhost("backup", tmp_path / "second", "--url", url, "--token", source.token)
    assert reports and "is damaged here" in source.log(2)
    target = start_cluster(nodes=1)
    target.cli("restore", tmp_path / "second")
    assert target.call("risk/summary", ALL_TIME).ok()["sum"] == 500500


def test_tables_may_change_during_a_backup(start_cluster, tmp_path):
    source = start_cluster()
    rows = [{"key": key, "n": 0, "text": ""} for key in range(100)]
    for name in ("notes", "gone"):
        source.create_table(name, NOTES)
        source.insert(name, rows)

    def change_tables(cluster):
        cluster.retrying("DELETE", "/v1/tables/gone")
        cluster.create_table("late", NOTES)
        extra = {"name": "extra", "type": "int32", "nullable": True}
        cluster.create_table("notes", {**NOTES, "columns": [*NOTES["columns"], extra]})

    def change_tables_meanwhile(_, path, __):
        if path.startswith("/v1/backup/groups/32?"):
            change_tables(source)
        return True

    tables = source.retrying("GET", "/v1/tables").ok()
    with relay(source, change_tables_meanwhile) as url:
        assert through(url, source, "backup", tmp_path / "backup").returncode == 0
    target = start_cluster()
    target.cli("restore", tmp_path / "backup")
    assert target.retrying("GET", "/v1/tables").ok() == tables
    assert target.insert("gone", rows)["duplicates"] == 100
    change_tables(target)
    assert target.retrying("GET", "/v1/tables").ok() == source.retrying("GET", "/v1/tables").ok()
    assert target.insert("late", rows)["inserted"] == 100
    assert target.insert("notes", rows)["duplicates"] == 100
    assert target.insert("notes", ({**row, "n": 1, "extra": 1} for row in rows))["inserted"] == 100
    assert sum(partition["rows"] for partition in target.status()["partitions"]) == 300


def test_a_backup_is_private(saved):
    for path in (saved.folder, *saved.folder.rglob("*")):
        assert stat.S_IMODE(path.stat().st_mode) == (0o700 if path.is_dir() else 0o600)
        assert path.is_dir() or saved.token.encode() not in path.read_bytes()


def test_an_unfinished_damaged_or_newer_backup_is_refused_before_anything_changes(start_cluster, saved, tmp_path):
    cluster = start_cluster()
    with relay(cluster, lambda _, path, __: "/groups/30?" not in path) as url:
        assert through(url, cluster, "backup", tmp_path / "unfinished").returncode == 1
    assert "unfinished" in refusal(cluster, "restore", tmp_path / "unfinished")
    assert "new or empty folder" in refusal(cluster, "backup", saved.folder)

    copy = shutil.copytree(saved.folder, tmp_path / "copy")
    for pattern in ("index", "*.wasm", "*.block", "*.results"):
        file = next(copy.rglob(pattern))
        whole = file.read_bytes()
        for broken in (whole[:-1] + bytes([whole[-1] ^ 1]), whole[:-1], whole + b"\0", None):
            file.unlink() if broken is None else file.write_bytes(broken)
            assert "index" in (error := refusal(cluster, "restore", copy)) or file.name in error
        file.write_bytes(whole)
    tallyhost("restore", "--check", copy)

    # Three fields: format 99, the checksum of no content, and no content.
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.restype = ctypes.c_uint64
    checksum = xxh3(b"", ctypes.c_size_t(0), ctypes.c_uint64(99))
    varint = bytes(checksum >> shift & 127 | 128 for shift in range(0, 63, 7)) + bytes([checksum >> 63])
    (copy / "index").write_bytes(bytes([3, 99]) + varint + b"\0")
    assert "has format 99, and this release reads up to 8" in refusal(cluster, "restore", copy)
    assert cluster.request("GET", "/v1/tables").ok() == {"tables": []}


def test_a_cluster_with_other_partitions_gets_all_of_it(start_cluster, saved):
    cluster = start_cluster(partitions=18)
    cluster.cli("restore", saved.folder, "--keep-tokens")
    assert_restored(cluster, saved)


def test_a_cluster_that_is_in_use_is_refused(start_cluster, saved):
    cluster = start_cluster(nodes=1)
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", [{"key": 1, "n": 1, "text": "mine"}])
    assert "needs a new one" in refusal(cluster, "restore", saved.folder)
    assert notes(cluster, 1) == [{"key": 1, "n": 1, "text": "mine"}]

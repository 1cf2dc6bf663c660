"""An encrypted backup or archive shows no row, and opens only whole and with its key."""

import secrets
from pathlib import Path

import pytest
from archives import now, rows_of
from conftest import StartCluster
from harness import Cluster, eventually
from test_archive import archived, files_in, note, refusal
from test_backup_faults import NOTES


def make_key(path: Path, text: str = "") -> Path:
    path.touch(0o600)
    path.write_text(text or secrets.token_hex(32))
    return path


def give_key(cluster: Cluster, node: int, key: Path) -> None:
    make_key(cluster.dir / "archive.key", key.read_text())
    cluster.stop(node)
    cluster.start(node)


@pytest.mark.parametrize("kind", ["archive", "backup"])
def test_only_its_key_opens_a_copy(start_cluster: StartCluster, tmp_path: Path, kind: str) -> None:
    source, target = (start_cluster(nodes=1, partitions=2) for _ in range(2))
    key, folder = make_key(tmp_path / "key"), tmp_path / "copy"
    rows = [note(n, text=f"ZQXJ-{n}") for n in range(2)]
    source.create_table("notes", NOTES)
    source.insert("notes", rows[:1])
    if kind == "archive":
        give_key(source, 1, key)
        source.cli("archive", "start", folder)
        assert source.status()["archive"]["encrypted"]
    source.insert("notes", rows[1:])
    source.cli(*(["archive", "stop"] if kind == "archive" else ["backup", str(folder), f"--key-file={key}"]))

    def refused(*flags: object) -> str:
        return target.cli("restore", folder, *flags, check=False).stderr

    assert "it is encrypted; give its key with --key-file" in refused()
    assert "another key" in refused("--key-file", make_key(tmp_path / "other"))
    for path in files_in(folder):
        assert not any(text in path.read_bytes() for text in (b"ZQXJ-", b"notes", key.read_bytes())), path
    block = next(path for path in files_in(folder) if path.suffix == ".block")
    sound = block.read_bytes()
    other = (folder / ("label" if kind == "archive" else "index")).read_bytes()
    flipped = [sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :] for at in (0, 16, 48, 80, len(sound) - 1)]
    for changed in (*flipped, sound[:-1], sound[:20], other):
        block.write_bytes(changed)
        assert f"{block.name} is damaged" in refused("--key-file", key)
    block.write_bytes(sound)
    assert target.retrying("GET", "/v1/tables").ok() == {"tables": []}
    target.cli("restore", folder, "--key-file", key)
    assert rows_of(target) == rows


def test_a_plain_copy_does_not_pass_for_an_encrypted_one(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, folder = start_cluster(nodes=1, partitions=1), tmp_path / "backup"
    weak = cluster.cli("backup", folder, "--key-file", make_key(tmp_path / "weak", "password"), check=False)
    assert "shorter than 32" in weak.stderr and not folder.exists()
    assert cluster.cli("backup", folder, "--key-file", "", check=False).returncode != 0 and not folder.exists()
    cluster.cli("backup", folder)
    assert "it is not encrypted" in refusal(folder, f"--key-file={make_key(tmp_path / 'key')}")


def test_no_archive_starts_while_the_nodes_keys_differ(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, key = start_cluster(nodes=3, partitions=1), make_key(tmp_path / "key")
    give_key(cluster, 3, key)
    cluster.await_healthy()
    assert "archive_key_file" in cluster.cli("archive", "start", tmp_path / "archive", check=False).stderr
    assert cluster.status()["archive"] is None
    for node in (1, 2):
        give_key(cluster, node, key)
    cluster.cli("archive", "start", tmp_path / "archive")
    assert "it is encrypted" in refusal(tmp_path / "archive")


@pytest.mark.parametrize("offset", [0, 20])
def test_a_running_writer_mends_an_encrypted_label(start_cluster: StartCluster, tmp_path: Path, offset: int) -> None:
    cluster, key = start_cluster(nodes=1, partitions=1), make_key(tmp_path / "key")
    give_key(cluster, 1, key)
    cluster.cli("archive", "start", folder := tmp_path / "archive")
    label = bytearray((folder / "label").read_bytes())
    label[offset] ^= 1
    (folder / "label").write_bytes(label)
    cluster.cli("archive", "stop")
    cluster.cli("restore", "--check", folder, "--key-file", key)


def test_status_names_a_node_that_lacks_the_key(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, key = start_cluster(nodes=3, partitions=1), make_key(tmp_path / "key")
    for node in cluster.ids:
        give_key(cluster, node, key)
    cluster.await_healthy()
    cluster.cli("archive", "start", tmp_path / "archive")
    other = cluster.status()["catalog"]["replicas"][-1]
    (cluster.dir / "archive.key").unlink()
    cluster.stop(other)
    cluster.start(other)
    eventually(lambda: f"Node {other} could not take the archive over: it is encrypted" in str(cluster.status()))
    give_key(cluster, other, key)
    eventually(lambda: not cluster.status()["problems"])


def test_a_key_does_not_make_a_plain_archive_encrypted(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.cli("archive", "start", folder := tmp_path / "archive")
    give_key(cluster, 1, make_key(tmp_path / "key"))
    eventually(lambda: "it is not encrypted" in cluster.status()["archive"]["trouble"])
    assert cluster.status()["archive"]["encrypted"] is None
    refused = cluster.cli("archive", "start", folder, check=False).stderr
    assert "it is not encrypted" in refused and "--abandon" not in refused


def test_a_purge_that_fails_on_the_key_leaves_no_gap(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = archived(start_cluster, folder := tmp_path / "archive")
    give_key(cluster, 1, make_key(tmp_path / "key"))
    eventually(lambda: "it is not encrypted" in cluster.status()["archive"]["trouble"])
    cluster.insert("notes", [note(1)])
    moment = now()
    assert cluster.request("POST", "/v1/tables/notes/purge").json()["reason"] == "archive_unreached"
    (cluster.dir / "archive.key").unlink()
    cluster.stop(1)
    cluster.start(1)
    cluster.cli("archive", "start", folder)
    cluster.cli("restore", "--check", folder, "--to", moment)

"""The nodes keep a closed table's sources out by themselves, whatever a command has planned."""

import hashlib
from pathlib import Path

from conftest import StartCluster
from small_tables import create_with


def test_nodes_take_only_the_pieces_of_adopted_files(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster()
    table = create_with(cluster)
    path = f"/v1/tables/{table}"
    files = [tmp_path / "adopted.csv", tmp_path / "other.csv"]
    for number, file in enumerate(files):
        file.write_text(f"k,id\n1,{number}\n")
    cluster.await_healthy()
    cluster.kill(3)  # So node 1, which survives, is in every majority that acknowledges the records.
    cluster.cli("load", table, *files)

    def piece(losses: str, file: Path | None = None) -> str:
        query = ""
        for source in cluster.retrying("GET", f"{path}/sources").ok()["sources"]:
            if source["name"] == str(file):
                name_hash = int.from_bytes(hashlib.sha256(source["name"].encode()).digest()[:8], "little")
                query = f"?record={name_hash}.0.{source['generation']}"
        assert bool(query) == bool(file)
        answer = cluster.retrying(
            "POST", f"{path}/rows{query}", [{"k": 1, "id": 0}], headers={"Tallyhost-Losses": losses}
        )
        return "stored" if answer.status == 200 else f"{answer.status} {answer.json()['reason']}"

    assert [piece("0"), *(piece("0", file) for file in files)] == ["stored"] * 3
    cluster.kill(2)
    for node in (2, 3):
        cluster.wipe(node)
        cluster.start(node)
    cluster.cli("declare-lost", 2, 3, "--yes")
    cluster.await_healthy()

    closed, losses = "409 source_closed", cluster.retrying("GET", path).headers["tallyhost-losses"]
    assert [piece(losses), *(piece(losses, file) for file in files)] == [closed] * 3
    assert cluster.insert(table, [{"k": 1, "id": 7}])["inserted"] == 1
    cluster.cli("source", "adopt", table, files[0])
    assert [piece(losses), *(piece(losses, file) for file in files)] == [closed, "stored", closed]
    cluster.cli("source", "open", table)
    assert [piece(losses), *(piece(losses, file) for file in files)] == ["stored"] * 3
    assert piece("0", files[0]) == closed  # Its command began before the rescue.

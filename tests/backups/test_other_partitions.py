"""A backup or an archive fills a cluster that has another number of partitions."""

import json
import os
import random
import resource
import subprocess
import tarfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster, clusters_in
from format_fixtures import FIXTURES
from harness import TALLYHOST, Cluster, Response, tallyhost
from relay import relay
from traffic import ALL_TIME, Ledger

KEYS = 60
COLUMNS = [{"name": "n", "type": "int64"}, {"name": "version", "type": "int64"}]
COLUMNS += [{"name": name, "type": kind, "nullable": True} for name, kind in (("ratio", "float64"), ("note", "string"))]
KEYED = {"partition_by": "k", "primary_key": ["k", "n"]}
TABLES = {
    "plain": {"columns": [{"name": "k", "type": "int64"}, *COLUMNS], **KEYED},
    "versions": {"columns": [{"name": "k", "type": "string"}, *COLUMNS], **KEYED, "version_by": "version"},
    "tills": {
        "columns": [{"name": name, "type": "int64"} for name in ("k", "n", "_row", "_digest")],
        "partition_by": "k",
        "primary_key": ["k", "_row", "_digest"],
    },
}


def rows_of(cluster: Cluster, table: str) -> list[str]:
    """By key, so a row in the wrong partition is missing."""
    answers = (cluster.retrying("GET", f"/v1/tables/{table}/rows?key={key}&limit=100000").ok() for key in range(KEYS))
    return sorted(json.dumps(row) for answer in answers for row in answer["rows"])


def keyed(cluster: Cluster, key: str, method: str, path: str, body: Any) -> Response:
    return cluster.retrying(method, f"/v1/tables/{path}", body, headers={"Idempotency-Key": key})


class History:
    """Random writes under keys, of which later ones change the rows of earlier ones."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.chance, self.file = random.Random(1), folder / "till.csv"
        self.requests: list[tuple[str, str, str, Any]] = []
        self.answers: list[Any] = []
        self.ledger = Ledger(cluster)
        self.ledger.write(30_000)
        self.result = cluster.call("risk/summary", ALL_TIME, key="first").body
        for name, schema in TABLES.items():
            cluster.create_table(name, schema)
        self.file.write_text("k,n\n")

    def draw(self) -> tuple[str, str, Any]:
        table, chance = self.chance.choice(["plain", "versions"]), self.chance
        spell = str if table == "versions" else int
        keys = [
            {"k": spell(key), "n": chance.randrange(3)} for key in chance.sample(range(KEYS), chance.randint(1, 30))
        ]
        versioned = [{**key, "version": len(self.requests) + chance.randrange(9)} for key in keys]
        rows = [{**row, "ratio": chance.choice([None, -0.5, chance.random()]), "note": "é"} for row in versioned]
        return chance.choice(
            [
                *(
                    ("POST", f"{table}/rows?on_conflict={rule}", rows)
                    for rule in ("reject", "skip", "replace", "update")
                ),
                ("POST", f"{table}/deletions", versioned),
                ("DELETE", f"{table}/rows?key={keys[0]['k']}", None),
                ("POST", "tills/rows", [{"k": int(key["k"]), "n": 0} for key in keys]),
            ]
        )

    def ask(self, cluster: Cluster, request: tuple[str, str, str, Any]) -> Any:
        """A repeat names the lines of neither conflicts nor ties any more."""
        answer = keyed(cluster, *request)
        return answer.json() | {"tied": None} if answer.status == 200 else (answer.status, answer.json()["reason"])

    def go_on(self, cluster: Cluster) -> None:
        for _ in range(40):
            self.requests.append((f"key-{len(self.requests)}", *self.draw()))
            self.answers.append(self.ask(cluster, self.requests[-1]))
        with self.file.open("a") as file:
            file.writelines(f"{key},1\n" for key in range(KEYS))
        assert f"{KEYS} inserted" in cluster.cli("load", "tills", self.file).stdout
        cluster.retrying("DELETE", f"/v1/tables/tills/rows?key={self.chance.randrange(KEYS)}").ok()
        self.rows = {table: rows_of(cluster, table) for table in TABLES}

    def check(self, cluster: Cluster) -> None:
        """Nothing that was sent before changes a row, also where it comes without its key."""
        assert {table: rows_of(cluster, table) for table in TABLES} == self.rows
        assert [self.ask(cluster, request) for request in self.requests] == self.answers
        assert keyed(cluster, "key-0", "POST", self.requests[0][2].split("/")[0] + "/deletions", []).status == 422
        for _, _, path, body in self.requests:
            if path == "versions/deletions":
                assert cluster.retrying("POST", "/v1/tables/versions/rows?on_conflict=skip", body).ok()["inserted"] == 0
        assert "0 inserted" in cluster.cli("load", "tills", self.file).stdout
        assert {table: rows_of(cluster, table) for table in TABLES} == self.rows
        assert cluster.call("risk/summary", ALL_TIME, key="first").body == self.result
        self.ledger.cluster = cluster
        self.ledger.check()


def test_all_is_right_after_each_of_several_changes_of_the_count(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1, partitions=12)
    history = History(cluster, tmp_path)
    for turn, partitions in enumerate([31, 5, 1, 8]):
        saved = tmp_path / f"saved-{turn}"
        if turn % 2 == 0:
            cluster.cli("archive", "start", saved)
        history.go_on(cluster)
        cluster.cli(*(("archive", "stop") if turn % 2 == 0 else ("backup", saved)))
        cluster.down()
        cluster = start_cluster(nodes=1, partitions=partitions)
        assert f"The cluster has {partitions} partitions" in cluster.cli("restore", saved).stdout
        history.check(cluster)
    assert any(isinstance(answer, tuple) for answer in history.answers), "no write met a conflict"


def test_a_repeat_stores_just_the_rest_of_a_write_that_was_stored_in_part(start_cluster: StartCluster, tmp_path: Path):
    cluster = start_cluster(nodes=4, partitions=8, replicas=1)
    cluster.create_table("plain", TABLES["plain"])
    status = cluster.await_healthy()
    away = next(node for node in cluster.ids if node not in status["catalog"]["replicas"])
    cluster.stop(away)
    rows = [{"k": key, "n": 0, "version": 1} for key in range(KEYS)]
    path = "plain/rows?on_conflict=replace"
    # The key's own partition may be away too, and then nothing is stored.
    for key in map(str, range(100)):
        headers = {"Idempotency-Key": key, "Tallyhost-Deadline-Ms": "1500"}
        if "did not confirm" in cluster.request("POST", f"/v1/tables/{path}", rows, headers=headers).json()["detail"]:
            break
    cluster.start(away)
    first = {json.loads(row)["k"] for row in rows_of(cluster, "plain")}
    assert 0 < len(first) < KEYS
    cluster.retrying("POST", f"/v1/tables/{path}", [{**row, "version": 2} for row in rows if row["k"] in first]).ok()
    cluster.cli("backup", tmp_path / "backup")

    other = start_cluster(nodes=1, partitions=3)
    other.cli("restore", tmp_path / "backup")
    for _ in range(2):
        assert keyed(other, key, "POST", path, rows).ok() == {"inserted": KEYS, "duplicates": 0}
    versions = {row["k"]: row["version"] for row in map(json.loads, rows_of(other, "plain"))}
    assert versions == {key: 2 if key in first else 1 for key in range(KEYS)}


@pytest.fixture(scope="module")
def large(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Path, list[str]]]:
    """A backup in which each partition takes several steps, and its rows."""
    folder, noise = tmp_path_factory.mktemp("large"), random.Random(2)
    with clusters_in(folder) as start:
        cluster = start(nodes=1, partitions=2)
        cluster.create_table("plain", TABLES["plain"])
        notes = ({"k": n % KEYS, "n": n, "version": 0, "note": noise.randbytes(2000).hex()} for n in range(3000))
        cluster.insert("plain", notes)
        cluster.cli("backup", folder / "backup")
        rows = rows_of(cluster, "plain")
    yield folder / "backup", rows


def test_a_restore_that_is_cut_short_goes_on(start_cluster: StartCluster, large: tuple[Path, list[str]]) -> None:
    cluster, steps = start_cluster(nodes=1, partitions=3), []

    def refuse_later_steps(_method: str, path: str, _body: bytes) -> bool:
        steps.append(path)
        return not path.endswith("?step=3")

    with relay(cluster, refuse_later_steps) as url:
        assert tallyhost("restore", large[0], "--url", url, "--token", cluster.token, check=False).returncode == 1
    assert any(path.endswith("?step=3") for path in steps)
    cluster.cli("restore", large[0])
    assert rows_of(cluster, "plain") == large[1]


def test_a_killed_restore_leaves_no_file(
    start_cluster: StartCluster, large: tuple[Path, list[str]], tmp_path: Path
) -> None:
    def kill_at_a_step(_method: str, path: str, _body: bytes) -> bool:
        if "?step=" in path:
            restore.kill()
        return True

    cluster, scratch = start_cluster(nodes=1, partitions=3), tmp_path / "scratch"
    scratch.mkdir()
    with relay(cluster, kill_at_a_step) as url:
        command = [str(TALLYHOST), "restore", str(large[0]), "--url", url, "--token", cluster.token]
        restore = subprocess.Popen(command, env={**os.environ, "TMPDIR": str(scratch)})
        assert restore.wait() < 0
    assert not list(scratch.iterdir())


def test_a_restore_has_more_blocks_than_it_may_open_files(start_cluster: StartCluster, tmp_path: Path) -> None:
    old, new = start_cluster(nodes=1, partitions=2), start_cluster(nodes=1, partitions=3)
    tables = [f"plain{number}" for number in range(100)]
    noise = random.Random(3)
    for table in tables:
        old.create_table(table, TABLES["plain"])
        old.insert(
            table, ({"k": key, "n": 0, "version": 0, "note": noise.randbytes(2000).hex()} for key in range(KEYS))
        )
    old.cli("backup", folder := tmp_path / "backup")
    tallyhost(
        "restore", folder, "--dir", new.dir, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (96, 96))
    )
    assert all(rows_of(new, table) == rows_of(old, table) for table in tables[::20])


@pytest.mark.parametrize("way_on", ["load", "source forget"])
def test_a_load_that_was_under_way_is_refused_before_anything_changes(
    start_cluster: StartCluster, tmp_path: Path, way_on: str
) -> None:
    cluster, file = start_cluster(nodes=1, partitions=2), tmp_path / "a.csv"
    cluster.create_table("tills", TABLES["tills"])
    file.write_text("k,n\n1,1\n2,2\n")
    sent = []

    def lose_the_position(_method: str, path: str, _body: bytes) -> bool:
        sent.append(path)
        return not any("/rows" in earlier for earlier in sent[:-1])

    with relay(cluster, lose_the_position) as url:
        tallyhost("load", "tills", file, "--url", url, "--token", cluster.token, check=False)
    cluster.cli("backup", tmp_path / "during")
    if way_on == "load":
        cluster.cli("load", "tills", file)
    else:
        cluster.cli("source", "forget", "tills", file)
    cluster.cli("backup", tmp_path / "after")
    other = start_cluster(nodes=1, partitions=3)
    refusal = other.cli("restore", tmp_path / "during", check=False).stderr
    assert f"a part of a load or a batch of {file}" in refusal and way_on in refusal
    other.cli("restore", tmp_path / "after")
    assert len(rows_of(other, "tills")) == 2
    if way_on == "load":
        assert "0 inserted, 2 already there" in other.cli("load", "tills", file).stdout


def test_a_backup_of_an_earlier_release_is_taken_once_more(start_cluster: StartCluster, tmp_path: Path) -> None:
    with tarfile.open(FIXTURES / "logs" / "old-files.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    same, other = start_cluster(nodes=1, partitions=4), start_cluster(nodes=1, partitions=7)
    assert "Restore it into 4 partitions" in other.cli("restore", tmp_path / "backup", check=False).stderr
    same.cli("restore", tmp_path / "backup")
    same.cli("backup", tmp_path / "again")
    other.cli("restore", tmp_path / "again")
    csv = {"Content-Type": "text/csv"}
    for path, body, headers, counts in (
        ("?source=b", "k,item\n1,coffee\n1,coffee\n1,cake\n", csv, (0, 3)),
        ("?source=", "k,item\n2,tea\n", {**csv, "Idempotency-Key": "first"}, (1, 0)),
    ):
        answer = other.retrying("POST", f"/v1/tables/tills/rows{path}", body, headers=headers).ok()
        assert (answer["inserted"], answer["duplicates"]) == counts
    assert rows_of(other, "tills") == rows_of(same, "tills")

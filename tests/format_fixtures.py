"""Makes the fixtures of today's disk formats: `python tests/format_fixtures.py NAME` writes tests/fixtures/NAME.tar.xz.

One holds a killed node's data folder, an earlier backup and archive, and what the cluster answered at both moments. A
fixture of a released format is never made again: add one for each release that changes a format. The name
`logs/wide-write` gives a data folder whose log has one very wide write instead, and `logs/old-keys`, which needs
the programs of b4b186c, one with the keyed writes of OLD_KEYS, and a backup during which more came.
`logs/old-changes` needs them too, and has the keyed changes of OLD_CHANGES and keyed deletions.
`logs/old-texts` needs them too, and `logs/texts-0.3.0` those of that release.
Both have the keyed writes of OLD_TEXTS. `logs/old-files` needs the programs of 0.6.0, and has OLD_FILES.
"""

from __future__ import annotations

import itertools
import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import ROOT, Cluster, Response, tallyhost
from relay import relay
from traffic import ALL_TIME, Ledger, activity_row

FIXTURES = ROOT / "tests" / "fixtures"
TYPES = ["int32", "int64", "float64", "bool", "string", "timestamp", "decimal(18,2)"]
SAMPLE = [-7, 2**62, 0.25, True, "Zoë", "1999-12-31T23:59:59.000001Z", "-12.34"]
WIDE_ROWS = 800_000
SALES = 40
NUMBERED = {
    "columns": [{"name": name, "type": "int64"} for name in ("a", "_row", "_digest")],
    "partition_by": "_digest",
    "primary_key": ["_digest", "_row"],
}
WIDER = {**NUMBERED, "columns": [*NUMBERED["columns"], {"name": "z", "type": "string", "nullable": True}]}
PLAIN = {"columns": [{"name": "a", "type": "int64"}], "partition_by": "a", "primary_key": ["a"]}
# By their keys. The table `early` gains z only later, and `late` has gained it before.
OLD_KEYS: dict[str, tuple[str, Any]] = {
    "early": ("/v1/tables/early/rows?unknown_columns=ignore", [{"a": 1, "z": "x"}, {"a": 2, "z": "y"}]),
    "late": ("/v1/tables/late/rows?unknown_columns=ignore", [{"a": 1, "z": "x"}, {"a": 2, "z": "y"}]),
    "doubtful": ("/v1/tables/doubtful/rows", '"a","z"\n"1",""\n"2","x"\n'),
    "plain": ("/v1/tables/plain/deletions", [{"a": 1}]),
}
# By their paths. Today the first has too many names, and the second a field twice.
OLD_CHANGES = {
    "/v1/principals/wide": json.dumps({"call": [f"s{number}" for number in range(1001)]}),
    "/v1/tables/twice": json.dumps(PLAIN)[:-1] + ', "partition_by": "a"}',
}
TEXTS = {
    "columns": [{"name": name, "type": "string", "nullable": name != "code"} for name in ("code", "note", "a_b", "ab")],
    "partition_by": "code",
    "primary_key": ["code"],
}
# By their tables. Later releases read each otherwise, or refuse it.
OLD_TEXTS = {
    "padded": '"note", "code"\n1, a\n1, b\n1, c\n1, d\n',
    "spaces": "code,note\na,1\n , \nb,2\n",
    "twins": "code,A B\na,1\n",
    "json_twins": '[{"code": "a", "A B": "1"}]',
}
# By their sources.
OLD_FILES = {"": "k,item\n1,coffee\n1,coffee\n1,tea\n", "b": "k,item\n1,coffee\n1,coffee\n1,cake\n"}
FILE = "a\n1\n1\n"  # Of each source of the table `files`.

Question = dict[str, Any]


def ask(cluster: Cluster, question: Question) -> Any:
    """The parts of an answer that no release may change."""
    headers = {"Tallyhost-Deadline-Ms": "10000"}
    if "key" in question:
        headers["Idempotency-Key"] = question["key"]
    method = "POST" if "body" in question else "GET"
    response = cluster.retrying(
        method, question["path"], question.get("body"), headers=headers, token=question["token"]
    )
    if response.status != 200:
        return response.status
    if "key" in question:
        return [response.headers.get("tallyhost-call-id"), response.body.decode()]
    body = response.json()
    return sorted(body["rows"], key=json.dumps) if "/rows?key=" in question["path"] else body


class Story:
    """Gives a cluster some of everything that it stores, and notes the questions that show it."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.questions: list[Question] = []
        self.ledger = Ledger(cluster)
        self.columns: list[dict[str, Any]] = [{"name": "key", "type": "string"}, {"name": "n", "type": "int32"}]
        self.columns += [{"name": f"c{at}", "type": kind, "nullable": True} for at, kind in enumerate(TYPES)]
        self.ledger.write(9000)  # With this many of one key, a block has a key filter.
        cluster.insert("activity", ({**activity_row(n), "account_id": -1} for n in range(9000)))
        for path in ("/v1/tables", "/v1/services/risk", "/v1/principals", "/v1/tables/activity/rows?key=2916"):
            self.note(path=path)
        for route, body in (("summary", {}), ("top-accounts", {"k": 5}), ("top-merchants", {"k": 5})):
            self.note(path=f"/services/risk/{route}", body={**ALL_TIME, **body})
        self.note(path="/v1/tables/activity/rows", body=[{**activity_row(5), "account_id": -1}])

    def note(self, **question: Any) -> None:
        self.questions.append({"token": self.cluster.token, **question})

    def chapter(self, name: str) -> None:
        cluster = self.cluster
        schema = {"columns": self.columns, "partition_by": "key", "primary_key": ["key", "n"]}
        cluster.create_table("dropped", schema)
        cluster.retrying("DELETE", "/v1/tables/dropped").ok()
        self.columns.append({"name": name, "type": "string", "nullable": True})
        cluster.create_table("kinds", schema)
        full = {f"c{at}": value for at, value in enumerate(SAMPLE)}
        cluster.insert("kinds", ({"key": name, "n": n, **(full if n % 3 else {name: "x"})} for n in range(12)))
        cluster.retrying("POST", "/v1/tables/kinds/deletions", [{"key": name, "n": 4}]).ok()
        self.ledger.write(500)
        cluster.retrying("DELETE", f"/v1/tables/activity/rows?key={activity_row(len(name))['account_id']}").ok()
        self.note(path=f"/v1/tables/kinds/rows?key={name}")

        cluster.retrying("PUT", f"/v1/principals/{name}", {"call": ["risk"], "write": ["kinds"]}).ok()
        token, revoked = (cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok() for _ in range(2))
        cluster.retrying("DELETE", f"/v1/principals/{name}/tokens/{revoked['id']}").ok()
        self.note(path="/v1/tables", token=revoked["token"])
        self.note(path="/v1/principals", token=token["token"])
        replacement = [{"key": name, "n": 1, "c0": 1}]
        self.note(path="/v1/tables/kinds/rows?on_conflict=replace", body=replacement, key=name, token=token["token"])
        self.update(name)
        self.number(name)
        self.load_files(name)
        for number in range(8):
            self.note(path="/services/risk/summary", body=ALL_TIME, key=f"{name}-{number}", token=token["token"])
        self.answers()  # Uses the keys for the first time.
        self.ledger.write(10)  # So that a call that ran again would show.

    def update(self, name: str) -> None:
        columns = [*self.columns[:2], {"name": "version", "type": "int64"}, *self.columns[2:]]
        keys = {"partition_by": "key", "primary_key": ["key", "n"], "version_by": "version"}
        self.cluster.create_table("versions", {"columns": columns, **keys})
        self.cluster.insert("versions", ({"key": name, "n": n, "version": 5, "c0": n, "c4": "x"} for n in range(3)))
        path = "/v1/tables/versions/rows?on_conflict=update"
        self.note(path=path, body=[{"key": name, "n": n, "version": 5 + n, "c4": None} for n in range(4)], key=name)
        self.note(path=path, body=[{"key": name, "n": 0, "version": 4, "c0": 9}])
        self.note(path=f"/v1/tables/versions/rows?key={name}")

    def number(self, name: str) -> None:
        """A table without a key."""
        rows = [{"a": len(name)}, {"a": 1}, {"a": 1}]
        self.cluster.create_table("numbered", NUMBERED)
        self.cluster.insert("numbered", rows)
        self.note(path="/v1/tables/numbered/rows", body=rows)
        deleted = [{"a": -len(name)}, {"a": 2}]
        self.cluster.insert("numbered", deleted)
        self.note(path="/v1/tables/numbered/deletions", body=deleted, key=name)

    def load_files(self, name: str) -> None:
        """One load ends and one is cut short after its rows, which are then erased."""

        def until_the_rows(_method: str, path: str, _body: bytes) -> bool:
            paths.append(path)
            return not any("/rows" in earlier for earlier in paths[:-1])

        cluster, file = self.cluster, self.cluster.dir / "file.csv"
        paths: list[str] = []
        cluster.create_table("files", {**NUMBERED, "partition_by": "a", "primary_key": ["a", "_digest", "_row"]})
        file.write_text(FILE)
        words = ("load", "files", file, "--if-alike=other")
        cluster.cli(*words, f"--source={name}-whole")
        with relay(cluster, until_the_rows) as url:
            assert tallyhost(
                *words, f"--source={name}-cut", "--url", url, "--token", cluster.token, check=False
            ).returncode
        assert cluster.retrying("DELETE", "/v1/tables/files/rows?key=1").ok()["deleted"] == 4

    def answers(self) -> str:
        return json.dumps([[question, ask(self.cluster, question)] for question in self.questions], indent=1)


def make(cluster: Cluster, out: Path) -> None:
    cluster.up(nodes=1, partitions=4, cores=1).stop(1)
    for key in (cluster.dir / "archive.key", out / "archive.key"):
        key.touch(0o600)
        key.write_text("the key of a fixture, which hides nothing")
    story = Story(cluster.up())
    story.chapter("first")
    cluster.cli("archive", "start", out / "archive")
    cluster.cli("backup", cluster.dir / "early")  # It leaves checkpoints, on which the next deletes fall.
    story.chapter("second")
    (out / "backup.json").write_text(story.answers())
    cluster.cli("archive", "stop")
    cluster.cli("backup", out / "backup")
    cluster.stop(1)
    cluster.up()  # Results move from their dumps into the store's own files.
    story.chapter("the_last")  # This stays in the log.
    time.sleep(25)  # So does the entry that settles its finished load.
    (out / "data.json").write_text(story.answers())
    cluster.kill(1)
    cluster.data_dir(1).rename(out / "data")


def wide_schema(kind: str) -> dict[str, Any]:
    columns: list[dict[str, Any]] = [{"name": name, "type": "int64"} for name in ("k", "n")]
    columns += [{"name": f"c{at}", "type": kind, "nullable": True} for at in range(250)]
    return {"columns": columns, "partition_by": "k", "primary_key": ["k", "n"]}


def rows_of_one_key(rows: int) -> str:
    return "k,n\n" + "".join(f"1,{n}\n" for n in range(rows))


def post_rows(cluster: Cluster, body: str, key: str | None = None) -> Response:
    headers = {"Content-Type": "application/x-ndjson" if body.startswith("{") else "text/csv"}
    if key is not None:
        headers["Idempotency-Key"] = key
    return cluster.retrying("POST", "/v1/tables/wide/rows", body, headers=headers)


def keep_data_folder(cluster: Cluster, out: Path) -> None:
    cluster.kill(1)
    (out / "token").write_text(cluster.token)
    cluster.data_dir(1).rename(out / "data")


def make_wide_write(cluster: Cluster, out: Path) -> None:
    cluster.up(nodes=1, partitions=4, cores=1).create_table("wide", wide_schema("int64"))
    post_rows(cluster, rows_of_one_key(WIDE_ROWS)).ok()
    keep_data_folder(cluster, out)


def post_old_key(cluster: Cluster, key: str, token: str | None = None) -> Response:
    path, body = OLD_KEYS[key]
    headers = {"Idempotency-Key": key, "Content-Type": "text/csv" if isinstance(body, str) else "application/json"}
    return cluster.retrying("POST", path, body, headers=headers, token=token or cluster.token)


def post_sales(cluster: Cluster, token: str) -> None:
    for sale in range(SALES):
        headers = {"Idempotency-Key": f"sale-{sale}"}
        cluster.retrying("POST", "/v1/tables/sales/rows", [{"a": sale}], headers=headers, token=token).ok()


def make_old_keys(cluster: Cluster, out: Path) -> None:
    cluster.up(nodes=1, partitions=16, cores=1)
    for table, schema in (("early", NUMBERED), ("late", NUMBERED), ("late", WIDER), ("plain", PLAIN)):
        cluster.create_table(table, schema)
    cluster.create_table("doubtful", WIDER)
    for key in OLD_KEYS:
        post_old_key(cluster, key).ok()
    cluster.create_table("sales", NUMBERED)
    groups = itertools.count()

    def write_halfway(method: str, path: str, _: bytes) -> bool:
        if method == "POST" and "/groups/" in path and next(groups) == halfway:
            post_sales(cluster, cluster.token)
        return True

    halfway = len(cluster.status()["result_groups"]) + 12
    with relay(cluster, write_halfway) as url:
        tallyhost("backup", out / "backup", "--url", url, "--token", cluster.token)
    keep_data_folder(cluster, out)


def post_eight(cluster: Cluster, path: str, key: str | None = None, token: str | None = None) -> Response:
    headers = {"Content-Type": "text/csv", **({"Idempotency-Key": key} if key else {})}
    body = "a,z\n" + "".join(f"{row},{'' if 'nulls' in path else 'x'}\n" for row in range(8))
    return cluster.retrying("POST", f"/v1/tables/{path}?unknown_columns=ignore", body, headers=headers, token=token)


def make_old_changes(cluster: Cluster, out: Path) -> None:
    cluster.up(nodes=1, partitions=12, cores=1)
    tables = ("emptied", "empty", "early_texts", "early_nulls")
    for table in tables:
        cluster.create_table(table, NUMBERED)
        if table.startswith("early"):
            cluster.create_table(table, WIDER)
    post_eight(cluster, "emptied/rows").ok()
    for table in tables:
        post_eight(cluster, f"{table}/deletions", "first").ok()
    for path, body in OLD_CHANGES.items():
        cluster.retrying("PUT", path, body, headers={"Idempotency-Key": "first"}).ok()
    keep_data_folder(cluster, out)


def post_old_text(cluster: Cluster, table: str, key: str, token: str | None = None) -> Response:
    headers = {"Idempotency-Key": key, "Content-Type": "application/json" if "json" in table else "text/csv"}
    path = f"/v1/tables/{table}/rows?unknown_columns=ignore"
    return cluster.retrying("POST", path, OLD_TEXTS[table], headers=headers, token=token)


def make_old_texts(cluster: Cluster, out: Path) -> None:
    cluster.up(nodes=1, partitions=12, cores=1)
    for table in OLD_TEXTS:
        cluster.create_table(table, TEXTS)
        post_old_text(cluster, table, "first").ok()
    keep_data_folder(cluster, out)


def make_old_files(cluster: Cluster, out: Path) -> None:
    cluster.up(nodes=1, partitions=4, cores=1)
    columns = [
        {"name": name, "type": "string" if name == "item" else "int64"} for name in ("k", "item", "_row", "_digest")
    ]
    cluster.create_table("tills", {"columns": columns, "partition_by": "k", "primary_key": ["k", "_row", "_digest"]})
    cluster.create_table("keyed", {"columns": columns[:2], "partition_by": "k", "primary_key": ["k", "item"]})
    for table, source in (("tills", ""), ("tills", "b"), ("keyed", "")):
        tallyhost("load", table, "-", "--source", source, "--dir", cluster.dir, input=OLD_FILES[source])
    rows = cluster.retrying("GET", "/v1/tables/tills/rows?key=1").ok()["rows"]
    cluster.retrying("POST", "/v1/tables/tills/deletions", [row for row in rows if row["item"] == "tea"]).ok()
    for key, body in (("first", "k,item\n2,tea\n"), ("grown", "k,item\n2,tea\n2,bun\n")):
        headers = {"Content-Type": "text/csv", "Idempotency-Key": key}
        cluster.retrying("POST", "/v1/tables/tills/rows?source=", body, headers=headers).ok()
    cluster.cli("backup", out / "backup")
    keep_data_folder(cluster, out)


def without_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    entry.uid = entry.gid = 0
    entry.uname = entry.gname = ""
    # The result store's own diary names paths of the machine.
    return None if Path(entry.name).name.startswith(("LOG", "home-")) else entry


def main(name: str) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch) / "out"
        out.mkdir()
        cluster = Cluster(Path(scratch) / "cluster")
        try:
            logs = {"wide-write": make_wide_write, "old-keys": make_old_keys, "old-changes": make_old_changes}
            logs |= {"old-texts": make_old_texts, "texts-0.3.0": make_old_texts, "old-files": make_old_files}
            logs.get(name.removeprefix("logs/"), make)(cluster, out)
        finally:
            cluster.close()
        (FIXTURES / name).parent.mkdir(exist_ok=True)
        with tarfile.open(FIXTURES / f"{name}.tar.xz", "w:xz") as archive:
            archive.add(out, ".", filter=without_owner)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])

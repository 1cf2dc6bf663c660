"""A change feed may repeat and reorder its events, deletes among them."""

import json
import random

from small_tables import create, stored

SCHEMA = {
    "columns": [{"name": "k", "type": "int64"}, {"name": "id", "type": "string"}, {"name": "version", "type": "int64"}],
    "partition_by": "k",
    "primary_key": ["k", "id"],
    "version_by": "version",
}
PATH = "/v1/tables/feed"
KEYS = range(4)


def deliver(cluster, events):
    for action, row in events:
        path = f"{PATH}/deletions" if action == "delete" else f"{PATH}/rows?on_conflict={action}"
        cluster.retrying("POST", path, [row]).ok()


def rows(cluster):
    return {row["id"]: row for key in KEYS for row in stored(cluster, "feed", key)}


def test_a_shuffled_and_repeated_feed_ends_as_its_source_did(start_cluster, tmp_path):
    draw, events, source = random.Random(1), [], {}
    for version in range(200):
        number, action = draw.randrange(40), draw.choice(["replace", "update", "delete"])
        row = {"k": number % len(KEYS), "id": f"payment {number}", "version": version}
        events.append((action, row))
        source[row["id"]] = None if action == "delete" else row
    expected = {name: row for name, row in source.items() if row}
    assert 10 <= len(expected) <= len(source) - 10

    cluster = start_cluster()
    cluster.create_table("feed", SCHEMA)
    for node in cluster.ids:
        cluster.kill(node)
        cluster.wipe(node)
        cluster.start(node)
        cluster.await_healthy()
        deliver(cluster, draw.sample(events, len(events)))
        assert rows(cluster) == expected

    cluster.cli("backup", tmp_path / "backup")
    restored = start_cluster()
    restored.cli("restore", tmp_path / "backup")
    for each in (cluster, restored):
        deliver(each, [(draw.choice([action, "skip"]), row) for action, row in events if action != "delete"])
        assert rows(each) == expected


def test_an_erased_key_stays_erased_and_leaves_no_value(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.create_table("feed", SCHEMA)
    file = tmp_path / "feed.csv"
    file.write_text("k,id,version\n1,zQ8xK2mVw7Lp,5\n")
    cluster.cli("load", "feed", file)
    older = tmp_path / "older.csv"
    older.write_text("k,id,version\n1,zQ8xK2mVw7Lp,4\n")
    assert "0 deleted, 1 kept for a greater version" in cluster.cli("table", "delete", "feed", "--rows", older).stdout

    assert cluster.retrying("DELETE", f"{PATH}/rows?key=1").ok() == {"deleted": 1}
    cluster.cli("table", "purge", "feed")
    cluster.down()
    files = [path for path in cluster.dir.glob("node-*/**/*") if path.is_file()]
    assert files and not [path for path in files if b"zQ8xK2mVw7Lp" in path.read_bytes()]

    cluster.up()
    row = {"k": 1, "id": "zQ8xK2mVw7Lp", "version": 5}
    assert cluster.insert("feed", [row]) == {"inserted": 0, "duplicates": 0, "stale": 1}
    assert cluster.insert("feed", [{**row, "version": 6}]) == {"inserted": 1, "duplicates": 0}


def test_a_row_that_came_back_without_versions_outlasts_their_return(cluster, tmp_path):
    name, file = create(cluster, SCHEMA), tmp_path / "rows.json"
    rows = [{"k": 1, "id": "back", "version": 1}, {"k": 1, "id": "gone", "version": 1}]
    cluster.retrying("POST", f"/v1/tables/{name}/deletions", [{**rows[0], "version": 5}]).ok()
    cluster.create_table(name, {key: value for key, value in SCHEMA.items() if key != "version_by"})
    cluster.insert(name, rows)
    cluster.create_table(name, SCHEMA)
    cluster.retrying("POST", f"/v1/tables/{name}/deletions", rows[1:]).ok()
    file.write_text(json.dumps(rows))
    (schema := tmp_path / "schema.json").write_text(json.dumps({**SCHEMA, "columns": SCHEMA["columns"][::-1]}))
    for options in ([], ["--schema", schema]):
        cluster.cli("load", name, file, "--replace", *options)
        assert stored(cluster, name, 1) == rows[:1]

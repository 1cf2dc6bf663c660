"""Updates of some columns, and versions, through HTTP, the command line and the Python client."""

import csv
import io
import json
import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tallyhost
from harness import ROOT
from small_tables import create, create_with, refusal, stored

SCHEMA = {
    "columns": [
        {"name": "k", "type": "int64"},
        {"name": "id", "type": "int64"},
        {"name": "at", "type": "int64"},
        {"name": "status", "type": "string"},
        {"name": "note", "type": "string", "nullable": True},
        {"name": "version", "type": "int64", "nullable": True},
    ],
    "partition_by": "k",
    "order_by": "at",
    "primary_key": ["k", "id"],
}
VERSIONED = {**SCHEMA, "version_by": "version"}


def row(number, **changes):
    return {"k": 1, "id": number, "at": number, "status": "open", "note": "first", "version": 5, **changes}


def key(number, **changes):
    return {"k": 1, "id": number, **changes}


def counts(**some):
    return {"inserted": 0, "duplicates": 0, **some}


class Table:
    def __init__(self, cluster, schema, rows=3):
        self.cluster, self.name = cluster, create(cluster, schema)
        cluster.insert(self.name, map(row, range(rows)))

    def post(self, body, rule="update", **headers):
        if isinstance(body, str):
            headers["Content-Type"] = "application/x-ndjson" if body.startswith("{") else "text/csv"
        return self.cluster.retrying("POST", f"/v1/tables/{self.name}/rows?on_conflict={rule}", body, headers=headers)

    def refusal(self, body, status, rule="update"):
        response = self.post(body, rule)
        assert response.status == status, response.body
        return response.json()["detail"]

    def rows(self, partition_key=1):
        return sorted(stored(self.cluster, self.name, partition_key), key=lambda each: each["id"])


def as_csv(rows):
    text = io.StringIO()
    writer = csv.DictWriter(text, list(rows[0]))
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue()


def as_ndjson(rows):
    return "".join(json.dumps(each) + "\n" for each in rows)


@pytest.mark.smoke
@pytest.mark.parametrize("spell", [as_csv, as_ndjson, list])
def test_an_update_changes_only_the_columns_that_it_has(cluster, spell):
    table = Table(cluster, SCHEMA)
    assert table.post(spell([key(0, status="paid"), key(1, status="open")])).ok() == counts(updated=1, duplicates=1)
    assert table.post(spell([key(1, note=None), key(2, note="x")])).ok() == counts(updated=2)
    assert table.post(spell([key(2, at=-1), key(2, at=-2)])).ok() == counts(updated=2)
    assert table.post(spell([key(3, at=3, status="new")])).ok() == counts(inserted=1)
    assert table.rows() == [
        row(0, status="paid"),
        row(1, note=None),
        row(2, note="x", at=-2),
        row(3, status="new", note=None, version=None),
    ]


def test_rows_of_one_body_may_have_different_fields_and_apply_in_turn(cluster):
    table = Table(cluster, SCHEMA, rows=2)
    body = [key(0, status="paid"), key(1, note=None), key(0, note="x"), row(2), key(2, at=9), key(1)]
    assert table.post(body).ok() == counts(inserted=1, updated=4, duplicates=1)
    assert table.rows() == [row(0, status="paid", note="x"), row(1, note=None), row(2, at=9)]


def test_bad_updates_store_nothing(cluster):
    table = Table(cluster, SCHEMA)
    good = key(0, status="paid")
    assert "status: there is no value" in table.refusal([good, key(1, status=None)], 400)
    assert "id: there is no value" in table.refusal([good, {"k": 1, "status": "paid"}], 400)
    assert "line 3, column at: there is no value" in table.refusal("k,id,at\n1,0,7\n1,1,\n", 400)
    assert "the header lacks id" in table.refusal("k,status\n1,paid\n", 400)
    assert "staus" in table.refusal("k,id,staus\n1,0,paid\n", 400)
    assert table.rows() == [row(0), row(1), row(2)]


def test_a_row_that_is_not_there_is_named_and_its_partition_stores_nothing(cluster):
    table = Table(cluster, SCHEMA)
    home = {k: cluster.retrying("GET", f"/v1/tables/{table.name}/rows?key={k}").ok()["partition"] for k in range(1, 9)}
    other = next(k for k in home if home[k] != home[1])
    cluster.insert(table.name, [row(0, k=other)])
    detail = table.refusal(f"k,id,status\n1,0,paid\n1,7,paid\n{other},0,paid\n", 409)
    assert "1 row has no stored row to update" in detail
    assert "line 3 (k=1, id=7). It lacks at." in detail
    assert "Not stored: all 2 " in detail
    assert "updated: 1," in detail
    assert table.rows() == [row(0), row(1), row(2)]
    assert table.rows(other) == [row(0, k=other, status="paid")]


def test_an_update_under_a_key_applies_once(cluster):
    table = Table(cluster, SCHEMA, rows=1)
    once = {"Idempotency-Key": "first"}
    assert table.post([key(0, status="paid")], **once).ok() == counts(updated=1)
    table.post([key(0, status="refunded")]).ok()
    assert table.post([key(0, status="paid")], **once).ok() == counts(updated=1)
    assert table.post([key(0, status="other")], **once).status == 422
    assert table.rows() == [row(0, status="refunded")]


def test_a_few_keys_cannot_make_a_node_hold_too_many_wide_rows(start_cluster):
    cluster = start_cluster(nodes=1, partitions=1, limits={"body_bytes": "1MiB"})
    table = Table(cluster, SCHEMA, rows=0)
    for first in (0, 200):
        cluster.insert(table.name, (row(first + n, note="x" * 4000) for n in range(200)))
    changes = [key(n, status="paid") for n in range(400)]
    assert "send fewer at a time" in table.refusal(changes, 413)
    assert table.post(changes[:200]).ok() == counts(updated=200)


@pytest.mark.parametrize("rule", ["update", "replace"])
def test_only_a_greater_version_applies(cluster, rule):
    table = Table(cluster, VERSIONED)
    body = [row(0, version=6, status="charged_back"), row(0, version=5, status="settled"), row(1, status="x"), row(2)]
    assert table.post(body, rule).ok() == counts(
        duplicates=1, stale=2, ties=1, tied=["line 1 (k=1, id=1)"], **{f"{rule}d": 1}
    )
    assert table.post([row(0, version=4)], rule).ok() == counts(stale=1)
    assert "version: there is no value" in table.refusal([row(0, version=None)], 400, rule)
    assert "version: there is no value" in table.refusal("k,id,at,status\n1,0,0,x\n", 400, rule)
    assert table.rows() == [row(0, version=6, status="charged_back"), row(1), row(2)]


def test_reject_and_skip_take_no_account_of_versions(cluster):
    table = Table(cluster, VERSIONED, rows=1)
    for version in (4, 6):
        table.refusal([row(0, version=version)], 409, "reject")
        assert table.post([row(0, version=version)], "skip").ok() == counts(skipped=1)
    assert table.rows() == [row(0)]


def test_version_by_can_be_added_to_a_table_and_taken_away(cluster):
    table = Table(cluster, {**SCHEMA, "columns": SCHEMA["columns"][:-1]}, rows=0)
    cluster.insert(table.name, [key(0, at=0, status="open", note="first")])
    cluster.create_table(table.name, VERSIONED)
    assert cluster.retrying("GET", f"/v1/tables/{table.name}").ok() == VERSIONED
    lowest = -(2**63)
    answer = table.post([key(0, version=lowest), key(0, version=lowest, at=1)]).ok()
    assert answer == counts(updated=1, stale=1, ties=1, tied=["line 1 (k=1, id=0)"])
    cluster.create_table(table.name, SCHEMA)
    assert table.post([key(0, at=2)]).ok() == counts(updated=1)
    assert table.rows() == [row(0, version=lowest, at=2)]


@pytest.mark.parametrize("column", ["id", "status", "unknown", 5])
def test_version_by_needs_a_number_outside_the_key(cluster, column):
    response = cluster.retrying("PUT", "/v1/tables/never", {**SCHEMA, "version_by": column})
    assert response.status == 400
    assert "version_by" in response.json()["detail"]


def test_an_update_of_numbered_rows_must_bring_their_numbers(cluster):
    columns = [{"name": name, "type": "int64"} for name in ("k", "v", "_row", "_digest")]
    schema = {"columns": columns, "partition_by": "k", "primary_key": ["k", "_row", "_digest"]}
    table = Table(cluster, schema, rows=0)
    table.post("k,v\n1,1\n", "reject").ok()
    assert "the header lacks _row, _digest" in table.refusal("k,v\n1,2\n", 400)
    [before] = stored(cluster, table.name)
    assert table.post([{**before, "v": 2}]).ok() == counts(updated=1)


@pytest.mark.parametrize("name", ["changes.csv", "changes.ndjson", "changes.json", "changes.parquet"])
def test_load_updates_from_every_format(cluster, tmp_path, name):
    table = Table(cluster, VERSIONED)
    changes = [key(0, note=None, version=6), key(1, note="late", version=4), key(2, note="x", version=7)]
    path = tmp_path / name
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(changes), path)
    else:
        path.write_text({".csv": as_csv, ".ndjson": as_ndjson, ".json": json.dumps}[path.suffix](changes))
    assert "2 updated, 1 stale" in cluster.cli("load", table.name, path, "--on-conflict=update").stdout
    assert table.rows() == [row(0, note=None, version=6), row(1), row(2, note="x", version=7)]


def test_the_status_changes_of_the_payments_example(cluster):
    example = ROOT / "examples" / "payments"
    cluster.cli("table", "put", "payments", example / "tables/payments.json")
    cluster.cli("load", "payments", example / "tables/payments.csv")
    cluster.cli("table", "put", "payments", example / "with-status.json")
    loaded = cluster.cli("load", "payments", example / "status-changes.csv", "--on-conflict=update")
    assert "2 updated, 1 stale" in loaded.stdout
    statuses = {each["merchant"]: each["status"] for each in stored(cluster, "payments", 11)}
    assert statuses == {"Corner Bakery": "settled", "Northline Rail": "charged_back"}


def test_load_keeps_the_order_of_a_file_of_many_pieces_and_names_its_lines(cluster, tmp_path):
    name = create_with(cluster, a="int64", b="string")
    cluster.insert(name, (key(n, b="kept") for n in range(1000)))
    path = tmp_path / "changes.csv"
    path.write_text("k,id,a\n" + "".join(f"1,{n % 1000},{n}\n" for n in range(500_000)))
    assert "500000 updated" in cluster.cli("load", name, path, "--on-conflict=update").stdout
    assert sorted(map(tuple, map(dict.values, stored(cluster, name)))) == [
        (1, n, 499_000 + n, "kept") for n in range(1000)
    ]
    path.write_text("k,id,status\n" + "1,0,paid\n" * 500_000 + "1,9,paid\n")
    assert "line 500002 (k=1, id=9)" in refusal(cluster, Table(cluster, SCHEMA).name, path, "--on-conflict=update")


def test_the_greatest_version_wins_among_racing_writers_while_a_node_is_killed(start_cluster):
    cluster = start_cluster()
    name = create(cluster, VERSIONED)
    keys, last = range(1, 25), 150
    cluster.insert(name, (row(0, k=k, version=0) for k in keys))
    versions = random.Random(1).sample(range(1, last + 1), last)

    def send(version):
        body = [key(0, k=k, version=version, status=f"s{version}", at=version) for k in keys]
        with tallyhost.Client([cluster.url(node) for node in cluster.ids], cluster.token) as client:
            written = client.insert(name, body, on_conflict="update")
        assert written.updated + written.stale == len(keys)

    with ThreadPoolExecutor(6) as pool:
        sent = [pool.submit(send, version) for version in versions]
        sent[last // 5].result()
        cluster.kill(2)
        sent[last // 2].result()
        cluster.start(2)
        for each in sent:
            each.result()
    cluster.await_healthy()
    cluster.kill(1)  # The node that was away must now serve.
    for k in keys:
        found = cluster.retrying("GET", f"/v1/tables/{name}/rows?key={k}", node=2).ok()["rows"]
        assert found == [row(0, k=k, version=last, status=f"s{last}", at=last)]

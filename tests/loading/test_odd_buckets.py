"""`load` accounts for every object, whatever S3 lists or fails to list."""

import json
import threading
import urllib.parse
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from exports import table_rows
from harness import Cluster
from small_tables import create_with, refusal, values
from test_delta_logs import add, checkpoint, commit, put
from tills import count, erase, load


class Bucket(ThreadingHTTPServer):
    """It takes keys that Amazon takes and MinIO does not."""

    objects: dict[str, bytes]
    status_of_folders = 200
    hides_logs = False


class Handler(BaseHTTPRequestHandler):
    server: Bucket

    def answer(self) -> tuple[int, bytes]:
        path, _, query = self.path.partition("?")
        asked = dict(urllib.parse.parse_qsl(query))
        if "list-type" not in asked:
            if self.server.hides_logs and "_delta_log" in path:
                return 403, b""
            if path.removeprefix("/lake/") not in self.server.objects:
                return 404, b""
            return 206 if self.command == "GET" else 200, self.server.objects[path.removeprefix("/lake/")]
        entries = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(content)}</Size></Contents>"
            for key, content in sorted(self.server.objects.items())
            if key.startswith(asked.get("prefix", ""))
        )
        status = self.server.status_of_folders if "delimiter" in asked else 200
        return status, f"<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>".encode()

    def do_GET(self) -> None:
        status, body = self.answer()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    def do_HEAD(self) -> None:
        self.do_GET()


@pytest.fixture
def bucket(monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    with Bucket(("127.0.0.1", 0), Handler) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"):
            monkeypatch.setenv(name, "test")
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_a_key_with_two_slashes_is_refused(cluster: Cluster, bucket: Bucket) -> None:
    table = create_with(cluster, v="int64")
    bucket.objects = {"sales/a.csv": b"k,id,v\n1,1,1\n", "sales//2027/b.csv": b"k,id,v\n1,2,2\n"}
    assert "sales//2027/b.csv" in cluster.cli("load", table, "s3://lake/sales", check=False).stderr
    assert values(cluster, table) == []


def test_a_rename_leaves_the_objects_that_have_not_moved(cluster: Cluster, bucket: Bucket) -> None:
    table = create_with(cluster)
    bucket.objects = {"sales/in/a.csv": b"k,id\n1,1\n", "sales/in/b.csv": b"k,id\n1,2\n"}
    load(cluster, table, "s3://lake/sales")
    erase(cluster, table, 1)
    bucket.objects["sales/done/a.csv"] = bucket.objects.pop("sales/in/a.csv")
    cluster.cli("source", "rename", table, "s3://lake/sales/in/", "s3://lake/sales/done/")
    assert load(cluster, table, "s3://lake/sales") == (0, 2) and count(cluster, table) == 0


def test_an_object_with_the_name_of_a_folder_is_loaded(cluster: Cluster, bucket: Bucket) -> None:
    table = create_with(cluster, v="int64")
    bucket.objects = {"sales/a.csv": b"k,id,v\n1,1,1\n", "sales/a.csv/b.csv": b"k,id,v\n1,2,2\n"}
    cluster.cli("load", table, "s3://lake/sales")
    assert values(cluster, table) == [1, 2]


@pytest.mark.parametrize(("status", "loaded"), [(400, []), (403, [1])])
def test_a_folder_that_is_not_listed_is_plain_only_if_its_log_is_not_found(
    cluster: Cluster, bucket: Bucket, tmp_path: Path, status: int, loaded: list[int]
) -> None:
    table = create_with(cluster, v="int64")
    duckdb.sql(f"copy (select 1 k, 1 id, 1 v) to '{tmp_path}/a.parquet'")
    bucket.objects, bucket.status_of_folders = {"sales/a.parquet": (tmp_path / "a.parquet").read_bytes()}, status
    done = cluster.cli("load", table, "s3://lake/sales", check=False)
    assert values(cluster, table) == loaded and ("Delta" in done.stderr) == (not loaded)


def test_a_named_object_is_loaded_with_the_folder_of_its_name(cluster: Cluster, bucket: Bucket) -> None:
    table = create_with(cluster, v="int64")
    bucket.objects = {"sales/a.csv": b"k,id,v\n1,1,1\n", "sales/a.csv/b.csv": b"k,id,v\n1,2,2\n"}
    cluster.cli("load", table, "s3://lake/sales/a.csv")
    assert values(cluster, table) == [1, 2]


@pytest.mark.parametrize("hidden", [False, True])
def test_a_delta_table_that_may_not_be_listed_is_refused(
    cluster: Cluster, bucket: Bucket, tmp_path: Path, hidden: bool
) -> None:
    table, folder = create_with(cluster), "s3://lake/pay/de"
    duckdb.sql(f"copy (select 1 k, 1 id) to '{tmp_path}/a.parquet'")
    bucket.objects = {"pay/de/a.parquet": (tmp_path / "a.parquet").read_bytes(), f"pay/_delta_log/{0:020}.json": b"{}"}
    bucket.status_of_folders, bucket.hides_logs = 403, hidden
    assert ("--live-files" if hidden else "load TABLE s3://lake/pay`") in refusal(cluster, table, folder)
    assert count(cluster, table) == 0
    cluster.cli("load", table, folder, "--live-files", check=False)
    assert count(cluster, table) == hidden


def test_text_needs_no_look_for_a_log(cluster: Cluster, bucket: Bucket) -> None:
    table = create_with(cluster, v="int64")
    bucket.objects, bucket.status_of_folders, bucket.hides_logs = {"sales/a.csv": b"k,id,v\n1,1,1\n"}, 403, True
    cluster.cli("load", table, "s3://lake/sales")
    assert values(cluster, table) == [1]


def upload(bucket: Bucket, root: Path) -> None:
    bucket.objects = {f"pay/{file.relative_to(root)}": file.read_bytes() for file in root.rglob("*") if file.is_file()}
    bucket.status_of_folders = 403


@pytest.mark.parametrize(
    ("form", "last"),
    [
        ("single", {}),
        ("parts", {"parts": 2}),
        ("sidecars", {"v2Checkpoint": {"path": f"{10:020}.checkpoint.80a0-83e8.parquet"}}),
    ],
)
def test_a_checkpoint_is_found_by_name(
    cluster: Cluster, bucket: Bucket, tmp_path: Path, form: str, last: dict[str, object]
) -> None:
    table = create_with(cluster, v="string")
    put(tmp_path, "Xq/a.parquet", 1)
    checkpoint(tmp_path, form, {}, {"add": {"path": "Xq/a.parquet", "partitionValues": {"v": "FR"}}})
    (tmp_path / "_delta_log/_last_checkpoint").write_text(json.dumps({"version": 10, **last}))
    add(tmp_path, "b.parquet", 2, v="DE")
    upload(bucket, tmp_path)
    cluster.cli("load", table, "s3://lake/pay")
    assert values(cluster, table) == ["FR", "DE"]


def test_the_loaded_version_is_found_behind_a_later_checkpoint(
    cluster: Cluster, bucket: Bucket, tmp_path: Path
) -> None:
    table = create_with(cluster, v="string")
    write_deltalake(tmp_path, pa.table({"k": [1, 1, 2], "id": [1, 2, 3], "v": ["FR", "DE", "IT"]}))
    upload(bucket, tmp_path)
    cluster.cli("load", table, "s3://lake/pay")
    erase(cluster, table, 2)
    DeltaTable(tmp_path).delete("id = 1")
    DeltaTable(tmp_path).create_checkpoint()
    upload(bucket, tmp_path)
    cluster.cli("load", table, "s3://lake/pay")
    assert table_rows(cluster, table) == [(1, 2, "DE")]


def test_a_log_that_may_not_be_read_passes_for_no_plain_folder(
    cluster: Cluster, bucket: Bucket, tmp_path: Path
) -> None:
    table = create_with(cluster, v="string")
    add(tmp_path, "Xq/a.parquet", 1, v="FR")
    upload(bucket, tmp_path)
    bucket.objects["pay/_delta_log"] = b""  # Its listings have no folders otherwise.
    bucket.status_of_folders, bucket.hides_logs = 200, True
    assert "Delta" in refusal(cluster, table, "s3://lake/pay/Xq", "--live-files")
    assert "_delta_log" in refusal(cluster, table, "s3://lake/pay", "--live-files")
    assert count(cluster, table) == 0


def test_a_rewrite_in_s3_keeps_no_deleted_row(cluster: Cluster, bucket: Bucket, tmp_path: Path) -> None:
    def ids_after_a_load() -> list[int]:
        upload(bucket, tmp_path)
        cluster.cli("load", table, "s3://lake/pay/", "--live-files")
        return values(cluster, table, "id")

    table = create_with(cluster)
    add(tmp_path, "a.parquet", 1)
    assert ids_after_a_load() == [1]
    add(tmp_path, "b.parquet", 2)
    assert ids_after_a_load() == [1, 2]
    put(tmp_path, "c.parquet", 3)
    commit(tmp_path, add={"path": "c.parquet"}, remove={"path": "a.parquet"})
    assert ids_after_a_load() == [2, 3]

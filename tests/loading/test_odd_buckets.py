"""`load` accounts for every object, whatever S3 lists or fails to list."""

import json
import threading
import urllib.parse
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import duckdb
import pytest
from harness import Cluster
from small_tables import create, create_with, refusal, values
from test_delta_logs import add, checkpoint
from test_delta_rewrites import change
from tills import count, schema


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


def test_an_object_with_the_name_of_a_folder_is_loaded(cluster: Cluster, bucket: Bucket) -> None:
    table = create_with(cluster, v="int64")
    bucket.objects = {"sales/a.csv": b"k,id,v\n1,1,1\n", "sales/a.csv/b.csv": b"k,id,v\n1,2,2\n"}
    cluster.cli("load", table, "s3://lake/sales")
    assert values(cluster, table) == [1, 2]


@pytest.mark.parametrize(("status", "loaded"), [(400, []), (403, [1])])
def test_only_a_forbidden_listing_passes_for_that_of_a_plain_folder(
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


@pytest.mark.parametrize(
    "hidden", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="Nothing shows the table."))]
)
def test_a_delta_table_that_may_not_be_listed_is_refused(
    cluster: Cluster, bucket: Bucket, tmp_path: Path, hidden: bool
) -> None:
    duckdb.sql(f"copy (select 1 k, 1 id) to '{tmp_path}/a.parquet'")
    bucket.objects = {"pay/de/a.parquet": (tmp_path / "a.parquet").read_bytes(), f"pay/_delta_log/{0:020}.json": b"{}"}
    bucket.status_of_folders, bucket.hides_logs = 403, hidden
    assert "Delta" in cluster.cli("load", create_with(cluster), "s3://lake/pay/de", check=False).stderr


def test_live_files_lose_no_value_of_a_log_that_may_not_be_listed(
    cluster: Cluster, bucket: Bucket, tmp_path: Path
) -> None:
    table = create_with(cluster, v="string")
    duckdb.sql(f"copy (select 1 k, 1 id) to '{tmp_path}/a.parquet'")
    log = b'{"add": {"path": "Xq/a.parquet", "partitionValues": {"v": "FR"}}}'
    bucket.objects = {"pay/Xq/a.parquet": (tmp_path / "a.parquet").read_bytes(), f"pay/_delta_log/{0:020}.json": log}
    bucket.status_of_folders = 403
    cluster.cli("load", table, "s3://lake/pay/Xq", "--live-files", check=False)
    assert values(cluster, table) in ([], ["FR"])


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
    table, flags = create_with(cluster, v="string"), ("--live-files", "--folders=columns")
    checkpoint(tmp_path, form, {"partitionColumns": ["v"]})
    (tmp_path / "_delta_log/_last_checkpoint").write_text(json.dumps({"version": 10, **last}))
    add(tmp_path, "a.parquet", 1)
    upload(bucket, tmp_path)
    assert "only its log has" in refusal(cluster, table, "s3://lake/pay/a.parquet", *flags)


def test_live_files_lose_no_value_of_a_log_that_may_not_be_read(
    cluster: Cluster, bucket: Bucket, tmp_path: Path
) -> None:
    table = create_with(cluster, v="string")
    add(tmp_path, "Xq/a.parquet", 1, v="FR")
    add(tmp_path, "b.parquet", 2)
    upload(bucket, tmp_path)
    bucket.objects["pay/_delta_log"] = b""  # Its listings have no folders otherwise.
    bucket.status_of_folders, bucket.hides_logs = 200, True
    assert "s3:GetObject" in refusal(cluster, table, "s3://lake/pay/Xq", "--live-files")
    cluster.cli("load", table, "s3://lake/pay/b.parquet", "--live-files")


def test_a_rewrite_in_s3_doubles_no_row(cluster: Cluster, bucket: Bucket, tmp_path: Path) -> None:
    table, job = create(cluster, schema()), ("s3://lake/pay", "--live-files")
    change(tmp_path, {"a": [1, 2]})
    upload(bucket, tmp_path)
    cluster.cli("load", table, *job)
    change(tmp_path, {"b": [2]}, "a")
    upload(bucket, tmp_path)
    assert "--source=s3://lake/pay/a.parquet" in refusal(cluster, table, *job)
    cluster.cli("table", "delete", table, "--source=s3://lake/pay/a.parquet")
    cluster.cli("load", table, *job)
    assert count(cluster, table) == 1

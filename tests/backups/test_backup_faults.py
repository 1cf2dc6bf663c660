"""`backup` and `restore` with damage on the way, other limits, other releases and other readers."""

import contextlib
import http.client
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from conftest import clusters_in
from harness import TALLYHOST, Response, eventually, tallyhost

NOTES = {
    "columns": [{"name": "key", "type": "int64"}, {"name": "n", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "key",
    "primary_key": ["key", "n"],
}
ROWS = [{"key": 1, "n": n, "text": random.Random(n).randbytes(2000).hex()} for n in range(2500)]  # Two steps.


@contextlib.contextmanager
def proxy(answer):
    """Gives the URL of a server whose `answer` takes a method, a path and a body."""

    class Handler(BaseHTTPRequestHandler):
        def serve(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = answer(self.command, self.path, body)
                self.send_response(response.status)
                self.send_header("Content-Type", response.headers.get("content-type", "text/plain"))
                self.send_header("Content-Length", str(len(response.body)))
                if "tallyhost-api" in response.headers:
                    self.send_header("Tallyhost-Api", response.headers["tallyhost-api"])
                self.end_headers()
                self.wfile.write(response.body)

        def log_message(self, *_):
            pass

    for method in ("GET", "POST", "PUT", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.serve)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def through(answer, cluster, *arguments):
    with proxy(answer) as url:
        return tallyhost(*arguments, "--url", url, "--token", cluster.token, check=False)


def fill(cluster):
    cluster.create_table("notes", NOTES)
    cluster.insert("notes", ROWS)
    cluster.retrying("PUT", "/v1/principals/auditor", {"read": ["ledger2026"]}).ok()
    return cluster


def assert_filled(cluster):
    assert cluster.retrying("GET", "/v1/tables/notes/rows?key=1&limit=100000").ok()["rows"] == ROWS
    assert b"ledger2026" in cluster.retrying("GET", "/v1/principals").body


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    folder = tmp_path_factory.mktemp("saved")
    with clusters_in(folder) as start:
        fill(start(nodes=1, partitions=1)).cli("backup", folder / "backup")
    return folder / "backup"


def flip_once(flips, body):
    for text in [text for text in flips if text in body]:
        flips.remove(text)
        body = body.replace(text, text[:-1] + bytes([text[-1] ^ 1]), 1)
    return body


def test_bits_that_flip_on_the_way_to_the_nodes_are_not_restored(start_cluster, saved):
    cluster = start_cluster(nodes=1, partitions=1)
    flips = [b"ledger2026", b"text"]
    done = through(
        lambda verb, path, body: cluster.request(verb, path, flip_once(flips, body)), cluster, "restore", saved
    )
    assert done.returncode == 0 and not flips, done.stderr
    assert_filled(cluster)


def test_a_bit_that_flips_on_the_way_from_the_nodes_is_not_saved(start_cluster, tmp_path):
    source = fill(start_cluster(nodes=1, partitions=1))
    flips = []

    def answer(verb, path, body):
        if path.startswith("/v1/backup/groups/25?"):
            flips.append(b"ledger2026")  # In the catalog, which comes last.
        response = source.request(verb, path, body or None)
        return Response(response.status, response.headers, flip_once(flips, response.body))

    done = through(answer, source, "backup", tmp_path / "backup")
    assert done.returncode == 0 and not flips, done.stderr
    target = start_cluster(nodes=1, partitions=1)
    target.cli("restore", tmp_path / "backup")
    assert_filled(target)


def test_a_restore_needs_no_large_body_bytes(start_cluster, saved):
    cluster = start_cluster(nodes=1, partitions=1, limits={"body_bytes": "1MiB"})
    cluster.cli("restore", saved)
    assert_filled(cluster)


def test_a_limit_that_no_step_fits_is_named_before_anything_changes(start_cluster, saved):
    cluster = start_cluster(nodes=1, partitions=1, limits={"body_bytes": "1MiB", "message_bytes": "5MiB"})
    assert "message_bytes is at least" in cluster.cli("restore", saved, check=False).stderr
    assert cluster.retrying("GET", "/v1/tables").ok() == {"tables": []}


def test_nodes_of_another_release_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=1)
    release = tallyhost("--version").stdout.strip().encode()

    def as_another_release(verb, path, body):
        response = cluster.request(verb, path, body or None)
        return Response(response.status, response.headers, response.body.replace(release, b"tallyhost 0.2.9"))

    done = through(as_another_release, cluster, "backup", tmp_path / "backup")
    assert done.returncode == 1 and "0.2.9" in done.stderr
    assert not (tmp_path / "backup").exists()


def test_of_backups_that_start_on_one_folder_only_one_goes_on(start_cluster, tmp_path):
    cluster = fill(start_cluster(nodes=1, partitions=1))
    reading, released = threading.Event(), threading.Event()

    def held_at_the_first_group(verb, path, body):
        if "/groups/" in path:
            reading.set()
            released.wait()
        return cluster.request(verb, path, body or None)

    with ThreadPoolExecutor() as pool:
        first = pool.submit(through, held_at_the_first_group, cluster, "backup", tmp_path / "backup")
        try:
            eventually(reading.is_set, "the first backup to begin")
            second = cluster.cli("backup", tmp_path / "backup", check=False)
        finally:
            released.set()
    assert first.result().returncode == 0
    assert second.returncode == 1 and "new or empty folder" in second.stderr
    tallyhost("restore", "--check", tmp_path / "backup")


def test_backups_and_a_repair_through_one_node_do_not_close_each_others_snapshots(start_cluster, tmp_path):
    cluster = fill(start_cluster(partitions=1, limits={"snapshot_bytes_per_second": "4MiB"}))
    node = cluster.await_healthy()["partitions"][0]["leader"] % 3 + 1
    cluster.kill(node)
    cluster.wipe(node)
    cluster.start(node)
    line = [TALLYHOST, "backup", "--url", cluster.url(node), "--token", cluster.token]
    backups = [subprocess.Popen([*line, tmp_path / name]) for name in ("one", "two")]
    assert [backup.wait() for backup in backups] == [0, 0]
    cluster.await_healthy()


def test_a_backups_repeated_request_takes_the_snapshot_of_its_first(start_cluster):
    cluster = fill(start_cluster(nodes=1, partitions=1))
    first, again, other = (
        cluster.retrying("POST", f"/v1/backup/groups/25?wait_s=60&backup={backup}") for backup in (1, 1, 2)
    )
    assert first.status == 200 and first.body == again.body != other.body


def test_a_backup_keeps_the_files_that_it_had_before_a_failure(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=1)
    for table in ("one", "two"):  # A block each, which no merge replaces.
        cluster.create_table(table, NOTES)
        cluster.insert(table, ROWS[:1])
    files = []

    def failing_at_the_second_file(verb, path, body):
        if verb == "GET" and path.endswith("offset=0"):
            files.append(int(path.split("file=")[1].split("&")[0]))
            if files[-1] == 1 and files.count(1) == 1:
                raise OSError
        return cluster.request(verb, path, body or None)

    assert through(failing_at_the_second_file, cluster, "backup", tmp_path / "second").returncode == 0
    tallyhost("restore", "--check", tmp_path / "second")
    assert files[files.index(1) :][:2] == [1, 1]


def test_what_was_written_during_a_backup_can_be_sent_again_in_order(start_cluster, tmp_path):
    def insert(cluster, key, name=None):
        headers = {"Idempotency-Key": name} if name else {}
        return cluster.insert("notes", [{"key": key, "n": 0, "text": ""}], headers=headers)

    def work(cluster):
        cluster.retrying("DELETE", "/v1/tables/notes/rows?key=1").ok()
        insert(cluster, 1, f"insert-{turn}")
        insert(cluster, 2)
        cluster.retrying("DELETE", "/v1/tables/notes/rows?key=2", headers={"Idempotency-Key": f"delete-{turn}"}).ok()

    def working_meanwhile(verb, path, body):
        if path.startswith("/v1/backup/groups/1?"):
            work(source)
        return source.request(verb, path, body or None)

    source = start_cluster(nodes=1, partitions=1)
    source.create_table("notes", NOTES)
    for _ in range(100):  # So that the restored key lies far beyond the logs of the later clusters.
        insert(source, 4)
    assert insert(source, 3, "before")["inserted"] == 1
    for turn in range(2):
        assert through(working_meanwhile, source, "backup", tmp_path / f"backup-{turn}").returncode == 0
        source = start_cluster(nodes=1, partitions=1)
        source.cli("restore", tmp_path / f"backup-{turn}")
        work(source)
        rows = [source.retrying("GET", f"/v1/tables/notes/rows?key={key}").ok()["rows"] for key in (1, 2)]
        assert list(map(len, rows)) == [1, 0]
        assert insert(source, 3, "before")["inserted"] == 1


def test_an_insert_from_during_a_backup_can_be_sent_again_after_one_of_its_rows_was_replaced(start_cluster, tmp_path):
    def work(cluster):
        for name, path, rows in (
            ("delete", "deletions", [{"key": 1, "n": 1}]),
            ("insert", "rows", [{"key": 1, "n": n, "text": "first"} for n in (1, 2)]),
            ("replace", "rows?on_conflict=replace", [{"key": 1, "n": 2, "text": "second"}]),
        ):
            cluster.retrying("POST", f"/v1/tables/notes/{path}", rows, headers={"Idempotency-Key": name})

    def working_meanwhile(verb, path, body):
        if path.startswith("/v1/backup/groups/1?"):
            work(source)
        return source.request(verb, path, body or None)

    source, restored = (start_cluster(nodes=1, partitions=1) for _ in range(2))
    source.create_table("notes", NOTES)
    through(working_meanwhile, source, "backup", tmp_path / "backup").check_returncode()
    restored.cli("restore", tmp_path / "backup")
    work(restored)
    rows = restored.retrying("GET", "/v1/tables/notes/rows?key=1").ok()["rows"]
    assert sorted((row["n"], row["text"]) for row in rows) == [(1, "first"), (2, "second")]


def test_the_key_of_a_token_that_was_not_restored_says_so(start_cluster, tmp_path):
    def ask(cluster):
        return cluster.retrying("POST", "/v1/principals/auditor/tokens", headers={"Idempotency-Key": "token"})

    def change(cluster):
        return cluster.retrying("PUT", "/v1/principals/auditor", {}, headers={"Idempotency-Key": "principal"})

    source = start_cluster(nodes=1, partitions=1)
    change(source).ok()
    ask(source).ok()
    source.cli("backup", tmp_path / "backup")
    target = start_cluster(nodes=1, partitions=1)
    target.cli("restore", tmp_path / "backup")
    change(target).ok()
    assert ask(target).json()["reason"] == "token_not_restored"


def test_a_table_that_moves_to_a_new_one_during_a_backup_is_saved_and_the_move_can_be_repeated(start_cluster, tmp_path):
    def move(cluster):
        cluster.insert("notes", ROWS[10:15], headers={"Idempotency-Key": "early"})
        cluster.retrying("DELETE", "/v1/tables/notes", headers={"Idempotency-Key": "drop"}).ok()
        cluster.retrying("PUT", "/v1/tables/notes", NOTES, headers={"Idempotency-Key": "create"}).ok()
        cluster.insert("notes", ROWS[:10], headers={"Idempotency-Key": "copy"})

    def moving_at_the_end(verb, path, body):
        paths.append(path)
        if path.endswith("/catalog") and not moved and any("/groups/25?" in earlier for earlier in paths):
            moved.append(move(source))
        return source.request(verb, path, body or None)

    paths, moved = [], []
    source = start_cluster(nodes=1, partitions=1)
    source.create_table("notes", NOTES)
    source.insert("notes", ROWS[:10])
    assert through(moving_at_the_end, source, "backup", tmp_path / "backup").returncode == 0 and moved
    target = start_cluster(nodes=1, partitions=1)
    target.cli("restore", tmp_path / "backup")
    assert target.retrying("GET", "/v1/tables/notes/rows?key=1").ok()["rows"] == ROWS[:10]
    move(target)
    assert target.retrying("GET", "/v1/tables/notes/rows?key=1").ok()["rows"] == ROWS[:10]


@pytest.mark.parametrize("scratch", [False, True])
@pytest.mark.parametrize("moves_at", ["/v1/backup/groups/25?", "/v1/backup/snapshots/", "/v1/backup/groups/1?"])
def test_a_table_that_is_rebuilt_beside_a_scratch_table_is_in_the_backup(start_cluster, tmp_path, scratch, moves_at):
    def rows(cluster, table):
        return cluster.retrying("GET", f"/v1/tables/{table}/rows?key=1").ok()["rows"]

    def move(old, new):
        source.create_table(new, NOTES)
        source.insert(new, rows(source, old))
        source.retrying("DELETE", f"/v1/tables/{old}").ok()

    def working_meanwhile(verb, path, body):
        with lock:
            if scratch and (path.endswith("/catalog") or "/holds/" in path):
                source.retrying("DELETE", "/v1/tables/scratch").ok()
                source.create_table("scratch", NOTES)
            if steps and path.startswith(moves_at if len(steps) == 2 else "/v1/backup/catalog"):
                move(*steps.pop(0))
        return source.request(verb, path, body or None)

    lock, steps = threading.Lock(), [("notes", "rebuilt"), ("rebuilt", "notes")]
    source, target = (start_cluster(nodes=1, partitions=1) for _ in range(2))
    for table in ("notes", "scratch"):
        source.create_table(table, NOTES)
    source.insert("notes", ROWS[:10])
    done = through(working_meanwhile, source, "backup", tmp_path / "backup")
    assert rows(source, "notes") == ROWS[:10] and not steps
    assert done.returncode == 0, done.stderr
    target.cli("restore", tmp_path / "backup")
    assert rows(target, "notes") == ROWS[:10]


def test_a_table_that_comes_and_goes_all_the_time_stops_no_backup(start_cluster, tmp_path):
    def with_a_new_scratch_table(verb, path, body):
        if path.endswith("/catalog"):
            source.retrying("DELETE", "/v1/tables/scratch").ok()
            source.create_table("scratch", NOTES)
        return source.request(verb, path, body or None)

    source = start_cluster(nodes=1, partitions=1)
    for table in ("notes", "scratch"):
        source.create_table(table, NOTES)
    source.insert("notes", ROWS[:10])
    done = through(with_a_new_scratch_table, source, "backup", tmp_path / "backup")
    assert done.returncode == 0, done.stderr
    target = start_cluster(nodes=1, partitions=1)
    target.cli("restore", tmp_path / "backup")
    assert target.retrying("GET", "/v1/tables/notes/rows?key=1").ok()["rows"] == ROWS[:10]


def test_a_backup_fails_if_its_cluster_is_restored_meanwhile(start_cluster, saved, tmp_path):
    def restoring_at_the_end(verb, path, body):
        paths.append(path)
        if path.endswith("/catalog") and "/snapshots/" in "".join(paths):
            cluster.cli("restore", saved, check=False)
        return cluster.request(verb, path, body or None)

    paths = []
    cluster = start_cluster(nodes=1, partitions=1)
    done = through(restoring_at_the_end, cluster, "backup", tmp_path / "backup")
    assert done.returncode == 1 and "restored meanwhile" in done.stderr

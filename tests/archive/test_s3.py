"""Archives and backups in a real MinIO."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.fs
import pytest
from archives import now, rows_of
from conftest import StartCluster
from harness import eventually, tallyhost
from object_server import ObjectServer
from test_archive import archived, note, refusal, restored
from test_backup_faults import NOTES


def objects_in(s3: ObjectServer, place: str) -> dict[str, bytes]:
    files = s3.files()
    found = files.get_file_info(pyarrow.fs.FileSelector(place.removeprefix("s3://"), recursive=True))
    return {one.path: files.open_input_stream(one.path).read() for one in found if one.is_file}


def test_an_archive_outlasts_an_outage_and_shows_no_credential(start_cluster: StartCluster, s3: ObjectServer) -> None:
    source = archived(start_cluster, place := s3.place() + "/é +&?%2F", nodes=3)
    s3.kill()
    try:
        source.insert("notes", [note(1)])
        between = now()
        eventually(lambda: "s3://" in source.status()["archive"]["trouble"], "the cause")
        shown = str(source.status())
        source.insert("notes", [note(2)])
    finally:
        s3.start()
    source.cli("archive", "start", place)
    source.cli("archive", "stop")
    assert rows_of(restored(start_cluster, place, "--to", between)) == [note(0), note(1)]
    assert rows_of(restored(start_cluster, place)) == [note(n) for n in range(3)]
    shown += "".join(map(source.log, source.ids)) + str(objects_in(s3, place))
    assert s3.secret not in shown and s3.key_id not in shown


def test_a_lost_object_is_noticed_and_a_purge_leaves_no_erased_byte(
    start_cluster: StartCluster, s3: ObjectServer
) -> None:
    source = archived(start_cluster, place := s3.place())
    source.insert("notes", [note(1, text="kept-row")])
    source.cli("archive", "stop")
    (segment,) = (name for name, content in objects_in(s3, place).items() if b"kept-row" in content)
    source.insert("notes", [note(0, key=2, text="ZQXJ-erased")])
    source.cli("archive", "start", place)
    s3.files().delete_file(segment)
    eventually(lambda: "The archive has lost logs/" in str(source.status()["problems"]), "the warning")
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    source.cli("table", "purge", "notes")
    source.cli("archive", "stop")
    assert not [name for name, content in objects_in(s3, place).items() if b"ZQXJ" in content]
    assert rows_of(restored(start_cluster, place)) == [note(0), note(1, text="kept-row")]


def test_one_of_several_backups_gets_the_place(start_cluster: StartCluster, s3: ObjectServer, tmp_path: Path) -> None:
    source, place = archived(start_cluster, tmp_path / "archive"), s3.place()
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda _: source.cli("backup", place, check=False), range(3)))
    assert sorted("new or empty" in run.stderr for run in runs) == [False, True, True], runs
    assert rows_of(restored(start_cluster, place)) == [note(0)]


def test_a_list_of_several_pages_is_read_whole(start_cluster: StartCluster, s3: ObjectServer) -> None:
    archived(start_cluster, place := s3.place()).cli("archive", "stop")
    files = s3.files()
    with ThreadPoolExecutor(16) as pool:  # All of these come before the label.
        list(pool.map(lambda n: files.create_dir(f"{place.removeprefix('s3://')}/a{n}", recursive=False), range(1001)))
    assert "Archived state" in tallyhost("restore", "--check", place).stdout


def test_credentials_come_from_a_profile_too(s3: ObjectServer, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(file := tmp_path / "credentials"))
    monkeypatch.setenv("AWS_PROFILE", "night.shift")
    assert "set AWS_ACCESS_KEY_ID" in refusal(s3.place())
    for secret, message in (("wrong", "SignatureDoesNotMatch; check the credentials"), (s3.secret, "has no index")):
        file.write_text(f"[night.shift]\naws_access_key_id = {s3.key_id}\naws_secret_access_key = {secret}\n")
        assert message in refusal(s3.place())


@pytest.mark.usefixtures("s3")
def test_a_wrong_place_is_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, partitions=1)
    for place, message in {
        "s3://no-such-bucket/a": "NoSuchBucket",
        "s3://id:hidden@bucket/a": "s3://BUCKET/PREFIX",
        "s3://": "s3://BUCKET/PREFIX",
        "gs://bucket/a": "s3://BUCKET/PREFIX",
    }.items():
        for command in (["archive", "start"], ["backup"], ["restore"]):
            shown = cluster.cli(*command, place, check=False).stderr
            assert message in shown and "hidden" not in shown
    assert cluster.status()["archive"] is None


def test_a_large_object_arrives_whole_in_parts(start_cluster: StartCluster, s3: ObjectServer) -> None:
    source, place = start_cluster(nodes=1, partitions=1), s3.place()
    source.create_table("notes", NOTES)
    source.insert("notes", rows := [note(n, text=f"{n:04000}") for n in range(5000)])
    source.cli("export", "notes", place, "--format", "ndjson")
    content = max(objects_in(s3, place).values(), key=len)
    assert len(content) > 16 * 2**20
    assert sorted(map(json.loads, content.splitlines()), key=lambda row: row["n"]) == rows

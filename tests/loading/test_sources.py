"""In a table without a key, a file is known by its name, and by a record that outlives its rows."""

import datetime
import gzip
import json
import os
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost
from small_tables import create, create_with, refusal, stored
from tills import (
    CHANGED,
    OTHER,
    PIECE_ROWS,
    RENAME,
    TILL_A,
    TILL_B,
    TIMED,
    change,
    correct,
    erase,
    items,
    load,
    long_file,
    numbers,
    post,
    refused_deletion,
    schema,
    sources,
    today,
    unload,
    write,
)


@pytest.mark.parametrize("partition_by", ["k", "_digest", "_row"])
def test_a_file_that_starts_like_another_is_refused_until_the_user_says_which(
    cluster: Cluster, tmp_path: Path, partition_by: str
) -> None:
    table = create(cluster, schema(partition_by=partition_by))
    first, second = write(tmp_path / "a.csv", TILL_A), write(tmp_path / "b.csv", TILL_B)
    message = refusal(cluster, table, first, str(second))
    assert f"b.csv: it begins like the source {first}" in message and OTHER in message
    assert sources(cluster, table) == {}
    assert load(cluster, table, first) == (3, 0)
    assert OTHER in refusal(cluster, table, second, "--source=b")
    assert "Nothing was deleted" in refused_deletion(cluster, table, second)
    assert load(cluster, table, second, "--source=b", OTHER) == (3, 0)
    assert load(cluster, table, second, "--source=b") == (0, 3)
    assert load(cluster, table, write(first, TILL_A + "1,bun\n")) == (1, 3)
    assert sources(cluster, table) == {"a.csv": (4, 4), "b": (3, 3)}
    assert (unload(cluster, table, first), unload(cluster, table, second, "--source=b")) == (4, 3)


@pytest.mark.parametrize("shared", [PIECE_ROWS - 1, PIECE_ROWS, 3000])
def test_files_may_part_in_any_piece_or_between_two(cluster: Cluster, tmp_path: Path, shared: int) -> None:
    table = create(cluster, schema())
    load(cluster, table, long_file(tmp_path / "a.csv", shared))
    assert load(cluster, table, long_file(tmp_path / "a.csv", 5000)) == (5000 - shared, shared)
    assert OTHER in refusal(cluster, table, long_file(tmp_path / "b.csv", 5000, other_from=shared + 1))
    assert CHANGED in refusal(cluster, table, long_file(tmp_path / "a.csv", 5000, other_from=shared + 1))
    assert numbers(cluster, table) == list(range(1, 5001))


def test_a_file_may_change_its_format_with_its_name(cluster: Cluster, tmp_path: Path) -> None:
    table, first, copy = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A), tmp_path / "copy.ndjson.gz"
    load(cluster, table, first)
    lines = (json.dumps({"item": item, "k": "1"}) for item in ("coffee", "coffee", "tea", "bun"))
    copy.write_bytes(gzip.compress("\r\n".join(lines).encode()))
    message = refusal(cluster, table, copy)
    assert RENAME in message and OTHER in message and len(stored(cluster, table)) == 3
    cluster.cli("source", "rename", table, first, copy)
    assert [load(cluster, table, copy) for _ in range(2)] == [(1, 3), (0, 4)]
    assert sources(cluster, table) == {"copy.ndjson": (4, 4)} and RENAME in refusal(cluster, table, first)
    assert load(cluster, table, copy.rename(tmp_path / "other.ndjson.gz"), OTHER) == (4, 0)


@pytest.mark.parametrize("more", ["", "1,bun\n"])
def test_a_file_that_has_moved_can_be_corrected(cluster: Cluster, tmp_path: Path, more: str) -> None:
    table, first, moved = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A), tmp_path / "moved.csv"
    load(cluster, table, first)
    cluster.cli("source", "rename", table, first, moved)
    load(cluster, table, write(moved, TILL_A + more))
    assert f"table delete {table} --source={moved}" in refusal(cluster, table, write(moved, "k,item\n1,latte\n1,tea\n"))
    assert correct(cluster, table, moved) == (2, 0) and items(cluster, table) == ["latte", "tea"]


def test_a_rename_takes_no_other_sources_name(cluster: Cluster, tmp_path: Path) -> None:
    table, files = create(cluster, schema()), (write(tmp_path / "a.csv", TILL_A), write(tmp_path / "b.csv", TILL_B))
    load(cluster, table, *files, OTHER)
    assert "another source's name" in cluster.cli("source", "rename", table, *files, check=False).stderr
    assert load(cluster, table, *files) == (0, 6)


def test_a_file_may_be_edited_down_to_its_header(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    load(cluster, table, file)
    assert CHANGED in refusal(cluster, table, write(file, "k,item\n"))
    assert correct(cluster, table, file) == (0, 0)
    assert not stored(cluster, table) and not sources(cluster, table)


def test_versions_keep_out_a_deleted_key_but_no_corrected_file_without_one(cluster: Cluster, tmp_path: Path) -> None:
    columns = [*schema()["columns"], {"name": "n", "type": "int64"}]
    table, file = create(cluster, {**schema(), "columns": columns, "version_by": "n"}), tmp_path / "a.csv"
    load(cluster, table, write(file, "k,item,n\n1,tea,1\n"))
    assert correct(cluster, table, write(file, "k,item,n\n1,bun,1\n")) == (1, 0)
    for words in (
        ["table", "delete", table, "--rows"],
        ["table", "delete", table, "--source"],
        ["source", "forget", table],
    ):
        change(cluster, table, 1, "update", n=2)
        cluster.cli(*words, file)
        assert load(cluster, table, file) == (1, 0) and len(stored(cluster, table)) == 1 + ("forget" in words)
    keyed = create(
        cluster, {"columns": [*columns[:2], columns[-1]], "partition_by": "k", "primary_key": ["k"], "version_by": "n"}
    )
    load(cluster, keyed, file)
    unload(cluster, keyed, file)
    assert "had when it was deleted" in cluster.cli("load", keyed, file).stderr


def test_one_file_has_one_name(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / os.fsdecode(b"caf\xe9 \n.csv"), TILL_A)
    (tmp_path / "link").symlink_to(file)
    assert load(cluster, table, file, tmp_path / "link", file) == (3, 6)
    assert "0 inserted" in tallyhost("load", table, file.name, "--dir", cluster.dir, cwd=tmp_path).stdout
    cluster.cli("source", "forget", table, json.loads(cluster.cli("source", "list", table, "--json").stdout)["name"])


def test_a_pipe_has_a_new_name_each_time(cluster: Cluster) -> None:
    def pipe(text: str, *flags: str) -> str:
        done = tallyhost("load", table, "-", *flags, "--dir", cluster.dir, input=text, check=False)
        return done.stdout + done.stderr

    table = create(cluster, schema())
    assert "3 inserted" in pipe(TILL_A) and OTHER in pipe(TILL_A)
    assert "3 inserted" in pipe(TILL_A, OTHER)
    assert "1 inserted" in pipe("k,item\n1,bun\n", "--source=bakery")
    assert "1 inserted, 1 already" in pipe("k,item\n1,bun\n1,bun\n", "--source=bakery")
    assert len(sources(cluster, table)) == 3 and len(stored(cluster, table)) == 8
    longer = "k,item\n" + "1,bun\n" * 3
    assert "1 inserted, 2 already" in pipe(longer, pipe(longer).split("`")[1])


def test_a_name_is_free_once_its_source_is_renamed(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    load(cluster, table, file)
    assert RENAME in refusal(cluster, table, write(file, TILL_B), OTHER)
    cluster.cli("source", "rename", table, file, "monday")
    assert OTHER in refusal(cluster, table, file) and load(cluster, table, file, OTHER) == (3, 0)
    assert sources(cluster, table) == {"monday": (3, 3), "a.csv": (3, 3)}


def test_a_corrected_file_replaces_its_own_rows_and_brings_back_none_unasked(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A + "7,typo\n")
    load(cluster, table, file, write(tmp_path / "b.csv", TILL_B), OTHER)
    assert correct(cluster, table, write(file, "k,item\n1,coffee\n7,right\n"), OTHER) == (2, 0)
    assert (items(cluster, table), items(cluster, table, 7)) == (["cake", *["coffee"] * 3], ["right"])
    erase(cluster, table, 7)
    assert CHANGED in refusal(cluster, table, write(file, "k,item\n1,tea\n7,right\n"))
    assert (len(items(cluster, table)), items(cluster, table, 7)) == (4, [])
    assert "1 deleted" in cluster.cli("table", "delete", table, f"--source={file}").stdout
    assert load(cluster, table, file) == (2, 0)


def test_rows_that_trade_places_are_an_edit(cluster: Cluster, tmp_path: Path) -> None:
    """A polynomial modulo a power of two has one value for the Thue-Morse sequence and for its opposite."""
    first, second = ("k,item\n" + "".join(f"1,{(n.bit_count() + odd) % 2}\n" for n in range(4096)) for odd in (0, 1))
    table = create(cluster, schema())
    load(cluster, table, write(tmp_path / "a.csv", first))
    assert CHANGED in refusal(cluster, table, write(tmp_path / "a.csv", second))


@pytest.mark.parametrize("kind", ["int64", "string"])
@pytest.mark.parametrize("key", [1, 7])
def test_erased_rows_do_not_return(cluster: Cluster, tmp_path: Path, kind: str, key: int) -> None:
    table = create(cluster, {**schema(), "columns": [{"name": "k", "type": kind}, *schema()["columns"][1:]]})
    start, file = "k,item\n1,coffee\n1,coffee\n7,tea\n", tmp_path / "a.csv"
    load(cluster, table, write(file, start + "1,bun\n"))
    erase(cluster, table, key)
    assert OTHER in refusal(cluster, table, write(tmp_path / "b.csv", start + "1,cake\n"))
    assert load(cluster, table, file, "--on-conflict=replace") == (0, 4)
    assert load(cluster, table, write(file, f"{start}1,bun\n{key},jam\n")) == (1, 4)
    assert items(cluster, table, key) == ["jam"]
    assert load(cluster, table, file, "--resend") == ((3, 2) if key == 1 else (1, 4))


def test_neither_a_record_nor_a_grown_file_puts_an_erased_value_on_a_disk(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def on_disk() -> bool:
        cluster.pause(1)
        try:
            return any(b"ZQXJ-WKVY" in path.read_bytes() for path in cluster.data_dir(1).rglob("*") if path.is_file())
        finally:
            cluster.resume(1)

    cluster, text = start_cluster(nodes=1, partitions=2), "k,item\n7,ZQXJ-WKVY\n1,tea\n"
    table = create(cluster, schema())
    load(cluster, table, write(tmp_path / "a.csv", text))
    assert on_disk()
    erase(cluster, table, 7)
    cluster.cli("table", "purge", table)
    assert load(cluster, table, write(tmp_path / "a.csv", text + "1,bun\n")) == (1, 2)
    assert not on_disk()


@pytest.mark.parametrize("how", ["update", "replace", "delete"])
@pytest.mark.parametrize("first_row_gone", [False, True])
def test_a_changed_row_lets_no_other_file_add_or_delete(
    cluster: Cluster, tmp_path: Path, how: str, first_row_gone: bool
) -> None:
    table, file = create(cluster, schema()), tmp_path / "a.csv"
    first, second = (text.replace("\n", "\n7,opening\n", 1) for text in (TILL_A, TILL_B))
    load(cluster, table, write(file, first))
    change(cluster, table, 4, how)
    if first_row_gone:
        erase(cluster, table, 7)
    before = items(cluster, table)
    for text in (second, second + "1,bun\n", first.removesuffix("1,tea\n")):
        for other, choice in ((tmp_path / "b.csv", OTHER), (file, CHANGED)):
            assert choice in refusal(cluster, table, write(other, text))
            assert "Nothing was deleted" in refused_deletion(cluster, table, other)
    assert items(cluster, table) == before
    assert load(cluster, table, write(file, first + "1,bun\n")) == (1, 4)
    assert items(cluster, table) == ["bun", *before]
    assert unload(cluster, table, file) == 5 - first_row_gone - (how == "delete")
    assert load(cluster, table, write(file, second)) == (4, 0)


@pytest.mark.parametrize("note", ["hot", ""])
def test_a_file_grows_beside_a_corrected_row_and_conflicts_only_if_it_is_sent_again(
    cluster: Cluster, tmp_path: Path, note: str
) -> None:
    table, text, file = create(cluster, schema("note")), "k,item,note\n2,coffee,black\n1,tea,\n", tmp_path / "a.csv"
    load(cluster, table, write(file, text))
    change(cluster, table, 2, "update", note=note)
    assert load(cluster, table, write(file, text + "1,bun,old\n")) == (1, 2)
    assert "line 3" in refusal(cluster, table, file, "--resend")
    assert {row["note"] for row in stored(cluster, table)} == {note, "old"}
    assert "1 replaced" in cluster.cli("load", table, file, "--on-conflict=replace").stdout
    assert unload(cluster, table, file) == 3


@pytest.mark.parametrize(
    ("updated", "gone"),
    [
        (2098, range(0)),
        (2150, range(2000, 2001)),
        (2150, range(2097, 2098)),
        (4400, range(2001, 4001)),
        (4400, range(2001, 4301)),
    ],
)
def test_a_long_file_grows_whichever_of_its_rows_have_gone(
    cluster: Cluster, tmp_path: Path, updated: int, gone: range
) -> None:
    """The second piece has the rows 2,098 to 4,194."""
    table, file = create(cluster, schema()), long_file(tmp_path / "a.csv", 4500)
    load(cluster, table, file)
    change(cluster, table, updated, "update")
    cluster.retrying(
        "POST", f"/v1/tables/{table}/deletions", [row for row in stored(cluster, table) if row["_row"] in gone]
    ).ok()
    for rows in (4450, 4600):
        other = long_file(tmp_path / "b.csv", rows, other_from=updated)
        assert OTHER in refusal(cluster, table, other, "--on-conflict=replace")
    assert CHANGED in refusal(cluster, table, long_file(file, 4300))
    assert load(cluster, table, long_file(file, 4600)) == (100, 4500)
    assert numbers(cluster, table) == [row for row in range(1, 4601) if row not in gone]
    assert "changed" in items(cluster, table)
    assert unload(cluster, table, file) == 4600 - len(gone) and not stored(cluster, table)


def test_a_file_of_several_pieces_replaces_rows_only_if_it_is_sent_again(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), long_file(tmp_path / "a.csv", 2500)
    load(cluster, table, file)
    for row in (10, 2200):
        change(cluster, table, row, "update")
    assert CHANGED in refusal(
        cluster, table, long_file(file, 2500, other_from=2400), "--on-conflict=replace", "--resend"
    )
    assert items(cluster, table).count("changed") == 2
    grown = cluster.cli("load", table, long_file(file, 6500), "--on-conflict=replace", "--resend").stdout
    assert "4000 inserted, 2498 already there, 2 replaced (" in grown and "changed" not in items(cluster, table)


@pytest.mark.parametrize(("fork", "note"), [(4250, "note"), (2200, "note"), (4250, 'size (")')])
def test_a_fork_is_seen_after_the_first_piece_has_gone(cluster: Cluster, tmp_path: Path, fork: int, note: str) -> None:
    def export(name: str, rows: int, other_from: int) -> Path:
        lines = (f"{2 if row < 2150 else 1},{('x' if row < other_from else 'y') * 3991},hot,a\n" for row in range(rows))
        return write(tmp_path / name, 'k,item,"' + note.replace('"', '""') + '",till\n' + "".join(lines))

    table = create(cluster, schema("till", note))
    load(cluster, table, export("a.csv", fork + 50, 9999))
    erase(cluster, table, 2)
    assert OTHER in refusal(cluster, table, export("b.csv", fork + 60, fork))
    assert load(cluster, table, export("a.csv", fork + 60, 9999)) == (10, fork + 50)
    assert stored(cluster, table, key=2) == []


@pytest.mark.parametrize("expired", [2, 3])
def test_a_file_grows_though_another_has_lost_rows(start_cluster: StartCluster, tmp_path: Path, expired: int) -> None:
    def file(name: str, rows: int, old: int) -> Path:
        times = (now - datetime.timedelta(days=5 * (row < old)) for row in range(rows))
        return write(tmp_path / name, "k,item,at\n" + "".join(f"1,{name},{time.isoformat()}\n" for time in times))

    cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    table, now = create(cluster, {**TIMED, "retention_s": 86400}), datetime.datetime.now(datetime.UTC)
    load(cluster, table, file("tea", 3, 1), file("bun", 4, expired))
    eventually(lambda: len(stored(cluster, table)) == 6 - expired, "the old rows to expire")
    assert load(cluster, table, file("tea", 4, 1)) == (1, 3)


def test_a_record_lasts_however_the_time_of_its_first_row_was_corrected(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    day, file = today(), tmp_path / "a.csv"
    start = f"k,item,at\n1,coffee,2020-01-01\n1,coffee,{day}\n"
    for rule in ("update", "replace"):
        table = create(cluster, TIMED)
        load(cluster, table, write(file, start))
        change(cluster, table, 1, rule, item="latte", at=day)
        assert load(cluster, table, write(file, f"{start}1,tea,{day}\n")) == (1, 2)
        change(cluster, table, 3, "update")
        post(cluster, table, "k,item,at\n1,old,2020-01-01\n").ok()  # It shows when the expiry has run.
        cluster.create_table(table, {**TIMED, "retention_s": 7 * 86400})
        eventually(lambda table=table: len(stored(cluster, table)) == 3, "the expiry")
        assert OTHER in refusal(
            cluster, table, write(tmp_path / "b.csv", f"{start}1,cake,{day}\n"), "--on-conflict=skip"
        )


def test_a_record_outlasts_a_restart_a_restore_and_its_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    first, second = (
        write(tmp_path / name, "k,item,at\n" + text[7:].replace("\n", ",2020-01-01\n"))
        for name, text in (("a.csv", TILL_A), ("b.csv", TILL_B))
    )
    cluster = start_cluster(nodes=1)
    table = create(cluster, TIMED)
    load(cluster, table, first)
    change(cluster, table, 3, "delete")
    cluster.cli("backup", tmp_path / "backup")
    cluster.kill(1)
    cluster.up()
    restored = start_cluster(nodes=1, limits={"expire_rows_interval": "200ms"})
    restored.cli("restore", tmp_path / "backup")
    for one in (cluster, restored):
        assert OTHER in refusal(one, table, second) and load(one, table, first) == (0, 3)
        assert numbers(one, table) == [1, 2]
    restored.create_table(table, {**TIMED, "retention_s": 3600})
    restored.cli("accept-time")
    eventually(lambda: not stored(restored, table), "the rows to expire")
    assert OTHER in refusal(restored, table, second) and load(restored, table, first) == (0, 3)


def test_records_reach_new_disks(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, file = start_cluster(partitions=2), write(tmp_path / "a.csv", TILL_A)
    table = create(cluster, schema())
    load(cluster, table, file)
    erase(cluster, table, 1)
    cluster.cli("table", "purge", table)  # It cuts the logs, so an empty disk needs a snapshot.
    for node in cluster.ids:
        cluster.stop(node)
        cluster.wipe(node)
        cluster.start(node)
        cluster.await_healthy()
    assert load(cluster, table, write(file, TILL_A + "1,bun\n")) == (1, 3)


def test_a_forgotten_source_keeps_its_rows_and_a_dropped_table_keeps_no_source(
    cluster: Cluster, tmp_path: Path
) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    load(cluster, table, file, "--null=NA")
    listed = cluster.cli("source", "list", table).stdout.splitlines()
    assert [line.split() for line in listed[1:]] == [[str(file), "3", "3", "loaded", "--null=NA"]]
    for name in ("b.csv", ""):
        assert "has no source" in cluster.cli("source", "forget", table, name, check=False).stderr
    assert "a second time" in tallyhost("source", "forget", table, "a.csv", "--dir", cluster.dir, cwd=tmp_path).stdout
    assert load(cluster, table, write(file, TILL_B)) == (3, 0) and len(stored(cluster, table)) == 6
    cluster.cli("table", "drop", table, "--yes")
    cluster.create_table(table, schema())
    assert sources(cluster, table) == {} and load(cluster, table, file) == (3, 0)


def test_more_files_than_a_request_or_a_page_holds(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    files = [write(tmp_path / f"{n}.csv", f"k,item\n1,{n}\n") for n in range(1010)]
    assert [load(cluster, table, *files) for _ in range(2)] == [(1010, 0), (0, 1010)]
    assert len(cluster.cli("source", "list", table, "--json").stdout.splitlines()) == 1010


def test_in_a_table_with_a_key_no_file_is_refused_for_its_name(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create_with(cluster), write(tmp_path / "a.csv", "k,id\n1,1\n1,2\n")
    assert load(cluster, table, file, write(tmp_path / "b.csv", "k,id\n1,1\n1,3\n")) == (3, 1)
    assert load(cluster, table, write(file, "k,id\n1,4\n"), "--null=NA") == (1, 0)
    assert sources(cluster, table) == {"a.csv": (1, 1), "b.csv": (2, 2)}
    erase(cluster, table, 1)
    assert load(cluster, table, file) == (1, 0)


def test_rows_that_bring_their_numbers_have_a_key(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    load(cluster, table, write(tmp_path / "a.csv", TILL_A))
    printed = cluster.cli("table", "rows", table, "--key=1").stdout
    copies = [write(tmp_path / name, printed) for name in ("b.ndjson", "c.ndjson")]
    assert load(cluster, table, *copies) == (0, 6)
    assert unload(cluster, table, copies[0]) == 3
    assert load(cluster, table, tmp_path / "a.csv") == (0, 3)


def test_sources_need_a_right_to_their_table(cluster: Cluster, tmp_path: Path) -> None:
    def succeeds(*words: object) -> bool:
        return tallyhost("source", *words, "--url", cluster.url(), "--token", token, check=False).returncode == 0

    table, other, file = create(cluster, schema()), create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    load(cluster, table, file)
    cluster.retrying("PUT", "/v1/principals/reader", {"read": [table]}).ok()
    token = cluster.retrying("POST", "/v1/principals/reader/tokens").ok()["token"]
    assert [succeeds("list", table), succeeds("list", other), succeeds("forget", table, file)] == [True, False, False]
    for path in ("sources", "sweeps"):
        assert cluster.retrying("POST", f"/v1/tables/{table}/{path}", {"name": "a"}).status == 400

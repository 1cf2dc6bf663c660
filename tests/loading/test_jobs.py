"""Scheduled jobs, whose command never changes."""

import gzip
import shutil
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from small_tables import create, create_with, refusal, values
from tills import CHANGED, OTHER, RENAME, REPLACE, TILL_A, count, erase, items, load, schema, sources, write

SKIP = "--last-line=skip"
OPENING = "k,item\n1,open\n"


def pack(file: Path, program: str = "gzip") -> None:
    subprocess.run([program, "-q", *(["--rm"] if program == "zstd" else []), file], check=True)


def append(file: Path, text: str) -> None:
    with file.open("a") as writer:
        writer.write(text)


def test_a_growing_export_gives_only_its_new_rows(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "till.csv", "")
    assert SKIP in refusal(cluster, table, file)
    counts = []
    for more in ("", "k,item\n", "1,tea\n1,te", "a\n", "", "1,bun\n"):
        append(file, more)
        counts.append(load(cluster, table, file, SKIP)[0])
    assert counts == [0, 0, 1, 1, 0, 1] and items(cluster, table) == ["bun", "tea", "tea"]


@pytest.mark.parametrize("has_key", [False, True])
def test_exports_may_be_moved_to_another_folder(cluster: Cluster, tmp_path: Path, has_key: bool) -> None:
    table = create_with(cluster) if has_key else create(cluster, schema())
    inbox, done, header = tmp_path / "in", tmp_path / "in/done", f"k,{'id' if has_key else 'item'}\n"
    done.mkdir(parents=True)
    for day in range(3):
        write(inbox / f"{day}.csv", f"{header}{day},1\n{day},2\n")
        cluster.cli("source", "rename", table, f"{inbox}/", done)
        assert load(cluster, table, inbox) == (2, 2 * day)
        erase(cluster, table, day)
        if day:
            (inbox / f"{day - 1}.csv").rename(done / f"{day - 1}.csv")
            assert has_key or RENAME in refusal(cluster, table, inbox)
    assert count(cluster, table) == 0 and len(sources(cluster, table)) == 3


@pytest.mark.parametrize("program", ["gzip", "zstd"])
@pytest.mark.parametrize("has_key", [False, True])
def test_dated_logs_may_be_packed_later(cluster: Cluster, tmp_path: Path, program: str, has_key: bool) -> None:
    table = create_with(cluster) if has_key else create(cluster, schema())
    logs = [tmp_path / f"events.csv-2027010{day}" for day in range(4)]
    for day, log in enumerate(logs):
        write(log, f"k,{'id' if has_key else 'item'}\n{day},1\n")
        (link := tmp_path / "events.csv").unlink(missing_ok=True)
        link.symlink_to(log)
        if day:
            append(logs[day - 1], f"9,{day}\n")
            pack(logs[day - 1], program)
        assert load(cluster, table, tmp_path, SKIP)[0] == (2 if day else 1)
        erase(cluster, table, day)
    assert count(cluster, table) == 3 and set(sources(cluster, table)) == {log.name for log in logs}


def test_a_log_may_be_there_both_plain_and_packed(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    (packed := tmp_path / "a.csv.gz").write_bytes(gzip.compress(log.read_bytes()))
    assert load(cluster, table, tmp_path) == (3, 3)
    append(log, "1,bun\n")
    assert [load(cluster, table, tmp_path) for _ in range(2)] == [(1, 6), (0, 7)]
    packed.write_bytes(gzip.compress(b"k,item\n1,pie\n"))
    assert "has other rows" in refusal(cluster, table, tmp_path) and count(cluster, table) == 4


def test_two_links_to_one_file_give_no_other_folder_values(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", "item\ntea\n")
    for key in (1, 2):
        (tmp_path / f"in/k={key}").mkdir(parents=True)
        (tmp_path / f"in/k={key}/a.csv").symlink_to(file)
    assert "has other rows" in refusal(cluster, table, tmp_path / "in", "--folders=columns")


@pytest.mark.parametrize("steps", ["wlrrwl", "lrrl", "rwrwrwl", "rwl", "wrl", "rrl"])
@pytest.mark.parametrize("is_dated", [True, False])
def test_renamed_logs_keep_their_openings(cluster: Cluster, tmp_path: Path, steps: str, is_dated: bool) -> None:
    """The steps write a sale, rotate the log, or load the folder. Under a fixed name, such logs are refused."""
    table, log, written = create(cluster, schema()), write(tmp_path / "a.csv", OPENING), ["open"]
    for at, step in enumerate(steps):
        if step == "w":
            written.append(f"sale{at}")
            append(log, f"1,{written[-1]}\n")
        elif step == "r":
            log = tmp_path / f"a.csv-{at}" if is_dated else log.rename(f"{log}.{at}").with_suffix("")
            write(log, OPENING)
            written.append("open")
        elif is_dated or "r" not in steps[:at]:
            load(cluster, table, tmp_path, OTHER)
            assert items(cluster, table) == sorted(written)
        else:
            before = items(cluster, table)
            assert "Nothing was stored" in refusal(cluster, table, tmp_path) and items(cluster, table) == before


def test_the_first_repeat_of_a_log_is_kept(cluster: Cluster, tmp_path: Path) -> None:
    """The copy shows that the name has been reused. Its rename is the user's word for that."""
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING)
    load(cluster, table, tmp_path)
    copy = shutil.copy(log, f"{log}.1")
    write(log, OPENING + "1,tea\n")
    assert RENAME in refusal(cluster, table, tmp_path) and items(cluster, table) == ["open"]
    cluster.cli("source", "rename", table, log, copy)
    assert load(cluster, table, tmp_path, OTHER) == (2, 1) and items(cluster, table) == ["open", "open", "tea"]


@pytest.mark.parametrize("start", ["", "k,item\n", OPENING, "k,item\n1,pie\n1,jam\n1,bun\n"])
def test_a_job_may_run_just_after_a_rotation(cluster: Cluster, tmp_path: Path, start: str) -> None:
    """It is refused if the log has a fixed name, and goes on once the old log has its own."""
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING + "1,tea\n")
    job = tmp_path, SKIP, OTHER
    load(cluster, table, *job)
    old = log.rename(f"{log}.1")
    write(log, start)
    assert CHANGED in refusal(cluster, table, *job) and items(cluster, table) == ["open", "tea"]
    cluster.cli("source", "rename", table, log, old)
    assert load(cluster, table, *job) == (max(start.count("\n") - 1, 0), 2)


@pytest.mark.parametrize("has_key", [False, True])
def test_a_folder_of_parquet_files_gives_its_new_ones(cluster: Cluster, tmp_path: Path, has_key: bool) -> None:
    table = create_with(cluster) if has_key else create(cluster, schema())
    for day in range(3):
        columns = {"k": [day, 9], **({"id": [day] * 2} if has_key else {"item": ["tea"] * 2})}
        pq.write_table(pa.table(columns), tmp_path / f"{day}.parquet")
        assert load(cluster, table, tmp_path) == (2, 2 * day)
        erase(cluster, table, day)
    assert count(cluster, table) == 3


@pytest.mark.parametrize(("flag", "last"), [("--on-conflict=replace", [1, 5, 6]), (REPLACE, [5, 6])])
def test_a_file_with_keys_may_be_overwritten(cluster: Cluster, tmp_path: Path, flag: str, last: list[int]) -> None:
    table, file = create_with(cluster, v="int64"), tmp_path / "customers.csv"
    for rows in ("1,1,1\n1,2,2\n", "1,1,1\n1,2,2\n", "1,1,1\n1,2,3\n1,3,4\n", "1,3,6\n1,2,5\n"):
        load(cluster, table, write(file, "k,id,v\n" + rows), flag)
    assert values(cluster, table) == last

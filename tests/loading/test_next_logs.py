"""A log that opens with all loaded rows of the last one has not grown, and a file that has grown is no new log."""

import gzip
import os
import random
import shutil
from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create
from tills import COPY, ROTATED, items, load, schema, write

OPENING = "k,item\n1,open\n"


@pytest.mark.parametrize("how", ["together", "apart", "packed"])
def test_a_new_log_may_begin_with_all_rows_of_the_last(cluster: Cluster, tmp_path: Path, how: str) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING)
    load(cluster, table, log, ROTATED, COPY)
    old = log.rename(f"{log}.1")
    if how == "packed":
        Path(f"{old}.gz").write_bytes(gzip.compress(old.read_bytes()))
        shutil.copystat(old, old := Path(f"{old}.gz"))
    write(log, OPENING + "1,tea\n")
    for files in [[old], [log]] if how == "apart" else [[log, old]] * 2:
        load(cluster, table, *files, ROTATED, COPY)
    assert items(cluster, table) == ["open", "open", "tea"]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("copies", [False, True])
def test_a_job_may_run_just_after_a_rotation(cluster: Cluster, tmp_path: Path, order: int, copies: bool) -> None:
    table, logs = create(cluster, schema()), [tmp_path / f"a.csv.{age}" for age in range(4)]
    for day in range(4):
        for age in range(day, 0, -1):
            (shutil.copy if copies and age == 1 else shutil.move)(logs[age - 1], logs[age])
        write(logs[0], OPENING)
        load(cluster, table, *logs[: day + 1][::order], ROTATED, COPY)
        assert items(cluster, table) == ["open"] * (day + 1) + [f"sale{n}" for n in range(day)]
        write(logs[0], f"{OPENING}1,sale{day}\n")


@pytest.mark.parametrize("seed", range(8))
def test_a_job_may_run_at_any_time(cluster: Cluster, tmp_path: Path, seed: int) -> None:
    draw, table, written = random.Random(seed), create(cluster, schema()), ["open"]
    logs = [write(tmp_path / "a.csv", OPENING)]
    for step in range(30):
        event = draw.choice(["write", "rotate", "load", "load"])
        if event != "load":
            written.append(f"sale{step}")
            write(logs[0], f"{logs[0].read_text()}1,{written[-1]}\n")
        if event == "rotate" and len(logs) < 8 and items(cluster, table).count("open") == len(logs):
            logs.append(tmp_path / f"a.csv.{len(logs)}")
            for age in range(len(logs) - 1, 0, -1):
                logs[age - 1].rename(logs[age])
            write(logs[0], OPENING)
            written.append("open")
        if event == "load":
            load(cluster, table, *draw.sample(logs, len(logs)), ROTATED, COPY)
            assert items(cluster, table) == sorted(written)


def test_a_file_that_grows_by_being_replaced_is_no_new_log(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING)
    load(cluster, table, log, ROTATED, COPY)
    for day in range(3):
        shutil.copy2(log, f"{log}.{day}")
        write(tmp_path / "new", f"{log.read_text()}1,tea\n").rename(log)
        assert load(cluster, table, *tmp_path.glob("a.csv*"), ROTATED, COPY)[0] == 1


@pytest.mark.parametrize("packed_days", [1, 3])
def test_a_packed_twin_is_no_rotation(cluster: Cluster, tmp_path: Path, packed_days: int) -> None:
    table, log, twin = create(cluster, schema()), tmp_path / "a.csv", tmp_path / "a.csv.gz"
    for day in range(3):
        write(tmp_path / "new", OPENING + "1,tea\n" * day).rename(log)
        os.utime(log, (86400 * (day + 1),) * 2)
        if day < packed_days:
            twin.write_bytes(gzip.compress(log.read_bytes()))
            shutil.copystat(log, twin)
        assert load(cluster, table, log, twin, ROTATED, COPY)[0] == 1


@pytest.mark.xfail(reason="a rotation leaves the same files", raises=AssertionError, strict=True)
@pytest.mark.parametrize("how", ["backed_up", "touched", "half_written"])
def test_a_file_that_only_looks_rotated_is_stored_once(cluster: Cluster, tmp_path: Path, how: str) -> None:
    text = OPENING + "1,tea\n"
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", text)
    load(cluster, table, log)
    if how == "backed_up":
        log.rename(f"{log}.bak")
        write(log, text + "1,bun\n")
    elif how == "touched":
        os.utime(log, (write(tmp_path / "a.csv.new", text + "1,bun\n").stat().st_mtime + 1,) * 2)
    else:
        write(log, OPENING)
    flags = [ROTATED] if how == "half_written" else [ROTATED, COPY]
    cluster.cli("load", table, *sorted(tmp_path.glob("a.csv*")), *flags, check=False)
    assert items(cluster, table).count("open") == 1


@pytest.mark.xfail(reason="the log passes for a copy", raises=AssertionError, strict=True)
@pytest.mark.parametrize("sales", [0, 1])
def test_a_log_between_two_loads_loses_no_row(cluster: Cluster, tmp_path: Path, sales: int) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING)
    load(cluster, table, log, ROTATED, COPY)
    first = log.rename(f"{log}.2")
    between = write(log, OPENING + "1,tea\n" * sales).rename(f"{log}.1")
    job = (write(log, OPENING + "1,bun\n"), between, first, ROTATED, COPY)
    load(cluster, table, *job)
    assert items(cluster, table) == ["bun"] + ["open"] * 3 + ["tea"] * sales

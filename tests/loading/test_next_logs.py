"""A log that opens with all loaded rows of the last one has not grown, and a file that has grown is no new log."""

import gzip
import os
import random
import re
import shutil
from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, refusal
from tills import COPY, OTHER, ROTATED, items, load, schema, write

OPENING = "k,item\n1,open\n"
ASKS = pytest.mark.xfail(reason="a log that was copied and cut looks edited", raises=pytest.fail.Exception, strict=True)


def load_new_logs(cluster: Cluster, table: str, *job: object) -> None:
    """Each file that the load asks about is a new log."""
    done = cluster.cli("load", table, *job, check=False)
    if done.returncode != 0:
        answer = re.search(r"--new-log=\S*\w", done.stderr)
        assert answer and answer[0] not in job, done.stderr
        load_new_logs(cluster, table, *job, answer[0])


@pytest.mark.parametrize("how", ["together", "apart", "packed", "unnamed"])
def test_a_new_log_may_begin_with_all_rows_of_the_last(cluster: Cluster, tmp_path: Path, how: str) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING)
    load(cluster, table, log, ROTATED, COPY)
    old = log.rename(f"{log}.1")
    if how == "packed":
        Path(f"{old}.gz").write_bytes(gzip.compress(old.read_bytes()))
        shutil.copystat(old, old := Path(f"{old}.gz"))
    write(log, OPENING + "1,tea\n")
    if how == "apart":
        load(cluster, table, old, ROTATED, COPY)
    job = (log, *([] if how in ("apart", "unnamed") else [old]), ROTATED, COPY)
    message = refusal(cluster, table, *job)
    assert f"--new-log={log}" in message and f"--same-log={log}" in message
    assert [load(cluster, table, *job, *answer)[0] for answer in ([f"--new-log={log}"], [])] == [2, 0]
    assert items(cluster, table) == ["open", "open", "tea"]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("copies", "answered"),
    [(False, "never"), (True, "when asked"), (True, "always"), pytest.param(True, "never", marks=ASKS)],
)
def test_a_job_may_run_just_after_a_rotation(
    cluster: Cluster, tmp_path: Path, order: int, copies: bool, answered: str
) -> None:
    table, logs = create(cluster, schema()), [tmp_path / f"a.csv.{age}" for age in range(4)]
    answers = [f"--new-log={logs[0]}", f"--same-log={logs[1]}"] if copies else []
    for day in range(4):
        for age in range(day, 0, -1):
            (shutil.copy if copies and age == 1 else shutil.move)(logs[age - 1], logs[age])
        write(logs[0], OPENING)
        job, before = (*logs[: day + 1][::order], ROTATED, COPY), items(cluster, table)
        done = cluster.cli("load", table, *job, *(answers if answered == "always" else []), check=False)
        if done.returncode != 0:
            assert copies and "--new-log=" in done.stderr and items(cluster, table) == before
            if answered != "when asked":
                pytest.fail(done.stderr)
            load(cluster, table, *job, *answers)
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
    job = (*sorted(tmp_path.glob("a.csv*")), *flags)
    assert f"--same-log={log}" in refusal(cluster, table, *job)
    load(cluster, table, f"--same-log={log}", *job)
    write(log, text + "1,bun\n")
    load(cluster, table, *job)
    assert items(cluster, table) == ["bun", "open", "tea"]


@pytest.mark.parametrize("sales", [0, 1])
def test_a_log_between_two_loads_loses_no_row(cluster: Cluster, tmp_path: Path, sales: int) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING)
    load(cluster, table, log, ROTATED, COPY)
    first = log.rename(f"{log}.2")
    between = write(log, OPENING + "1,tea\n" * sales).rename(f"{log}.1")
    job = (write(log, OPENING + "1,bun\n"), between, first, ROTATED, COPY)
    load_new_logs(cluster, table, *job)
    assert load(cluster, table, *job)[0] == 0
    assert items(cluster, table) == ["bun"] + ["open"] * 3 + ["tea"] * sales


def test_a_log_may_be_packed_to_a_reused_name(cluster: Cluster, tmp_path: Path) -> None:
    table, log, packed = create(cluster, schema()), tmp_path / "a.csv", tmp_path / "a.csv.1.gz"
    for day, sales in enumerate(["", "", "1,tea\n"]):
        os.utime(write(log, "k,item\n1,open\n" + sales), (0, 1_700_000_000 + 86_400 * day))
        load_new_logs(cluster, table, *sorted(tmp_path.glob("a.csv*")), ROTATED, COPY)
        packed.unlink(missing_ok=True)
        packed.write_bytes(gzip.compress(log.read_bytes(), mtime=log.stat().st_mtime))
        shutil.copystat(log, packed)
        log.unlink()
        load(cluster, table, packed, ROTATED, COPY)
    assert items(cluster, table) == ["open"] * 3 + ["tea"]


def test_a_truncated_log_may_outgrow_its_copy(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING)
    load(cluster, table, log, ROTATED, COPY)
    copy = write(tmp_path / "a.csv.1", OPENING + "1,tea\n")
    assert load(cluster, table, write(log, OPENING + "1,bun\n1,jam\n"), copy, ROTATED, COPY) == (4, 1)


def test_any_number_of_logs_may_open_alike(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), tmp_path / "a.csv"
    for day in range(40):
        write(log, OPENING + f"1,sale{day}\n")
        assert load(cluster, table, *tmp_path.glob("a.csv*"), ROTATED, COPY)[0] == 2
        log.rename(f"{log}.{day}")


def test_a_command_may_be_repeated_with_its_answers(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING + "1,tea\n")
    load(cluster, table, log, ROTATED, COPY)
    old, copy = log.rename(f"{log}.1"), write(tmp_path / "copy.csv", OPENING)
    os.utime(write(log, OPENING), (0, copy.stat().st_mtime + 1))
    job = (log, old, copy, ROTATED, COPY, f"--new-log={copy}", f"--same-log={log}")
    assert [load(cluster, table, *job)[0] for _ in range(2)] == [1, 0]


def test_a_new_log_is_no_copy_of_an_older_one(cluster: Cluster, tmp_path: Path) -> None:
    table, old = create(cluster, schema()), write(tmp_path / "a.csv.2", OPENING)
    os.utime(old, (0, 1))
    load(cluster, table, old, log := write(tmp_path / "a.csv", "k,item\n1,tea\n"), ROTATED, COPY)
    load_new_logs(cluster, table, old, write(log, OPENING), ROTATED, COPY)
    assert items(cluster, table) == ["open", "open", "tea"]


def test_a_log_may_grow_to_the_rows_of_an_earlier_copy(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING + "1,tea\n")
    load(cluster, table, log, ROTATED, COPY)
    first = shutil.copy(log, f"{log}.1")
    load(cluster, table, first, write(log, OPENING), ROTATED, COPY)
    second = write(tmp_path / "a.csv.2", OPENING + "1,tea\n")
    load_new_logs(cluster, table, first, second, write(log, "k,item\n"), ROTATED, COPY)
    assert items(cluster, table) == ["open", "open", "tea", "tea"]


@pytest.mark.parametrize("other_opening", ["start", "open"])
def test_an_answer_for_one_log_makes_no_other_new(cluster: Cluster, tmp_path: Path, other_opening: str) -> None:
    table, quiet, grown = create(cluster, schema()), tmp_path / "a.csv", tmp_path / "b.csv"
    flags, opening = (ROTATED, COPY, f"--new-log={quiet}", f"--new-log={grown}"), f"k,item\n1,{other_opening}\n"
    load(cluster, table, write(grown, opening + "1,tea\n"), *flags)
    load(cluster, table, grown.rename(f"{grown}.1"), write(grown, opening), *flags)
    load(cluster, table, write(quiet, OPENING), ROTATED, OTHER)
    quiet.rename(f"{quiet}.1")
    write(quiet, OPENING)
    write(grown, opening + "1,bun\n")
    load(cluster, table, *sorted(tmp_path.glob("?.csv*")), *flags)
    assert items(cluster, table) == sorted(["bun", "tea", *["open", other_opening] * 2])


@pytest.mark.parametrize("then", ["rotated", "removed"])
def test_a_question_outlasts_the_file_that_raised_it(cluster: Cluster, tmp_path: Path, then: str) -> None:
    table, log, packed = create(cluster, schema()), write(tmp_path / "a.csv", OPENING), tmp_path / "a.csv.1.gz"
    os.utime(log, (0, 86_400))
    load(cluster, table, log, ROTATED, COPY)
    sales = ["tea", "bun"] if then == "rotated" else ["tea"]
    for sale in sales:
        packed.write_bytes(gzip.compress(log.read_bytes()))
        shutil.copystat(log, packed)
        write(tmp_path / "next", f"{OPENING}1,{sale}\n").rename(log)
        assert "--new-log=" in refusal(cluster, table, log, packed, ROTATED, COPY)
    if then == "removed":
        packed.unlink()
    load_new_logs(cluster, table, *tmp_path.glob("a.csv*"), ROTATED, COPY)
    assert load(cluster, table, *tmp_path.glob("a.csv*"), ROTATED, COPY)[0] == 0
    assert items(cluster, table) == sorted(["open"] * (len(sales) + 1) + sales)


LIKE_A_COPY = pytest.mark.xfail(reason="nothing shows that the rows are an opening", raises=AssertionError, strict=True)


@pytest.mark.parametrize(
    ("opening_rows", "steps"),
    [
        (17, "wlrrwl"),
        (1, "lrrl"),
        (1, "rwrwrwl"),
        (40, "rwrwl"),
        *(pytest.param(1, steps, marks=LIKE_A_COPY) for steps in ("rwl", "wrl", "rrl")),
    ],
)
def test_renamed_logs_keep_their_openings(cluster: Cluster, tmp_path: Path, opening_rows: int, steps: str) -> None:
    """The steps write a sale, rotate the log, or load all files."""
    table, log = create(cluster, schema()), tmp_path / "a.csv"
    written: list[str] = []
    for at, step in enumerate("r" + steps):
        if step == "l":
            load_new_logs(cluster, table, *tmp_path.glob("a.csv*"), ROTATED, COPY)
            continue
        if step == "r" and log.exists():
            log.rename(f"{log}.{at}")
        rows = [f"sale{at}"] if step == "w" else [f"open{n}" for n in range(opening_rows)]
        write(log, (log.read_text() if step == "w" else "k,item\n") + "".join(f"1,{row}\n" for row in rows))
        os.utime(log, (0, 1_700_000_000 + at))
        written += rows
    assert items(cluster, table) == sorted(written)


@pytest.mark.xfail(reason="a file that is copied and then grows leaves the same", raises=AssertionError, strict=True)
def test_the_first_repeat_of_a_log_is_kept(cluster: Cluster, tmp_path: Path) -> None:
    table, log = create(cluster, schema()), write(tmp_path / "a.csv", OPENING)
    load(cluster, table, log, ROTATED, COPY)
    copy = shutil.copy(log, f"{log}.1")
    load_new_logs(cluster, table, write(log, OPENING + "1,tea\n"), copy, ROTATED, COPY)
    assert items(cluster, table) == ["open", "open", "tea"]

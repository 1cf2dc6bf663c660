"""Loads that meet each other, a deletion or their own end, at chosen moments."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, Response, eventually, tallyhost
from relay import relay
from small_tables import create, create_with, refusal, stored, values
from tills import (
    OTHER,
    PIECE_ROWS,
    TILL_A,
    TILL_B,
    change,
    erase,
    items,
    load,
    long_file,
    numbers,
    post,
    schema,
    sources,
    unload,
    write,
)

RECORDING = 4  # Among the requests for records, the number of the one that makes that of a new file.


def load_through(cluster: Cluster, admit: Callable[[str], bool], *words: object) -> str:
    """Gives what the command says if it fails, and else nothing."""
    with relay(cluster, lambda _method, path, _body: admit(path)) as url:
        done = tallyhost("load", *words, "--url", url, "--token", cluster.token, check=False)
    return done.stderr if done.returncode else ""


def before(part: str, number: int, action: Callable[[], object]) -> Callable[[str], bool]:
    """Holds back the request with this number, from 0, among those with `part` in their path."""
    counter = itertools.count()

    def admit(path: str) -> bool:
        if part in path and next(counter) == number:
            action()
        return True

    return admit


@pytest.mark.parametrize("start", ["k,item\n1,coffee\n", "k,item\n" + "1,coffee\n" * 9000], ids=["early", "late"])
@pytest.mark.parametrize("partition_by", ["k", "_digest"])
def test_of_many_files_at_once_one_is_stored_and_nothing_of_the_others(
    cluster: Cluster, tmp_path: Path, start: str, partition_by: str
) -> None:
    def send(file: Path) -> int:
        return cluster.cli("load", table, file, *name, check=False).returncode

    files = [write(tmp_path / name, start + "".join(f"{k},{name}\n" for k in range(1, 12))) for name in "abcdef"]
    for attempt in range(6):
        table, name = create(cluster, schema(partition_by=partition_by)), ["--source=till"] * (attempt % 2)
        if name:
            load(cluster, table, write(tmp_path / "start", start), *name)  # Each has then grown from a stored file.
        with ThreadPoolExecutor(len(files)) as pool:
            codes = list(pool.map(send, files))
        assert sorted(codes) == [0] + [1] * 5 and list(map(send, files)) == codes
        rows = start.count("\n") + 10
        assert max(sources(cluster, table).values()) == (rows, rows)
        assert unload(cluster, table, files[codes.index(0)], *name) == rows
        assert not any(stored(cluster, table, key) for key in (1, 5, 11))


def test_loads_of_one_file_at_once_share_the_work(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), long_file(tmp_path / "a.csv", 2200)
    with ThreadPoolExecutor(4) as pool:
        counts = list(pool.map(lambda _: load(cluster, table, file), range(4)))
    assert sum(inserted for inserted, _ in counts) == 2200 and numbers(cluster, table) == list(range(1, 2201))


def test_a_file_is_refused_if_its_rival_comes_between_its_look_and_its_record(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema())
    rival = before("/sources", RECORDING, lambda: load(cluster, table, write(tmp_path / "a.csv", TILL_A)))
    assert OTHER in load_through(cluster, rival, table, write(tmp_path / "b.csv", TILL_B))
    assert items(cluster, table) == ["coffee", "coffee", "tea"]


def test_a_slow_load_does_not_take_a_file_that_has_grown_for_a_changed_one(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    overtaken = before("/sources", 1, lambda: load(cluster, table, write(file, TILL_A + "1,bun\n")))
    assert "load it again" in load_through(cluster, overtaken, table, file)
    assert numbers(cluster, table) == [1, 2, 3, 4]


@pytest.mark.parametrize(("rule", "more", "left"), [("reject", "1,2,7\n", [7]), ("replace", "1,1,7\n", [7])])
def test_a_slow_load_of_rows_with_keys_undoes_nothing_that_came_after_their_growth(
    cluster: Cluster, tmp_path: Path, rule: str, more: str, left: list[int]
) -> None:
    def overtake() -> None:
        load(cluster, table, write(file, file.read_text() + more), f"--on-conflict={rule}")
        if rule == "reject":
            unload(cluster, table, write(tmp_path / "erase.csv", "k,id\n1,1\n"))

    table, file = create_with(cluster, v="int64"), write(tmp_path / "a.csv", "k,id,v\n1,1,5\n")
    said = load_through(cluster, before("/sources", 1, overtake), table, file, f"--on-conflict={rule}")
    assert values(cluster, table) == left and "load it again" in said


def test_a_file_that_takes_the_name_of_a_checked_one_is_not_read_in_its_place(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    rotation = before(
        "/sources", RECORDING, lambda: write(tmp_path / "next", "k,item\n1," + "x" * 99 + "\n").rename(file)
    )
    assert "has changed since it was checked" in load_through(cluster, rotation, table, file)
    assert not stored(cluster, table)


def test_a_load_that_stopped_between_pieces_keeps_its_start(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), long_file(tmp_path / "a.csv", 2200)
    assert load_through(cluster, lambda path: "/rows" not in path or "skipped_lines=0" in path, table, file)
    assert sources(cluster, table) == {"a.csv": (PIECE_ROWS, 2200)}
    assert OTHER in refusal(cluster, table, long_file(tmp_path / "b.csv", 2200, other_from=2150))
    assert load(cluster, table, file) == (103, PIECE_ROWS)


def test_a_position_passes_no_piece_that_is_missing(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), long_file(tmp_path / "a.csv", 2200)
    second_has_come = threading.Event()

    def admit(_method: str, path: str, _body: bytes) -> bool:
        if "skipped_lines=0" in path:
            return not second_has_come.wait(60)
        if "/rows" in path:
            second_has_come.set()
        return True

    with relay(cluster, admit) as one, relay(cluster, admit) as other:
        tallyhost("load", table, file, "--jobs=2", f"--url={one},{other}", "--token", cluster.token, check=False)
    assert len(stored(cluster, table)) == 103 and sources(cluster, table) == {"a.csv": (0, 2200)}
    assert load(cluster, table, file) == (PIECE_ROWS, 103)


def test_rows_that_were_stored_and_erased_beyond_the_position_do_not_return(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    asked = itertools.count()
    assert load_through(cluster, lambda path: "/sources" not in path or next(asked) <= RECORDING, table, file)
    assert len(stored(cluster, table)) == 3 and sources(cluster, table) == {"a.csv": (0, 3)}
    erase(cluster, table, 1)
    assert load(cluster, table, write(file, TILL_A + "1,bun\n")) == (1, 3)
    assert items(cluster, table) == ["bun"]


def test_a_paused_load_brings_back_no_row_that_another_has_stored(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    paused = before("/rows", 0, lambda: (load(cluster, table, file), erase(cluster, table, 1)))
    assert not load_through(cluster, paused, table, file) and not stored(cluster, table)


@pytest.mark.parametrize(
    "words", [["table", "delete", "--rows"], ["table", "delete", "--source"], ["source", "forget"]]
)
def test_a_paused_load_is_fenced(cluster: Cluster, tmp_path: Path, words: list[str]) -> None:
    def start_over() -> None:
        cluster.cli(*words[:2], table, *words[2:], file)
        load(cluster, table, file)

    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    assert "another command has since" in load_through(cluster, before("/rows", 0, start_over), table, file)
    assert numbers(cluster, table) == [1, 2, 3]


def test_late_copies_of_a_loads_requests_undo_no_deletion(cluster: Cluster, tmp_path: Path) -> None:
    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A)
    copies: list[Callable[[], Response]] = []
    with relay(cluster, lambda *_: True, copies) as url:
        tallyhost("load", table, file, "--url", url, "--token", cluster.token)
    unload(cluster, table, file)
    for send in copies:
        send()
    assert not stored(cluster, table) and not sources(cluster, table)
    assert load(cluster, table, file) == (3, 0)


@pytest.mark.parametrize("partition_by", ["k", "_digest"])
def test_a_grown_file_is_whole_after_a_race_with_its_deletion(
    cluster: Cluster, tmp_path: Path, partition_by: str
) -> None:
    def run(after_s: float, *words: object) -> bool:
        time.sleep(after_s)
        code = cluster.cli(*words, source, check=False).returncode
        assert code in (0, 1)
        return code == 0

    table, chance = create(cluster, schema(partition_by=partition_by)), random.Random(1)
    with ThreadPoolExecutor(2) as pool:
        for key in range(60):
            text, source = "k,item\n" + f"{key},a\n" * 20, f"--source={key}"
            file, grown = write(tmp_path / "a.csv", text), write(tmp_path / "b.csv", f"{text}{key},c\n")
            load(cluster, table, file, source)
            commands = [("table", "delete", table, "--rows", file), ("load", table, grown)]
            sent = [pool.submit(run, chance.random() * 0.01, *words) for words in commands]
            deleted, loaded = (one.result() for one in sent)
            assert deleted or loaded
            assert load(cluster, table, grown, source) == ((0, 21) if loaded else (21, 0))
            assert unload(cluster, table, grown, source) == 21 and not stored(cluster, table, key)


def test_a_file_grows_beside_other_writes(cluster: Cluster, tmp_path: Path) -> None:
    def sell() -> None:
        while not done.is_set():
            post(
                cluster, table, "k,item\n" + "".join(f"{key},new\n" for key in range(10)), key=f"sale {next(keys)}"
            ).ok()

    table, done, keys = create(cluster, schema()), threading.Event(), itertools.count()
    files = [write(tmp_path / str(key), "k,item\n" + f"{key},old\n" * 5) for key in range(150)]
    load(cluster, table, *files)
    change(cluster, table, 4, "update")
    cluster.create_table(table, schema("note"))
    with ThreadPoolExecutor(4) as pool:
        sellers = [pool.submit(sell) for _ in range(4)]
        try:
            assert load(cluster, table, *(write(file, file.read_text() + "1,more\n") for file in files)) == (150, 750)
        finally:
            done.set()
        for seller in sellers:
            seller.result()


def test_a_load_that_is_finished_after_any_time_brings_no_erased_row_back(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    def until_the_rows(path: str) -> bool:
        paths.append(path)
        return not any("/rows" in earlier for earlier in paths[:-1])

    def log_index(cluster: Cluster, table: str) -> int:
        sql = {"sql": f"select count(*) from {table}"}
        call = cluster.retrying("POST", "/v1/query", sql, headers={"Tallyhost-Receipt": "full"})
        receipt = cluster.retrying("GET", f"/v1/calls/{call.headers['tallyhost-call-id']}/receipt").ok()
        return int(receipt["partitions"][0]["index"])

    def has_forgotten_all() -> bool:
        """A partition gets an entry in each tick for as long as it remembers a write."""
        index = log_index(whole, whole_table)
        time.sleep(2)
        return log_index(whole, whole_table) == index

    limits = {"result_retention": "20s", "write_deadline": "5s", "write_id_tick": "200ms"}
    cut, whole = (start_cluster(nodes=1, partitions=1, limits=limits) for _ in range(2))
    table, whole_table, file = create(cut, schema()), create(whole, schema()), write(tmp_path / "a", TILL_A)
    paths: list[str] = []
    assert "cut short" in load_through(cut, until_the_rows, table, file)
    assert len(items(cut, table)) == 3 and sources(cut, table) == {"a": (0, 3)}
    erase(cut, table, 1)
    load(whole, whole_table, file)
    time.sleep(150)  # Taken rows are kept for two minutes longer than `result_retention`.
    eventually(has_forgotten_all, "the finished load to be forgotten")
    assert load(cut, table, file) == (0, 3)
    assert items(cut, table) == []

"""A grown file is read from the end of its loaded rows, and fares as if it were read whole."""

import gzip
import re
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, tallyhost
from relay import relay
from small_tables import create, stored
from tills import TILL_A, items, load, schema, write

PRICED = {**schema(), "columns": [*schema()["columns"], {"name": "price", "type": "float64"}]}
HEADER = "k,item,price\n"
LINE = '{"k": 1, "item": "tea", "price": 2}\n'


def test_only_the_new_lines_are_read_and_sent(cluster: Cluster, tmp_path: Path) -> None:
    def admit(_method: str, path: str, body: bytes) -> bool:
        if "/rows" in path:
            bodies.append(body)
        return True

    table, file = create(cluster, schema()), write(tmp_path / "a.csv", TILL_A + "1,ca")
    load(cluster, table, file, "--last-line=skip")
    bodies: list[bytes] = []
    for more in ("1,cake\n", "1,cake\n", "1,cake\n1,soup\n"):
        with relay(cluster, admit) as url:
            tallyhost("load", table, write(file, TILL_A + more), "--url", url, "--token", cluster.token)
    assert bodies == [b"k,item\n1,cake\n", b"k,item\n1,soup\n"]
    assert items(cluster, table) == ["cake", "coffee", "coffee", "soup", "tea"]


@pytest.mark.parametrize(
    ("steps", "refused"),
    [
        pytest.param([HEADER + "1,a,1\n", "1,b,2\n", "", '1,"c\nd",3\n'], False, id="plain"),
        pytest.param(["\ufeffk;item;price\r\n1;a;1\r\n", "1;b;2\r", "\n1;c;3\r\n"], False, id="windows"),
        pytest.param([LINE, LINE, "\n", LINE], False, id="json"),
        pytest.param([HEADER + "1,a,1\n", "1,b,2\n", "1,total,4\n"], False, id="no total"),
        pytest.param([HEADER + "1,a,1\n", "1,b,2\n", "1,total,3\n"], True, id="total"),
        pytest.param([HEADER + "1,a,1.234\n", "1,b,2\n", '1,c,"2,5"\n'], True, id="late comma"),
        pytest.param([HEADER + '1,a,"2,5"\n', "1,b,2\n", "1,c,1.234\n"], True, id="early comma"),
        pytest.param([HEADER + "1,a,1\n", "1,b,2\n", "x,c,3\n"], True, id="bad row"),
    ],
)
def test_it_fares_like_a_packed_one_which_is_read_whole(
    cluster: Cluster, tmp_path: Path, steps: list[str], refused: bool
) -> None:
    def grow(file: Path) -> list[Any]:
        table, text = create(cluster, PRICED), b""
        seen: list[Any] = []
        for step in steps:
            text += step.encode()
            file.write_bytes(gzip.compress(text) if file.name == "packed" else text)
            done = cluster.cli("load", table, file, check=False)
            seen += [re.findall(r"\d+ (?:inserted|already)", done.stdout), done.stderr.replace(str(file), "")]
        assert bool(done.returncode) == refused, seen
        if not refused:
            file.write_bytes(gzip.compress(text))
            assert load(cluster, table, file)[0] == 0
        return [*seen, sorted((row["_row"], row["item"], row["price"]) for row in stored(cluster, table))]

    assert grow(tmp_path / "plain") == grow(tmp_path / "packed")


def test_an_edit_far_before_the_end_is_seen(cluster: Cluster, tmp_path: Path) -> None:
    table, text = create(cluster, schema()), TILL_A + "1,soup\n" * 5000
    load(cluster, table, write(tmp_path / "a.csv", text))
    done = cluster.cli("load", table, write(tmp_path / "a.csv", text.replace("tea", "pie") + "1,jam\n"), check=False)
    assert "does not begin with the 5003 rows" in done.stderr

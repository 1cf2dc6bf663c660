"""A file whose writer has stopped within a quoted value stores no part of that value."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, create_with, values
from test_sources import items, schema, write

FILE = 'k,id,v\n1,1,"{""a"":1,""b"":2}"\n'
BETWEEN_QUOTES = FILE.index('""b') + 1


@pytest.mark.parametrize(
    "cut",
    [
        pytest.param(BETWEEN_QUOTES - 1, id="before"),
        pytest.param(BETWEEN_QUOTES, id="between_quotes"),
        pytest.param(BETWEEN_QUOTES + 1, id="after"),
    ],
)
def test_half_a_quoted_value_is_not_stored(cluster: Cluster, tmp_path: Path, cut: int) -> None:
    table = create_with(cluster, v="string")
    path = tmp_path / "events.csv"
    with path.open("w") as writer:
        writer.write(FILE[:cut])
        writer.flush()
        cluster.cli("load", table, path, check=False)
        writer.write(FILE[cut:])
    cluster.cli("load", table, path, check=False)
    assert values(cluster, table) == ['{"a":1,"b":2}']


FIRST_PAIR = pytest.mark.xfail(reason="a finished file has the same bytes", raises=AssertionError, strict=True)


@pytest.mark.parametrize("text", ['1,"{""a"":1,"', '1,"{""a"":1}"\n1,"{"', pytest.param('1,"{"', marks=FIRST_PAIR)])
def test_a_file_that_was_closed_between_two_quotes_stores_no_half(cluster: Cluster, tmp_path: Path, text: str) -> None:
    table = create(cluster, schema())
    cluster.cli("load", table, write(tmp_path / "a.csv", f"k,item\n{text}"), check=False)
    assert items(cluster, table) == []


def test_a_finished_file_may_end_with_a_quote(cluster: Cluster, tmp_path: Path) -> None:
    file = write(tmp_path / "a.csv", '"k","item"\r\n"1",""\r\n"1","tea"\r\n"1",""')
    assert "3 inserted" in cluster.cli("load", create(cluster, schema()), file).stdout

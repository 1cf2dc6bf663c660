"""A file was loaded, has grown, and a new row makes `load` ask for an option."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, refusal, stored

CASES = {
    # Dates alone, and a time of refund that is filled in for the first time.
    "--timezone=Europe/Paris": (
        "k,day,refunded,amount\n1,2026-03-01,,10.50\n1,2026-03-02,,20.50\n",
        "1,2026-03-03,2026-03-03 10:00:00,5.25\n",
    ),
    # A writer that knows no quoting.
    "--quotes=text": ('k\titem\n1\t"Heroes"\n1\tLow\n', '1\t"Blue" vinyl\n'),
    "--decimal-mark=comma": ("k\tkg\n1\t1.250\n1\t900\n", "1\t12,5\n"),
}
TYPES = {
    "k": "int64",
    "day": "timestamp",
    "refunded": "timestamp",
    "amount": "decimal(18,2)",
    "item": "string",
    "kg": "float64",
}


def table_for(cluster: Cluster, text: str, key: list[str]) -> str:
    names = text.split("\n")[0].replace("\t", ",").split(",")
    columns = [{"name": name, "type": TYPES[name], "nullable": name == "refunded"} for name in names]
    columns += [{"name": name, "type": "int64"} for name in key if name.startswith("_")]
    return create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", *key]})


NUMBERED = [(option, ["_row", "_digest"]) for option in CASES]
DATE_IN_KEY = ("--timezone=Europe/Paris", ["day"])
OTHER_KEYS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the zone gives the dates other keys")


@pytest.mark.parametrize(("option", "key"), [*NUMBERED, pytest.param(*DATE_IN_KEY, marks=OTHER_KEYS, id="date_in_key")])
def test_the_option_that_a_grown_file_needs_doubles_no_row(cluster: Cluster, tmp_path: Path, option, key):
    start, more = CASES[option]
    table, path = table_for(cluster, start, key), tmp_path / "sales.csv"
    path.write_text(start)
    cluster.cli("load", table, path)
    path.write_text(start + more)
    assert option in refusal(cluster, table, path)
    assert "under other options" in refusal(cluster, table, path, option)
    assert len(stored(cluster, table)) == 2

    (tmp_path / "old.csv").write_text(start)
    cluster.cli("table", "delete", table, "--rows", tmp_path / "old.csv")
    cluster.cli("load", table, path, option)
    assert len(stored(cluster, table)) == 3


@pytest.mark.parametrize(("option", "key"), [*NUMBERED, DATE_IN_KEY])
def test_a_file_that_had_the_option_from_the_start_grows(cluster: Cluster, tmp_path: Path, option, key):
    start, more = CASES[option]
    table, path = table_for(cluster, start, key), tmp_path / "sales.csv"
    for text in (start, start + more):
        path.write_text(text)
        cluster.cli("load", table, path, option)
    assert len(stored(cluster, table)) == 3

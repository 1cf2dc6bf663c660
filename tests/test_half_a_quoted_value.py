"""A file whose writer has stopped within a quoted value stores no part of that value."""

from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create_with, values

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

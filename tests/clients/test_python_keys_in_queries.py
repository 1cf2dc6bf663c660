"""The Python client spells a partition key in one way, whether it stores, reads or deletes its rows."""

import datetime
import enum

import pytest
import tallyhost as python
from harness import Cluster
from small_tables import create


class Region(str, enum.Enum):  # noqa: UP042
    EU = "eu"


@pytest.mark.parametrize(
    "key",
    [
        pytest.param("eu", id="text"),
        pytest.param(Region.EU, id="enum"),
        pytest.param(datetime.datetime(2026, 3, 2, 9, tzinfo=datetime.UTC), id="datetime"),
    ],
)
def test_python_finds_and_deletes_the_key_that_it_stored(cluster: Cluster, key: str) -> None:
    columns = [{"name": "k", "type": "string"}, {"name": "id", "type": "int64"}]
    table = create(cluster, {"columns": columns, "partition_by": "k", "primary_key": ["k", "id"]})
    with python.Client(cluster.url(), cluster.token) as client:
        assert client.insert(table, [{"k": key, "id": 1}, {"k": key, "id": 2}]).inserted == 2
        assert (len(client.rows(table, key)), client.delete_key(table, key)) == (2, 2)

"""The options of the Python client's writes."""

import pytest
import tallyhost as python
from harness import Cluster
from small_tables import create_with, values


def test_an_option_of_none_is_not_sent(cluster: Cluster) -> None:
    table = create_with(cluster, v="string")
    with python.Client(cluster.url(), cluster.token) as client:
        client.insert(table, [{"k": 1, "id": 1, "v": "None"}], null=None)
    assert values(cluster, table) == ["None"]


@pytest.mark.parametrize("params", ["42", b"42", {"4": 2}, {4, 2}])
def test_params_without_an_order_of_values_are_refused(cluster: Cluster, params: object) -> None:
    with python.Client(cluster.url(), cluster.token) as client, pytest.raises(TypeError, match="params"):
        client.query("select $1 as v", params)

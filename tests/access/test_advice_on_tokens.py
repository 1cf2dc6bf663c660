"""What `declare-lost` says of the tokens is true at the cluster's level."""

from typing import Any

import pytest
from harness import Cluster, tallyhost


@pytest.mark.parametrize(("level", "advice"), [(1, "No token has ended"), (2, "but yours may have ended")])
def test_a_rescue_says_whether_it_could_end_tokens(cluster: Cluster, scripted: Any, level: int, advice: str) -> None:
    api = {"Tallyhost-Api": "1"}
    scripted.script = [(200, api, {})] * 2 + [(200, api, {**cluster.status(), "level": level})]
    assert advice in tallyhost("declare-lost", 1, 2, "--yes", "--url", scripted.url, "--token", "any").stdout

"""The commands and the Python client report only what a node has said."""

import json

import pytest
import tallyhost as python
from harness import Cluster, tallyhost
from test_clients_under_faults import CHANGES, always, reply


@pytest.mark.parametrize("body", ["{}", '{"unheard": []}'])
def test_no_change_passes_on_a_gateways_own_answer(body: str) -> None:
    with always(reply(200, body, "Cache-Control: no-store")) as url:
        for words in CHANGES:
            done = tallyhost(*words.split(), f"--url={url}", "--token=t", check=False)
            assert (done.returncode, done.stdout) == (1, ""), words
        client = python.Client(url, "t")
        for request in (lambda: client.put_table("t", {}), lambda: client.erase_result("1")):
            with pytest.raises(python.Refused):
                request()


def test_status_does_not_call_a_node_ready_that_is_out_of_touch(cluster: Cluster) -> None:
    view = cluster.await_healthy()
    view["nodes"][1]["in_touch"] = False
    with always(reply(200, json.dumps(view))) as url:
        lines = tallyhost("status", f"--url={url}", "--token=t").stdout.splitlines()
    assert [line.split()[1] for line in lines[3:6]] == ["ready", "cut", "ready"]

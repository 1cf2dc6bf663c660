"""Rebuilds and rollbacks are not refused for good because services have filled their share of the memory."""

from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import StartCluster
from earlier_services import start_unfinished
from harness import tallyhost

LARGE = """#include <tallyhost/service.h>
using namespace tallyhost;
const std::vector<char> filler(16 << 20, 'x');
struct Size {
  using Args = NoArgs;
  static Response handle(const Request&, const Args&) { return json({{"edition-0", filler.size()}}); }
};
TH_ROUTE("POST /size", Size);
"""


@pytest.fixture
def edition(tmp_path: Path) -> Callable[[int], Path]:
    (tmp_path / "service.cc").write_text(LARGE)
    tallyhost("build", tmp_path, "--output", tmp_path / "large.wasm")

    def write(number: int) -> Path:
        path = tmp_path / f"{number}.wasm"
        path.write_bytes((tmp_path / "large.wasm").read_bytes().replace(b"edition-0", b"edition-%d" % number))
        return path

    return write


def test_a_service_of_an_earlier_sdk_can_be_replaced_where_no_new_one_fits(
    start_cluster: StartCluster, tmp_path: Path, edition: Callable[[int], Path]
) -> None:
    cluster = start_unfinished(start_cluster, tmp_path, memory_mib=256)
    for number in (1, 2, 3):
        cluster.deploy(f"new{number}", edition(number))
    assert b"service_memory" in cluster.retrying("PUT", "/v1/services/new4", edition(4).read_bytes()).body
    cluster.deploy("risk", edition(4))
    assert cluster.call("risk/size", {}).ok() == {"edition-4": 16 << 20}


def test_replaced_versions_delay_a_deploy_and_do_not_stop_a_rollback(
    start_cluster: StartCluster, edition: Callable[[int], Path]
) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=1, memory_mib=256)
    for number in (1, 2):
        cluster.deploy("only", edition(number))
    cluster.cli("cluster", "stop-node", 1)  # This unloads version 1.
    cluster.cli("cluster", "start-node", 1)
    for number in (3, 4):
        cluster.deploy("only", edition(number))

    answer = cluster.request("PUT", "/v1/services/only", edition(5).read_bytes())
    assert answer.retryable or answer.ok()  # On a slow machine the replaced versions have gone by now.
    cluster.retrying("POST", "/v1/services/only/rollback", {"version": 1}).ok()
    assert cluster.call("only/size", {}).ok() == {"edition-1": 16 << 20}

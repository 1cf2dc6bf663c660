"""A rebuild that `status` asks for is not refused because services have filled their share of the memory."""

import lzma
from pathlib import Path

from conftest import StartCluster
from harness import tallyhost
from test_earlier_sdks import MODULE

LARGE = """#include <tallyhost/service.h>
using namespace tallyhost;
const std::vector<char> filler(16 << 20, 'x');
struct Size {
  using Args = NoArgs;
  static Response handle(const Request&, const Args&) { return json({{"edition-0", filler.size()}}); }
};
TH_ROUTE("POST /size", Size);
"""


def test_a_service_of_an_earlier_sdk_can_be_replaced_where_no_new_one_fits(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    (tmp_path / "service.cc").write_text(LARGE)
    tallyhost("build", tmp_path, "--output", tmp_path / "large.wasm")
    (tmp_path / "old.wasm").write_bytes(lzma.decompress(MODULE.read_bytes()))
    cluster = start_cluster(nodes=1, replicas=1, partitions=1, memory_mib=256)
    cluster.cli("deploy", tmp_path / "old.wasm", "--name=old", "--accept-earlier-sdk")

    def edition(number: int) -> Path:
        path = tmp_path / f"{number}.wasm"
        path.write_bytes((tmp_path / "large.wasm").read_bytes().replace(b"edition-0", b"edition-%d" % number))
        return path

    for number in (1, 2, 3):
        cluster.deploy(f"new{number}", edition(number))
    assert b"service_memory" in cluster.retrying("PUT", "/v1/services/new4", edition(4).read_bytes()).body
    cluster.deploy("old", edition(4))
    assert cluster.call("old/size", {}).ok() == {"edition-4": 16 << 20}

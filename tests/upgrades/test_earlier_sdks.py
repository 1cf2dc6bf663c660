"""What a service keeps of the SDK that built it."""

import lzma
import subprocess
from pathlib import Path

import pytest
from conftest import StartCluster
from format_fixtures import FIXTURES
from harness import eventually

# Release 0.3.0 built it. Its route answers json(std::strtol(args.text.c_str(), nullptr, 10)).
MODULE = FIXTURES / "modules" / "strtol-0.3.0.wasm.xz"


@pytest.mark.parametrize("stripped", [False, True])
def test_a_service_of_an_earlier_sdk_computes_as_it_did_and_is_named(
    start_cluster: StartCluster, tmp_path: Path, stripped: bool
) -> None:
    (tmp_path / "old.wasm").write_bytes(lzma.decompress(MODULE.read_bytes()))
    if stripped:
        subprocess.run(["llvm-strip-19", tmp_path / "old.wasm"], check=True)
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)
    refused = cluster.cli("deploy", tmp_path / "old.wasm", check=False)
    assert refused.returncode != 0 and "--accept-earlier-sdk" in refused.stderr
    assert cluster.call("old/parse", {"text": "1"}).status == 404
    cluster.cli("deploy", tmp_path / "old.wasm", "--accept-earlier-sdk")
    cluster.retrying("POST", "/v1/services/old/rollback", {"version": 1}).ok()
    assert cluster.call("old/parse", {"text": "3200000000"}).ok() == 2**31 - 1  # LONG_MAX, as C says.

    def is_named() -> bool:
        problems = cluster.retrying("GET", "/v1/cluster").ok()["problems"]
        return any("Service old was built with an earlier SDK" in problem["what"] for problem in problems)

    eventually(is_named)


@pytest.mark.xfail(reason="the number is cut inside the module", raises=AssertionError, strict=True)
def test_a_service_of_an_earlier_sdk_cuts_no_number(start_cluster: StartCluster, tmp_path: Path) -> None:
    (tmp_path / "old.wasm").write_bytes(lzma.decompress(MODULE.read_bytes()))
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)
    cluster.cli("deploy", tmp_path / "old.wasm", "--accept-earlier-sdk")
    answer = cluster.call("old/parse", {"text": "3200000000"})
    assert answer.status != 200 or answer.json() == 3_200_000_000

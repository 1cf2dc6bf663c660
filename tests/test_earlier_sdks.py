"""What a service keeps of the SDK that built it."""

import lzma
from pathlib import Path

import pytest
from conftest import StartCluster

# Release 0.3.0 built it. Its route answers json(std::strtol(args.text.c_str(), nullptr, 10)).
MODULE = Path(__file__).parent / "fixtures" / "modules" / "strtol-0.3.0.wasm.xz"


@pytest.mark.xfail(reason="the number is cut inside the module", raises=AssertionError, strict=True)
def test_a_service_of_an_earlier_sdk_cuts_no_number(start_cluster: StartCluster, tmp_path: Path) -> None:
    (tmp_path / "old.wasm").write_bytes(lzma.decompress(MODULE.read_bytes()))
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)
    cluster.deploy("old", tmp_path / "old.wasm")
    answer = cluster.call("old/parse", {"text": "3200000000"})
    assert answer.status != 200 or answer.json() == 3_200_000_000

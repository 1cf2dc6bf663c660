"""A service of an earlier SDK serves until the upgrade is finished, and the finish waits until none is live."""

import subprocess
from pathlib import Path

import pytest
from conftest import StartCluster
from earlier_services import module, start_unfinished
from format_fixtures import FIXTURES
from harness import RISK_SERVICE, Cluster, Response, eventually, tallyhost

BEYOND_A_LONG = {"text": "3200000000"}
# What the route `parse` of each module makes of that. The first calls std::strtol.
CUT = {"strtol-0.3.0": 2**31 - 1, "cast-0.8.0": 3_200_000_000 - 2**32}


@pytest.fixture(scope="module")
def rebuilt(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("rebuilt")
    source = (FIXTURES / "modules" / "cast-0.8.0.cpp").read_text()
    (folder / "service.cc").write_text(source.replace("static_cast<long>", ""))
    tallyhost("build", folder, "--output", folder / "service.wasm")
    return folder / "service.wasm"


def refusal(response: Response) -> tuple[int, str]:
    return response.status, response.json()["reason"]


def await_warning(cluster: Cluster, service: str, advice: str) -> None:
    def is_named() -> bool:
        problems = cluster.retrying("GET", "/v1/cluster").ok()["problems"]
        return any(
            f"Service {service} was built with an earlier SDK" in one["what"] and advice in str(one) for one in problems
        )

    eventually(is_named)


@pytest.mark.parametrize("stripped", [False, True])
@pytest.mark.parametrize("name", CUT)
def test_a_service_of_an_earlier_sdk_cuts_no_number(
    cluster: Cluster, tmp_path: Path, name: str, stripped: bool
) -> None:
    old = module(name, tmp_path)
    if stripped:
        subprocess.run(["llvm-strip-19", old], check=True)
    refused = cluster.cli("deploy", old, "--name=old", check=False)
    assert refused.returncode == 1 and "earlier SDK" in refused.stderr and "tallyhost build" in refused.stderr
    assert cluster.retrying("PUT", "/v1/services/old?earlier_sdk=accept", old.read_bytes()).status == 400
    assert cluster.call("old/parse", BEYOND_A_LONG).status == 404


def test_an_upgrade_stops_no_service_and_ends_with_none_of_an_earlier_sdk(
    start_cluster: StartCluster, tmp_path: Path, rebuilt: Path
) -> None:
    cluster = start_unfinished(start_cluster, tmp_path)
    cluster.deploy("risk", RISK_SERVICE)
    for number, (name, cut) in enumerate(CUT.items()):
        cluster.deploy(f"old{number}", module(name, tmp_path))
        assert cluster.call(f"old{number}/parse", BEYOND_A_LONG).ok() == cut
    await_warning(cluster, "old1", "cannot be finished")
    assert "[old0, old1] were built with an earlier SDK" in cluster.cli("upgrade", "finish", check=False).stderr

    cluster.retrying("DELETE", "/v1/services/old0").ok()
    cluster.deploy("old1", rebuilt)
    cluster.retrying("POST", "/v1/services/old1/rollback", {"version": 1}).ok()
    assert "[old1] were built with an earlier SDK" in cluster.cli("upgrade", "finish", check=False).stderr
    cluster.retrying("POST", "/v1/services/old1/rollback", {"version": 2}).ok()
    assert "finished" in cluster.cli("upgrade", "finish").stdout

    assert refusal(cluster.retrying("POST", "/v1/services/old1/rollback", {"version": 1})) == (400, "needs_rebuild")
    assert cluster.call("old1/parse", BEYOND_A_LONG).ok() == 3_200_000_000


def test_a_restored_service_of_an_earlier_sdk_only_repeats_its_stored_answers(
    start_cluster: StartCluster, tmp_path: Path, rebuilt: Path
) -> None:
    first = start_unfinished(start_cluster, tmp_path)
    first.retrying("DELETE", "/v1/services/risk").ok()
    first.deploy("old", module("cast-0.8.0", tmp_path))
    assert first.call("old/parse", {"text": "7"}, key="seven").ok() == 7
    first.cli("backup", tmp_path / "backup")

    cluster = start_cluster(nodes=1, replicas=1, partitions=4)
    cluster.cli("restore", tmp_path / "backup", "--keep-tokens")
    assert refusal(cluster.call("old/parse", BEYOND_A_LONG, key="new")) == (500, "needs_rebuild")
    assert cluster.call("old/parse", {"text": "7"}, key="seven", token=first.token).ok() == 7
    await_warning(cluster, "old", "Its calls are refused")
    cluster.deploy("old", rebuilt)
    assert cluster.call("old/parse", BEYOND_A_LONG, key="new").ok() == 3_200_000_000

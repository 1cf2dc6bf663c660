"""A service of an earlier SDK cannot be deployed, and one that came with old data needs a new build."""

import subprocess
from pathlib import Path

import pytest
from conftest import StartCluster
from earlier_services import module, start_unfinished
from format_fixtures import FIXTURES
from harness import RISK_SERVICE, Cluster, Response, eventually, tallyhost
from traffic import ALL_TIME

BEYOND_A_LONG = {"text": "3200000000"}
# The route `parse` of each cuts that number. The first calls std::strtol.
CUT = ["strtol-0.3.0", "cast-0.8.0"]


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


def test_a_service_of_an_old_folder_is_refused_until_it_is_built_again(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_unfinished(start_cluster, tmp_path, "0.8.0")
    assert refusal(cluster.call("risk/summary", ALL_TIME)) == (500, "needs_rebuild")
    await_warning(cluster, "risk", "Its calls are refused")
    cluster.deploy("risk", RISK_SERVICE)
    assert refusal(cluster.retrying("POST", "/v1/services/risk/rollback", {"version": 1})) == (400, "needs_rebuild")
    assert cluster.call("risk/summary", ALL_TIME).ok()["count"] > 0


def test_the_rebuilt_service_cuts_no_number(cluster: Cluster, rebuilt: Path) -> None:
    cluster.deploy("rebuilt", rebuilt)
    assert cluster.call("rebuilt/parse", BEYOND_A_LONG).ok() == 3_200_000_000

"""A developer's slip fails to compile, is refused with a message that names it, or gives the right answer."""

import subprocess
from pathlib import Path

import pytest
from harness import BUILD, ROOT, Cluster, Response, tallyhost

SLIPS = ROOT / "tests" / "slips"
NULL = "through a null pointer"
OVERFLOW = "stack of 64 KiB overflowed"


def build(folder: Path, source: str) -> subprocess.CompletedProcess[str]:
    (folder / "service.cc").write_text(source)
    return tallyhost("build", folder, "--output", folder / "service.wasm", check=False)


def deploy(cluster: Cluster, name: str, folder: Path) -> None:
    built = build(folder, (SLIPS / f"{name}.cc").read_text())
    assert built.returncode == 0, built.stderr
    cluster.deploy(name, folder / "service.wasm")


def refusal(response: Response) -> str:
    assert response.status == 500, response.body
    return str(response.json()["detail"])


@pytest.fixture(scope="module")
def memory(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    """Serves `memory`, and `earlier`: the same with the layout of earlier SDKs, whose stack starts the memory."""
    folder = tmp_path_factory.mktemp("memory")
    deploy(cluster, "memory", folder)
    sdk = BUILD / "sdk"
    flags = [f"@{sdk}/flags.txt", "-Wl,-z,stack-size=65536", f"-I{sdk}/include"]
    subprocess.run(["clang++-19", *flags, "service.cc", "-o", "earlier.wasm"], cwd=folder, check=True)
    cluster.deploy("earlier", folder / "earlier.wasm")
    return cluster


@pytest.mark.parametrize("how", ["first", "read", "write", "copy", "import"])
def test_s5_an_access_through_null_is_refused(memory: Cluster, how: str) -> None:
    for index in (0, 1, 511, 512, 2000, 8192, 9000, 20_000, 1_000_000, 20_000_000):
        assert NULL in refusal(memory.call("memory/memory", {"how": how, "n": index})), index
        if index <= 2000:
            assert NULL in refusal(memory.call("earlier/memory", {"how": how, "n": index})), index
    assert memory.call("memory/memory", {"how": "right", "n": 0}).ok() == 108


@pytest.mark.parametrize("service", ["memory", "earlier"])
def test_s5_the_whole_stack_can_be_used_and_its_overflow_is_named(memory: Cluster, service: str) -> None:
    def call(how: str, n: int) -> Response:
        return memory.call(f"{service}/memory", {"how": how, "n": n})

    for _ in range(3):
        assert call("frames", 62).ok() == 62
        assert call("frame", 60).ok() == 1
        assert NULL in refusal(call("read", 100))
        assert OVERFLOW in refusal(call("frames", 70))
        assert OVERFLOW in refusal(call("frame", 300))

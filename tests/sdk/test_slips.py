"""A developer's slip fails to compile, is refused with a message that names it, or gives the right answer."""

import random
import shutil
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

import pytest
from harness import BUILD, ROOT, Cluster, Response, tallyhost
from two_inputs import as_key, refused_routes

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


def table(key: list[str], **columns: str) -> dict[str, object]:
    listed = [{"name": name, "type": kind} for name, kind in columns.items()]
    return {"columns": listed, "partition_by": key[0], "primary_key": key}


@pytest.fixture(scope="module")
def sales(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> list[dict[str, Any]]:
    """Enough rows for several chunks in a partition, each with a note of its own."""
    draw = random.Random(4)
    rows = [
        {"card": draw.randrange(40), "shop": draw.randrange(30), "note": f"note {i}", "amount": draw.randrange(1000)}
        for i in range(40_000)
    ]
    cluster.create_table("sales", table(["card", "note"], card="int64", shop="int64", note="string", amount="int64"))
    cluster.create_table("shops", table(["id"], id="int64", kind="int64"))
    cluster.insert("sales", rows)
    cluster.insert("shops", ({"id": shop, "kind": shop % 3} for shop in range(30)))
    deploy(cluster, "rows", tmp_path_factory.mktemp("rows"))
    return rows


@pytest.mark.usefixtures("sales")
def test_s2_a_join_by_another_column_is_refused(cluster: Cluster) -> None:
    assert "Lookup::find() got a key" in refusal(cluster.call("rows/lookup-join", {"how": ""}))
    assert refused_routes("#define WITH_TWO_INPUTS\n" + (SLIPS / "rows.cc").read_text()) == {"map-join"}


def test_s2_a_join_through_a_standard_container_sees_one_key(tmp_path: Path) -> None:
    shutil.copytree(ROOT / "examples" / "payments" / "tables", tmp_path / "tables")
    source = (SLIPS / "standard_join.txt").read_text()
    assert refused_routes(source) == {"pairs"}
    (tmp_path / "service.cc").write_text(as_key(source))
    for partitions in ("--partitions=1", "--partitions=4"):
        assert tallyhost("test", tmp_path, "pairs?offset=0", partitions).stdout == "6\n"
        assert tallyhost("test", tmp_path, "pairs?offset=1", partitions).stdout == "0\n"


def test_s3_a_local_top_takes_only_partition_keys(cluster: Cluster, sales: list[dict[str, Any]]) -> None:
    spent: Counter[str] = Counter()
    for row in sales:
        spent[str(row["card"])] += row["amount"]
    for _ in range(10):
        assert cluster.call("rows/best", {"how": "cards"}).ok() == dict(spent.most_common(1))
        assert "a LocalTop got a key" in refusal(cluster.call("rows/best", {"how": "shops"}))


def test_s4_a_kept_view_stays_right_and_a_kept_text_is_refused(cluster: Cluster, sales: list[dict[str, Any]]) -> None:
    assert cluster.call("rows/distinct-notes", {"how": "view"}).ok() == {"0": len(sales)}
    assert "a Text was kept past its chunk" in refusal(cluster.call("rows/distinct-notes", {"how": "text"}))


def test_s2_s3_s4_slips_that_show_in_the_types_do_not_compile(tmp_path: Path) -> None:
    source = (SLIPS / "rows.cc").read_text().replace("Rows<card, shop,", "Rows<shop, shop,")
    source += """
        const std::int64_t* pointer(Slice<std::int64_t> slice) { return slice.data(); }
        void iterate(Rows<shop> rows) { auto first = rows.begin(); auto kept = first; }
    """
    errors = build(tmp_path, source).stderr
    assert "a Lookup finds only keys from the PartitionColumn" in errors
    assert "a LocalTop takes only keys from a PartitionColumn" in errors
    assert "a pointer into a Slice could outlive its chunk" in errors
    assert "a copy of an iterator over Rows could outlive its chunk" in errors

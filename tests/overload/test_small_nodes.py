"""A service that one node of three has no room to load."""

import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import TALLYHOST, eventually, tallyhost

SOURCE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"numbers.value", std::int64_t> value;
static volatile char marker[] = "rate=0";
static const std::vector<char> rates(28 << 20, static_cast<char>(marker[5] - '0'));
struct Total {
  using Args = NoArgs;
  struct Partial { Sum<> total; TH_FIELDS(total) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<value> rows, Partial& out) { for (auto [v] : rows) out.total.add(v * rates[v]); }
  static Response reduce(const Args&, const Partial& all) { return json(all.total); }
};
TH_ROUTE("POST /total", Total);
"""
SCHEMA = {"columns": [{"name": "value", "type": "int64"}], "partition_by": "value", "primary_key": ["value"]}
RATES = range(1, 11)  # More than the small node has room for.


@contextmanager
def with_less_memory(cluster, node):
    command = Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[:-1]
    command[0], command[command.index("--memory") + 1] = TALLYHOST, "512MiB"
    cluster.stop(node)
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            eventually(lambda: cluster.request("GET", "/readyz", node=node).status == 200, "the small node")
            yield
        finally:
            process.kill()


def test_a_node_that_cannot_load_a_service_refuses_its_deploy_and_leaves_its_calls_to_others(start_cluster, tmp_path):
    (tmp_path / "app.cc").write_text(SOURCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")

    def build(rate):
        return (tmp_path / "app.wasm").read_bytes().replace(b"rate=0", b"rate=%c" % (ord("0") + rate))

    cluster = start_cluster(memory_mib=2048)
    cluster.create_table("numbers", SCHEMA)
    cluster.insert("numbers", ({"value": n} for n in range(100)))
    for rate in RATES:
        cluster.retrying("PUT", f"/v1/services/app{rate}", build(rate), node=1).ok()
    with with_less_memory(cluster, 3):
        refusal = cluster.request("PUT", "/v1/services/more", build(11), node=1)
        assert refusal.status != 200
        assert "node 3 cannot load it" in refusal.json()["detail"]
        assert all(group["leader"] != 3 for group in cluster.status()["partitions"])
        for rate in RATES:
            assert cluster.retrying("POST", f"/services/app{rate}/total", {}, node=1).ok() == rate * 4950


def test_a_drain_ends_though_no_node_can_load_every_service(start_cluster, tmp_path):
    (tmp_path / "app.cc").write_text(SOURCE)
    tallyhost("build", tmp_path, "--output", tmp_path / "app.wasm")
    cluster = start_cluster(nodes=4, memory_mib=2048)
    cluster.create_table("numbers", SCHEMA)
    for rate in range(1, 6):  # Five take more than half of 256 MiB.
        wasm = (tmp_path / "app.wasm").read_bytes().replace(b"rate=0", b"rate=%d" % rate)
        cluster.retrying("PUT", f"/v1/services/app{rate}", wasm).ok()
    cluster.down()
    cluster.up(memory_mib=256)
    eventually(lambda: "cannot be loaded" in str(cluster.status()), "the nodes to give up")
    node = eventually(lambda: cluster.status()["partitions"][0]["leader"], "a leader")
    cluster.cli("drain", node, "--no-wait")
    eventually(lambda: cluster.status()["nodes"][node - 1]["state"] == "removed", "the drain to end")


def create_texts(cluster):
    columns = [{"name": name, "type": kind} for name, kind in (("k", "int64"), ("i", "int64"), ("s", "string"))]
    columns.append({"name": "n", "type": "int64", "nullable": True})
    cluster.create_table("texts", {"columns": columns, "partition_by": "k", "primary_key": ["k", "i"]})


def post_a_share(cluster, node, mib, first=0):
    body = "k,i,s\n" + "".join(f"1,{first + number},{'x' * 1020}\n" for number in range(mib * 1024))
    return cluster.retrying("POST", "/v1/tables/texts/rows", body, headers={"Content-Type": "text/csv"}, node=node)


def test_a_small_node_refuses_a_share_that_it_cannot_hold(start_cluster):
    cluster = start_cluster(nodes=1, partitions=1)
    create_texts(cluster)
    with with_less_memory(cluster, 1):
        refused = post_a_share(cluster, 1, mib=33)
        assert (refused.status, refused.json()["reason"]) == (413, "partition_bytes")
        assert post_a_share(cluster, 1, mib=31).ok()["inserted"] == 31 * 1024


def update_one_key(cluster, folder, mib):
    """Loads a small file that changes so many MiB of rows."""
    for half in range(2):
        post_a_share(cluster, 1, mib // 2, first=half * mib * 512).ok()
    (folder / "n.csv").write_text("k,i,n\n" + "".join(f"1,{number},5\n" for number in range(mib * 1024)))
    return cluster.cli("load", "texts", folder / "n.csv", "--on-conflict=update", check=False)


def test_a_small_node_takes_as_large_an_update_as_any(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=1)
    create_texts(cluster)
    with with_less_memory(cluster, 1):
        loaded = update_one_key(cluster, tmp_path, mib=40)
        assert loaded.returncode == 0, loaded.stderr
        assert f"{40 * 1024} updated" in loaded.stdout.replace(",", "")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a piece is cut by the size of its file alone")
def test_a_load_cuts_an_update_that_is_too_large_when_whole(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=1)
    create_texts(cluster)
    loaded = update_one_key(cluster, tmp_path, mib=66)
    if "too large when whole" in loaded.stderr:
        pytest.fail(loaded.stderr)
    assert loaded.returncode == 0, loaded.stderr


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no node knows the memory of the others")
def test_a_large_gateway_spares_small_replicas(start_cluster):
    cluster = start_cluster(nodes=1, gateways=1, partitions=1, replicas=1)
    (host,) = cluster.await_healthy()["partitions"][0]["replicas"]
    create_texts(cluster)
    (gateway,) = set(cluster.ids) - {host}
    with with_less_memory(cluster, host):
        if post_a_share(cluster, gateway, mib=33).status == 200:
            pytest.fail("the small node got more than it would have taken itself")

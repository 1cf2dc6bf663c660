"""Right services and clients that the checks of conversions, of fine times and of open keys could turn away."""

import json
import time

import pytest
import tallyhost as python
from harness import Cluster, tallyhost
from test_right_services import stage, write_service

PRE = """#include <memory>
#include <set>
struct Pay { double amount; std::int64_t band = static_cast<std::int64_t>(amount / 10); };
"""
WINDOW = """
    static constexpr Column<"pay.ts", optional<Time>> ts{};
    struct Args { Instant from, to; std::vector<int64_t> shops; TH_FIELDS(from, to, shops) };
    struct Partial { Sum<> n; TH_FIELDS(n) };
    static Plan handle(const Request&, const Args& a) { return scan(ts.between(a.from, a.to)); }
    static void partition(const Args& a, Rows<shop, amount> rows, Partial& out) {
      for (auto [s, x] : rows) if (std::binary_search(a.shops.begin(), a.shops.end(), s)) out.n += x;
    }
    static Response reduce(const Args&, const Partial& all) { return json(all.n); }"""
ROUTES = {
    "pushed": stage("std::vector<Pay> v; v.push_back({all.n.value() + 25.5}); return json(v[0].band);"),
    "emplaced": stage("std::vector<Pay> v; v.emplace_back(all.n.value() + 25.5); return json(v[0].band);"),
    "unique": stage("return json(std::make_unique<Pay>(all.n.value() + 25.5)->band);"),
    "window": WINDOW,
}


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = write_service(tmp_path_factory.mktemp("s"), ROUTES)
    (folder / "service.cc").write_text(PRE + (folder / "service.cc").read_text())
    schema = json.loads((folder / "tables/pay.json").read_text())
    schema["columns"].append({"name": "ts", "type": "timestamp", "nullable": True})
    cluster.create_table("pay", schema)
    cluster.insert("pay", [{"card": n, "shop": n, "amount": 10, "ts": "2026-02-03T00:00:00Z"} for n in range(1, 6)])
    tallyhost("build", folder, "--output", folder / "s.wasm")
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("route", ["pushed", "emplaced", "unique"])
def test_a_cast_in_the_services_own_initialiser_cuts(served: Cluster, route: str) -> None:
    answer = served.call(f"s/{route}", {})
    assert (answer.status, answer.json()) == (200, 2)


@pytest.mark.parametrize("end", ["123456789", "123457111"])
def test_a_long_list_beside_two_fine_times(served: Cluster, end: str) -> None:
    body = {"from": "2026-02-01T09:00:00.123456789Z", "to": f"2026-02-08T09:00:00.{end}Z", "shops": list(range(11000))}
    answer = served.call("s/window", body)
    assert (answer.status, answer.json()) == (200, 50)


def test_a_refusal_after_a_pause_is_final(start_cluster) -> None:
    cluster = start_cluster(limits={"http_idle_timeout": "2s"})  # 5 min by default.
    schema = {"columns": [{"name": "k", "type": "int64"}], "partition_by": "k", "primary_key": ["k"]}
    cluster.create_table("mine", schema)
    cluster.create_table("theirs", schema)
    cluster.cli("principal", "put", "importer", "--write", "mine")
    token = cluster.cli("token", "create", "importer").stdout.strip()
    client = python.Client(cluster.url(), token, patience_s=8)  # 60 s by default.
    client.insert("mine", [{"k": 1}])
    time.sleep(6)
    with pytest.raises(python.Refused, match="403"):
        client.insert("theirs", [{"k": 1}])

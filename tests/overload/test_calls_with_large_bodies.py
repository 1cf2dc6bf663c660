"""The bodies of one flow's calls leave room for writes, and for the calls of other flows."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import StartCluster
from harness import Response, eventually, tallyhost
from small_tables import create_with

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"numbers.n", std::int64_t> number;
volatile std::uint64_t sink;
template <int Turns>
struct Spin {
  using Args = NoArgs;
  struct Partial { Count rows; TH_FIELDS(rows) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<number> rows, Partial& out) {
    for ([[maybe_unused]] auto row : rows) ++out.rows;
    for (int turn = 0; turn < Turns; ++turn) sink = sink * 3 + 1;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.rows); }
};
TH_ROUTE("POST /slow", Spin<50'000'000>);
TH_ROUTE("POST /quick", Spin<0>);
"""
CALLERS = 24


def test_waiting_calls_shut_out_no_write_and_no_other_route(start_cluster: StartCluster, tmp_path: Path) -> None:
    def call(route: str, size_bytes: int) -> Response:
        body, patient = b"{}" + b" " * size_bytes, {"Tallyhost-Deadline-Ms": "60000"}
        return cluster.request("POST", f"/services/spin/{route}", body, headers=patient)

    def keep_calling() -> None:
        while not over.is_set():
            with contextlib.suppress(OSError):
                statuses.append(status := call("slow", 500_000).status)
                over.wait(0 if status == 200 else 1)

    (tmp_path / "spin").mkdir()
    (tmp_path / "spin" / "spin.cc").write_text(SERVICE)
    tallyhost("build", tmp_path / "spin")
    cluster = start_cluster(nodes=1, partitions=3, limits={"body_bytes": "4MiB", "bodies_in_flight_bytes": "8MiB"})
    columns = [{"name": "n", "type": "int64"}]
    cluster.create_table("numbers", {"columns": columns, "partition_by": "n", "primary_key": ["n"]})
    cluster.insert("numbers", ({"n": n} for n in range(30)))
    cluster.deploy("spin", tmp_path / "spin" / "spin.wasm")
    table, over = create_with(cluster, v="string"), threading.Event()
    rows = [{"k": 1, "id": number, "v": "x" * 1000} for number in range(2000)]
    statuses: list[int] = []

    with ThreadPoolExecutor(CALLERS) as pool:
        callers = [pool.submit(keep_calling) for _ in range(CALLERS)]
        try:
            eventually(lambda: 503 in statuses and 200 in statuses, "the calls to fill their room")
            for _ in range(10):
                with contextlib.suppress(OSError):
                    if not cluster.request("POST", f"/v1/tables/{table}/rows", rows).retryable:
                        break
                over.wait(0.7)
            else:
                raise AssertionError("the write was refused 10 times")
            eventually(lambda: call("quick", 1_000_000).status == 200, "a call of another route")
        finally:
            over.set()
    for caller in callers:
        caller.result()
    assert set(statuses) == {200, 503}
    assert cluster.insert(table, rows)["duplicates"] == len(rows)

    # All of the room has come back, so the flow has as much as at first.
    with ThreadPoolExecutor(4) as pool:
        assert all(reply.status == 200 for reply in pool.map(call, ["slow"] * 4, [500_000] * 4))

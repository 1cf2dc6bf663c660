"""What outlasts a new schema: the versions of deleted rows, and what the names of a service mean."""

import json
from pathlib import Path
from typing import Any

import pytest
from fees import REUSE, alter, ask, drop, refusal, rename
from harness import Cluster, Response, eventually, tallyhost
from small_tables import create

TOTAL = """#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"bills.total", std::optional<std::int64_t>> total;
struct Total {
  struct Args { Keys<> keys; TH_FIELDS(keys) };
  struct Partial { Sum<> sum; TH_FIELDS(sum) };
  static Plan handle(const Request&, const Args& args) { return scan().keys(args.keys); }
  static void row(Row<total> row, Partial& out) { auto [value] = row; out.sum += value; }
  static Response reduce(const Args&, const Partial& all) { return json(all.sum); }
};
TH_ROUTE("POST /sum", Total);
"""
IN_ORDER = TOTAL.replace(
    "constexpr Column", 'constexpr PartitionColumn<"bills.k", std::int64_t> k;\nconstexpr Column'
).replace(
    "row(Row<total> row, Partial& out) { auto [value] = row; out.sum += value; }",
    "key(Group<k, total> rows, Partial& out) { std::int64_t last = 0; "
    "for (auto [value] : rows) last = *value; out.sum += last; }",
)
SOURCES = {"total": TOTAL, "in_order": IN_ORDER, "other": TOTAL.replace("bills.total", "bills.other")}


def schema(columns: str, key: str = "k n", **more: str) -> dict[str, Any]:
    """From "name:type ...". The type is int64 unless it is given, and a ? allows nulls."""
    pairs = [f"{column}:int64".split(":")[:2] for column in columns.split()]
    spelled = [{"name": name.strip("?"), "type": kind, "nullable": "?" in name} for name, kind in pairs]
    return {"columns": spelled, "partition_by": key.split()[0], "primary_key": key.split(), **more}


def replace(cluster: Cluster, table: str, wanted: Any, rows: Any, folder: Path, *flags: str) -> Any:
    (folder / "schema.json").write_text(json.dumps(wanted))
    (folder / "rows.json").write_text(json.dumps(rows))
    command = ("load", table, folder / "rows.json", "--replace", "--schema", folder / "schema.json")
    return cluster.cli(*command, *flags, check=False)


class Lines:
    """The lines 1 to 4 of twenty keys are live at version 1. The lines 100 to 400 were deleted at version 2."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        self.name = create(cluster, schema("k n v", version_by="v"))
        self.live = [{"k": k, "n": n, "v": 1} for k in range(20) for n in range(1, 5)]
        self.late = [{**row, "n": 100 * row["n"]} for row in self.live]
        cluster.insert(self.name, self.live + self.late)
        cluster.retrying("POST", f"/v1/tables/{self.name}/deletions", [{**row, "v": 2} for row in self.late]).ok()

    def replace(self, columns: str, key: str = "k n", *flags: str) -> Any:
        return replace(self.cluster, self.name, schema(columns, key, version_by="v"), self.live, self.folder, *flags)

    def count(self) -> int:
        return ask(self.cluster, f"select count(*) as n from {self.name}")[0]["n"]


def test_deleted_versions_outlast_other_orders_and_scales(cluster: Cluster, tmp_path: Path) -> None:
    lines = Lines(cluster, tmp_path)
    for columns in ("k n:decimal(12,2) v", "n:decimal(12,3) v k", "v k n:int32", "v k:int32 n", "n k v"):
        done = lines.replace(columns)
        assert (done.returncode, "forgets" in done.stderr) == (0, False), done.stderr
        assert cluster.insert(lines.name, lines.late)["stale"] == 80
        assert lines.count() == 80
        if "decimal" in columns:
            # It cannot be written at the first scale, and must not pass for line 15 or 1.
            half = {"k": 0, "n": "1.5", "v": 2}
            if "(12,2)" in columns:
                cluster.retrying("POST", f"/v1/tables/{lines.name}/deletions", [half]).ok()
            assert cluster.insert(lines.name, [half, {**half, "n": 15}])["stale"] == 1


@pytest.mark.parametrize("columns", ["k:decimal(12,2) n:decimal(12,2) v", "k n:timestamp v", "k n v:decimal(9,2)"])
def test_versions_that_cannot_be_kept_hit_no_row(cluster: Cluster, tmp_path: Path, columns: str) -> None:
    lines = Lines(cluster, tmp_path)
    if "timestamp" in columns:
        lines.live = [{**row, "n": f"1970-01-01T00:00:00.000{row['n']}Z"} for row in lines.live]
    done = lines.replace(columns)
    assert (done.returncode, lines.count()) == (0, 80), done.stderr
    assert "forgets the versions" in done.stderr


def test_another_partition_column_needs_a_flag(cluster: Cluster, tmp_path: Path) -> None:
    lines = Lines(cluster, tmp_path)
    refused = lines.replace("k n v", "n k")
    assert (refused.returncode, "--forget-deleted" in refused.stderr) == (1, True)
    assert cluster.insert(lines.name, lines.late)["stale"] == 80
    assert lines.replace("k n v", "n k", "--forget-deleted").returncode == 0
    assert cluster.insert(lines.name, lines.late)["inserted"] == 80


def test_a_later_version_column_meets_no_earlier_ones_deletes(cluster: Cluster, tmp_path: Path) -> None:
    lines = Lines(cluster, tmp_path)
    assert replace(cluster, lines.name, schema("k n"), [{"k": 0, "n": 0}], tmp_path).returncode == 0
    cluster.create_table(lines.name, schema("k n v?", version_by="v"))
    assert cluster.insert(lines.name, lines.late)["inserted"] == 80


@pytest.fixture(scope="module")
def built(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    modules = {}
    for name, source in SOURCES.items():
        folder = tmp_path_factory.mktemp(name)
        (folder / "service.cc").write_text(source)
        modules[name] = folder / "service.wasm"
        tallyhost("build", folder, "--output", modules[name])
    return modules


class Bills:
    """Key 7 has two rows. By `sent` the last has a total of 250, and by `seen` one of 100."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        for path in ("/v1/services/bills", "/v1/tables/bills"):
            cluster.retrying("DELETE", path)
        cluster.create_table("bills", schema("k n sent seen total? other?", order_by="sent"))
        self.values = [(7, 1, 1, 2, 100, 3), (7, 2, 2, 1, 250, 4)]
        cluster.insert("bills", self.rows("k n sent seen total other"))

    def rows(self, columns: str) -> list[dict[str, int]]:
        names = columns.replace("?", "").split()
        return [{name: v for name, v in zip(names, row, strict=True) if name != "-"} for row in self.values]

    def replace(self, columns: str, key: str = "k n", **more: str) -> Any:
        """The columns are in the order of the values, of which a - leaves one out."""
        wanted = schema(columns.replace("-", ""), key, **more)
        return replace(self.cluster, "bills", wanted, self.rows(columns), self.folder)

    def total(self) -> Any:
        return self.cluster.call("bills/sum", {"keys": [7]}).ok()

    def roll_back(self, version: int) -> Response:
        return self.cluster.retrying("POST", "/v1/services/bills/rollback", {"version": version})


def test_a_live_service_keeps_its_column(cluster: Cluster, built: dict[str, Path], tmp_path: Path) -> None:
    bills = Bills(cluster, tmp_path)
    cluster.deploy("bills", built["total"])
    rename(cluster, "bills", "total", "cents").ok()
    alter(cluster, "bills", "total", REUSE, type="int64").ok()
    assert "break service bills" in bills.replace("k n sent seen - total?").stderr
    assert bills.replace("k n sent seen cents? total?").returncode == 0
    assert bills.total() == 350


@pytest.mark.parametrize(("service", "expected"), [("total", 350), ("in_order", 250)])
def test_a_service_goes_on_after_renames_and_a_new_schema(
    cluster: Cluster, built: dict[str, Path], tmp_path: Path, service: str, expected: int
) -> None:
    bills = Bills(cluster, tmp_path)
    first = cluster.deploy("bills", built[service])["version"]
    rename(cluster, "bills", "k", "account").ok()
    rename(cluster, "bills", "sent", "at").ok()
    assert bills.replace("account n at seen total? other?", "account n seen", order_by="at").returncode == 0
    assert bills.total() == expected
    cluster.deploy("bills", built["other"])
    bills.roll_back(first).ok()
    assert bills.total() == expected


@pytest.mark.parametrize("is_dropped_first", [True, False])
def test_no_rollback_reads_the_successor_of_its_column(
    cluster: Cluster, built: dict[str, Path], tmp_path: Path, is_dropped_first: bool
) -> None:
    bills = Bills(cluster, tmp_path)
    first = cluster.deploy("bills", built["total"])["version"]
    cluster.deploy("bills", built["other"])
    if is_dropped_first:
        drop(cluster, "bills", "total").ok()
    else:
        assert bills.replace("k n sent seen - other?").returncode == 0
    alter(cluster, "bills", "total", type="int64").ok()
    for order in ("seen", "sent"):
        assert bills.replace("k n sent seen total? other?", order_by=order).returncode == 0
        assert bills.roll_back(first).status == 400
    cluster.deploy("bills", built["total"])
    assert bills.total() == 350


def test_no_rollback_takes_rows_in_another_order(cluster: Cluster, built: dict[str, Path], tmp_path: Path) -> None:
    bills = Bills(cluster, tmp_path)
    first = cluster.deploy("bills", built["in_order"])["version"]
    cluster.deploy("bills", built["other"])
    for old, new in (("sent", "x"), ("seen", "sent"), ("x", "seen")):
        rename(cluster, "bills", old, new, REUSE).ok()
    assert bills.replace("k n seen sent total? other?", order_by="sent").returncode == 0
    refused = bills.roll_back(first)
    assert (refused.status, "ordered by" in refused.json()["detail"]) == (400, True)
    assert bills.replace("k n seen sent total? other?", order_by="seen").returncode == 0
    bills.roll_back(first).ok()
    assert bills.total() == 250


def test_only_an_admin_swaps_in_a_new_schema_and_the_log_says_who(cluster: Cluster) -> None:
    table = create(cluster, schema("k n"))
    path = f"/v1/tables/{table}"
    cluster.retrying("PUT", "/v1/principals/importer", {"write": [table]}).ok()
    token = cluster.retrying("POST", "/v1/principals/importer/tokens").ok()["token"]

    def begin(body: Any = None, **options: Any) -> str:
        headers = {"Tallyhost-Table-Version": "1"}
        return str(cluster.retrying("POST", f"{path}/stages", body, headers=headers, **options).ok()["stage"])

    stage = begin(schema("n k"))
    for node in cluster.ids:
        assert refusal(cluster.retrying("POST", f"{path}/stages/{stage}/swap", token=token, node=node)) == (
            403,
            "no_right",
        )
    cluster.retrying("DELETE", f"{path}/stages/{stage}").ok()
    stage = begin(token=token)
    cluster.retrying("POST", f"{path}/stages/{stage}/swap", token=token, node=1).ok()
    eventually(lambda: f"audit: POST {path}/stages/{stage}/swap by importer: 200" in cluster.log(1))


def test_an_old_writer_does_not_fill_the_column_that_took_its_name(cluster: Cluster) -> None:
    table = create(cluster, schema("k n total?"))
    rename(cluster, table, "total", "cents").ok()
    for name in "total", "Total":
        assert refusal(alter(cluster, table, name, type="int64")) == (409, "breaks_writer")
    assert refusal(rename(cluster, table, "n", "total")) == (409, "breaks_writer")
    cluster.retrying("POST", f"/v1/tables/{table}/rows", [{"k": 1, "n": 1, "total": 5}]).ok()
    assert ask(cluster, f"select cents from {table}") == [{"cents": 5}]


def test_a_new_schema_gives_no_old_writer_another_column(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema("k n total?"))
    rename(cluster, table, "total", "cents").ok()
    wanted, rows = schema("k n total? cents?"), [{"k": 1, "n": 1, "cents": 7}]
    refused = replace(cluster, table, wanted, rows, tmp_path)
    cluster.retrying("POST", f"/v1/tables/{table}/rows", [{"k": 2, "n": 1, "total": 5}]).ok()
    assert ask(cluster, f"select cents from {table} where k = 2") == [{"cents": 5}]
    assert (refused.returncode, "--reuse-names" in refused.stderr) == (1, True)
    alter(cluster, table, "total", REUSE, type="int64").ok()
    assert replace(cluster, table, wanted, rows, tmp_path).returncode == 0


def test_a_name_is_reused_on_the_operators_word(cluster: Cluster, tmp_path: Path) -> None:
    table = create(cluster, schema("k n total? fee? old?"))
    for old, new in ("total", "cents"), ("cents", "total"), ("total", "cents"):
        rename(cluster, table, old, new).ok()
    drop(cluster, table, "old").ok()
    rename(cluster, table, "fee", "old").ok()  # No column has its values any more.
    (tmp_path / "new.json").write_text(json.dumps(schema("k n cents? old? total?")))
    assert "--reuse-names" in cluster.cli("table", "put", table, tmp_path / "new.json", check=False).stderr
    cluster.cli("table", "put", table, tmp_path / "new.json", "--reuse-names")
    cluster.cli("table", "rename-column", table, "cents", "fee", "--reuse-names")
    cluster.insert(table, [{"k": 1, "n": 1, "total": 5, "fee": 2}])
    assert ask(cluster, f"select fee, old, total from {table}") == [{"fee": 2, "old": None, "total": 5}]

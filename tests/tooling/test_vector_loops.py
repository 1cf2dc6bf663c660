"""A small change of the SDK or the compiler can double the cost of every row, and fail no other test."""

import re
import subprocess
from pathlib import Path

from harness import BUILD, tallyhost

ROWS = {
    "Tally<std::int64_t, Min<>> sum": "out.sum[key].add(amount)",
    "Tally<std::int64_t, Sum<>> sum": "out.sum[key] += amount",
    "Tally<std::string, Sum<>> sum": "out.sum[label] += amount",
}
HEAD = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"t.key", std::int64_t> kKey;
constexpr Column<"t.label", std::string> kLabel;
constexpr Column<"t.amount", std::int64_t> kAmount;
struct Route {
  struct Args { std::int64_t least = 0; TH_FIELDS(least) };
  static Plan handle(const Request&, const Args& args) { return scan(kAmount >= args.least); }
  static Response reduce(const Args&, const auto&) { return json({{"done", true}}); }
};
"""
ROUTE = """
struct Route{0} : Route {{
  struct Partial {{ {1}; TH_FIELDS(sum) }};
  static void row(Row<kKey, kLabel, kAmount> row, Partial& out) {{ auto [key, label, amount] = row; {2}; }}
}};
TH_ROUTE("POST /{0}", Route{0});
"""


def test_a_simple_row_function_takes_several_rows_at_once(tmp_path: Path) -> None:
    folder = tmp_path / "simple"
    folder.mkdir()
    (folder / "simple.cc").write_text(HEAD + "".join(ROUTE.format(at, *row) for at, row in enumerate(ROWS.items())))
    tallyhost("build", folder)
    subprocess.run([BUILD / "bin/tallyhost-compile", folder / "simple.wasm", folder / "simple.so"], check=True)
    code = subprocess.check_output(["objdump", "--disassemble", "--no-show-raw-insn", folder / "simple.so"], text=True)
    loops = re.findall(r"<th_straight_f\d+>:\n(.*?)\n\n", code, re.DOTALL)
    stores_vectors = [re.search(r"vmov\w+\s+%ymm\d+,[^%\n]*\(", loop) is not None for loop in loops]
    assert stores_vectors == [True] * len(ROWS)

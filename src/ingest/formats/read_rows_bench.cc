// Rows a second on one core, from a body to the commands for 1,200 partitions.

#include <benchmark/benchmark.h>

#include "base/check.h"
#include "ingest/formats/schema_json.h"
#include "ingest/formats/timestamps.h"
#include "ingest/write/write.h"

namespace th {
namespace {

struct Layout {
  const char* content_type;
  const char* opening;
  const char* row;
  const char* between;
  const char* closing;
};

constexpr const char* kObject =
    R"({{"txn_id":{},"account_id":{},"ts":"{}","merchant_id":{},"amount":{}.{:02},"kind":"purchase","country":"US","risk_score":42}})";
constexpr Layout kCsv{"text/csv", "txn_id,account_id,ts,merchant_id,amount,kind,country,risk_score\n",
                      "{},{},{},{},{}.{:02},purchase,US,42", "\n", ""};
constexpr Layout kSpreadsheet{"text/csv",
                              "Export\r\nTxn ID;Account ID;TS;Merchant ID;Amount;Kind;Country;Risk Score\r\n",
                              R"("{}";"{}";"{}";"{}";"{},{:02}";"purchase";"US";"42")", "\r\n", ""};
constexpr Layout kNdjson{"application/x-ndjson", "", kObject, "\n", ""};
constexpr Layout kArray{"application/json", "[", kObject, ",", "]"};

void split(benchmark::State& state, const Layout& layout) {
  const TableInfo table{TableId(1), 1,
                        parse_schema(R"json({"columns": [{"name": "txn_id", "type": "int64"},
    {"name": "account_id", "type": "int64"}, {"name": "ts", "type": "timestamp"}, {"name": "merchant_id", "type": "int64"},
    {"name": "amount", "type": "decimal(12,2)"}, {"name": "kind", "type": "string"}, {"name": "country", "type": "string"},
    {"name": "risk_score", "type": "int32"}], "partition_by": "account_id", "primary_key": ["account_id", "txn_id"]})json")
                            .value()};
  Bytes body = layout.opening;
  for (std::int64_t row = 0; row < state.range(0); ++row) {
    body += row == 0 ? "" : layout.between;
    body += fmt::format(fmt::runtime(layout.row), 10'000'000 + row, row * 7919 % 1'000'000,
                        format_timestamp(1'770'000'000'000'000 + row * 1'234'567), row % 50'000, row % 900, row % 100);
  }
  Write write = Write::open({.content_type = layout.content_type, .body = body + layout.closing}, {}).value();
  for ([[maybe_unused]] const auto repeat : state) TH_CHECK(write.split(table, 1200).has_value());
  state.SetItemsProcessed(state.iterations() * state.range(0));
  state.SetBytesProcessed(state.iterations() * std::ssize(body));
}

BENCHMARK_CAPTURE(split, csv, kCsv)->Arg(1)->Arg(100)->Arg(100'000);
BENCHMARK_CAPTURE(split, spreadsheet, kSpreadsheet)->Arg(1)->Arg(100)->Arg(100'000);
BENCHMARK_CAPTURE(split, ndjson, kNdjson)->Arg(1)->Arg(100)->Arg(100'000);
BENCHMARK_CAPTURE(split, array, kArray)->Arg(1)->Arg(100)->Arg(100'000);

}  // namespace
}  // namespace th

BENCHMARK_MAIN();

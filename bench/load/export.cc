#include <fmt/format.h>

#include "commands.h"

namespace tallybench {
namespace {

constexpr int64_t kBatchRows = 1 << 20;
constexpr int64_t kCallEveryUs = 500;  // Traffic that changes with time is drawn as at 2,000 calls a second.

// Writes a one-dimensional array in version 1.0 of NumPy's format.
template <typename Value>
void write_column(const std::filesystem::path& path, int64_t rows, const Value& value_of) {
  using Type = decltype(value_of(0));
  constexpr size_t kHeaderBytes = 118;  // the data then starts at byte 128
  const std::string header =
      fmt::format("{{'descr': '<i{}', 'fortran_order': False, 'shape': ({},)}}", sizeof(Type), rows);
  std::ofstream file(path, std::ios::binary);
  file << "\x93NUMPY\x01" << '\0' << char{kHeaderBytes} << '\0' << fmt::format("{:<{}}\n", header, kHeaderBytes - 1);
  std::vector<Type> batch;
  for (int64_t first = 0; first < rows; first += kBatchRows) {
    batch.resize(std::min(kBatchRows, rows - first));
    for (int64_t number = first; Type & value : batch) value = value_of(number++);
    // NOLINTNEXTLINE(*-reinterpret-cast)
    file.write(reinterpret_cast<const char*>(batch.data()), std::ssize(batch) * std::streamsize{sizeof(Type)});
  }
  if (!file.flush()) throw std::runtime_error("cannot write " + path.string());
}

void write_columns(const Ledger& ledger, int64_t rows, const std::filesystem::path& folder, size_t threads) {
  std::vector<std::function<void()>> jobs;
  const auto column = [&](const std::string& name, auto value_of) {
    jobs.emplace_back([=] { write_column(folder / (name + ".npy"), rows, value_of); });
  };
  column("txn_id", [&](int64_t n) { return ledger.txn_id(n); });
  column("account_id", [&](int64_t n) { return ledger.account_id(ledger.account_of(n)); });
  column("ts", [&](int64_t n) { return ledger.row(n).ts; });
  column("merchant_id", [&](int64_t n) { return int64_t{ledger.row(n).merchant_id}; });
  column("amount", [&](int64_t n) { return int64_t{ledger.row(n).amount}; });
  column("kind", [&](int64_t n) { return static_cast<int8_t>(ledger.row(n).kind); });
  column("country", [&](int64_t n) { return static_cast<int8_t>(ledger.row(n).country); });
  column("risk_score", [&](int64_t n) { return int32_t{ledger.row(n).risk_score}; });
  parallel_for(jobs.size(), threads, [&](size_t i) { jobs[i](); });
}

Json describe(const Call& call) {
  Json out = {{"type", std::string(1, call.type)},
              {"route", call.route_name()},
              {"from_us", call.from_us},
              {"to_us", call.to_us}};
  if (call.k != kTopK) out["k"] = call.k;
  if (call.ranking != Ranking::kHighestSum) out["ranking"] = call.ranking == Ranking::kLowestSum ? "lowest" : "count";
  if (call.listed) out["list"] = call.list;
  if (call.merchant_id != 0) out["merchant"] = call.merchant_id;
  if (call.filter.min_amount) out["min_amount"] = *call.filter.min_amount;
  if (call.filter.min_risk) out["min_risk"] = *call.filter.min_risk;
  if (call.filter.country) out["country"] = *call.filter.country;
  return out;
}

Json sample_calls(const Ledger& ledger, const RunOptions& options, int64_t rows, size_t calls, size_t answers) {
  int64_t wall_us = options.traffic.started_unix_us;
  const Traffic traffic(ledger, options.traffic, [&] { return wall_us; });
  Random random(options.traffic.seed, 1);
  Json out = {{"lists", Json::array()}, {"calls", Json::array()}};
  std::vector<Question> questions;
  for (size_t i = 0; i < calls; ++i, wall_us += kCallEveryUs) {
    const Call call = traffic.draw(random, options.types, traffic.ledger().clock(rows));
    out["calls"].push_back(describe(call));
    if (i < answers) questions.push_back({call, rows, rows});
  }
  out["answers"] = Oracle(traffic, options.check.threads).answers(questions);
  if (!options.types.contains('A') && !options.types.contains('E')) return out;
  for (const std::vector<uint32_t>& list : traffic.lists()) {
    Json& ids = out["lists"].emplace_back(Json::array());
    for (const uint32_t account : list) ids.push_back(traffic.ledger().account_id(account));
  }
  return out;
}

}  // namespace

Json export_ledger(const State& state, const RunOptions& options, const std::filesystem::path& folder, size_t calls,
                   size_t answers) {
  std::filesystem::create_directories(folder);
  const Ledger ledger(state.ledger);
  write_columns(ledger, state.rows, folder, options.check.threads);
  const std::vector<std::string> recent = {"mix", "A", "B", "C", "D", "V", "whales", "mix-whales"};
  const std::vector<std::string> history = {"mix", "E", "F", "G", "H", "I"};
  for (const std::string& name : options.is_history() ? history : recent) {
    RunOptions run = options;
    run.traffic.whales = name.ends_with("whales");
    run.types = run.traffic.whales ? "A" : name;
    if (name.starts_with("mix")) run.types = options.types;
    write_json(folder / (name + ".json"),
               sample_calls(ledger, run, state.rows, calls, name == "V" ? (answers + 9) / 10 : answers));
  }
  Json about = {{"ledger", state.ledger}, {"rows", state.rows}, {"seed", options.traffic.seed}, {"kinds", kKinds}};
  for (uint32_t country = 0; country < kCountries; ++country) about["countries"].push_back(country_name(country));
  write_json(folder / "ledger.json", about);
  fmt::print("exported {} rows to {}\n", state.rows, folder.string());
  return about;
}

}  // namespace tallybench

// What the risk service costs on one core, through the real sandbox: the function, adding up, merge and disclosure.
// The time to copy chunks into the guest, which stands in for the scan, is measured apart and taken off.
//
//   risk_bench [COMPILED_SERVICE [ROUTE]]

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <sstream>

#include "partial/test_tallies.h"
#include "shard/run/stage_run.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

using testing::Zipf;
const Allowance kAllowance{Limits{}.default_budget, 10s};

struct Chunk {
  Bytes bytes;
  std::uint32_t rows = 0;
};
using Partitions = std::vector<std::vector<Chunk>>;

template <class T>
std::uint32_t append_array(Bytes& chunk, const std::vector<T>& values) {
  chunk.resize((chunk.size() + abi::kChunkAlignment - 1) / abi::kChunkAlignment * abi::kChunkAlignment);
  const auto offset = static_cast<std::uint32_t>(chunk.size());
  chunk.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T));
  return offset;
}

class Generator {
 public:
  explicit Generator(bool sparse_ids) : sparse_ids_(sparse_ids) {}

  Partitions partitions(const abi::Input& input, std::uint32_t count, std::uint32_t rows_each) {
    Partitions all(count);
    for (std::vector<Chunk>& chunks : all) {
      salt_ = random_();
      for (std::uint32_t left = rows_each; left > 0; left -= chunks.back().rows) {
        chunks.push_back(chunk(input, std::min(left, abi::kChunkRows)));
      }
    }
    return all;
  }

 private:
  Chunk chunk(const abi::Input& input, std::uint32_t rows) {
    std::vector<abi::ChunkColumn> layout;
    Bytes bytes(input.columns.size() * sizeof(abi::ChunkColumn), '\0');
    for (const abi::ColumnUse& column : input.columns) {
      std::vector<std::int64_t> values(rows);
      std::ranges::generate(values, [&] { return draw(column.name); });
      layout.push_back(column.name == "kind" ? kinds(bytes, values) : numbers(bytes, values));
    }
    std::memcpy(bytes.data(), layout.data(), layout.size() * sizeof(abi::ChunkColumn));
    return {bytes, rows};
  }

  static abi::ChunkColumn numbers(Bytes& bytes, const std::vector<std::int64_t>& values) {
    const auto [lowest, highest] = std::ranges::minmax(values);
    return {append_array(bytes, values), 0, 0, append_array(bytes, std::vector{lowest, highest})};
  }

  static abi::ChunkColumn kinds(Bytes& bytes, const std::vector<std::int64_t>& codes) {
    const std::uint32_t values = append_array(bytes, std::vector<std::uint16_t>(codes.begin(), codes.end()));
    std::vector bounds{static_cast<std::uint32_t>(bytes.size())};
    for (const char* kind : {"purchase", "refund", "transfer", "withdrawal", "chargeback"}) {
      bounds.push_back(static_cast<std::uint32_t>(bytes.append(kind).size()));
    }
    return {values, 0, 5, append_array(bytes, bounds)};
  }

  std::int64_t draw(std::string_view column) {
    if (column == "kind") return kind_(random_);
    if (column == "amount") return testing::random_amount(random_, 0.08);
    if (column == "account_id") return scramble(salt_ + static_cast<std::uint64_t>(account_(random_)));
    const std::int64_t merchant = merchant_(random_) * 7919 % 200'000;
    return sparse_ids_ ? scramble(static_cast<std::uint64_t>(merchant)) : merchant;
  }

  static std::int64_t scramble(std::uint64_t id) {
    id *= 0xbf58476d1ce4e5b9;
    return static_cast<std::int64_t>((id ^ (id >> 31)) * 0x94d049bb133111eb >> 1);
  }

  std::mt19937_64 random_{1};
  Zipf kind_{5, 1.7};
  Zipf merchant_{200'000, 1};
  Zipf account_{8333, 0.7};
  bool sparse_ids_;
  std::uint64_t salt_ = 0;
};

class Replay final : public RowSource {
 public:
  explicit Replay(std::span<const std::vector<Chunk>> partitions) : partitions_(partitions) {}

  Result<bool> next_partition() override {
    if (partitions_.empty()) return false;
    chunks_ = partitions_.front();
    partitions_ = partitions_.subspan(1);
    return true;
  }
  Result<std::uint32_t> next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) override {
    if (chunks_.empty()) return 0;
    const Chunk& chunk = chunks_.front();
    chunks_ = chunks_.subspan(1);
    std::memcpy(buffer.data(), chunk.bytes.data(), chunk.bytes.size());
    return chunk.rows;
  }

 private:
  std::span<const std::vector<Chunk>> partitions_;
  std::span<const Chunk> chunks_;
};

// The lowest decile of the times of `body`, which is given the number of the run. Other load only adds time.
template <class Body>
double typical_us(Body body) {
  std::vector<double> times(201);
  for (std::size_t run = 0; run < times.size(); ++run) {
    const auto start = std::chrono::steady_clock::now();
    body(run);
    times[run] = std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count();
  }
  std::ranges::sort(times);
  return times[times.size() / 10];
}

abi::Plan plan_for(const Program& program, const std::string& path, const std::string& more_fields = "") {
  const auto& routes = program.manifest().routes;
  const auto route = static_cast<std::uint32_t>(std::ranges::find(routes, path, &abi::Route::path) - routes.begin());
  const Bytes body = R"({"from": "2026-01-01T00:00:00Z", "to": "2026-01-02T00:00:00Z")" + more_fields + "}";
  return std::get<abi::Plan>(program.handle(route, {"POST", path, "", body}, kAllowance).value());
}

void report(const Program& program, const std::string& path, std::uint32_t partitions, std::uint32_t rows_each,
            std::uint32_t instances = 1, bool sparse_ids = false) {
  const abi::Plan plan = plan_for(program, path);
  const Job job{.stage = plan.stage, .args = plan.args, .ranks = plan.ranks};
  // Several sets of rows in turn, or the branch predictor would learn a small one by heart.
  constexpr std::size_t kSets = 8;
  const Partitions all =
      Generator(sparse_ids).partitions(program.manifest().stages[plan.stage].inputs[0], kSets * partitions, rows_each);
  const auto share = [&](std::size_t run, std::size_t instance) {
    return Replay(
        std::span(all).subspan(run % kSets * partitions + instance * (partitions / instances), partitions / instances));
  };
  std::vector<std::byte> buffer(abi::chunk_buffer_bytes(2));
  const double copy_us = typical_us([&](std::size_t run) {
    for (std::size_t instance = 0; instance < instances; ++instance) {
      for (Replay rows = share(run, instance); rows.next_partition().value();) {
        while (rows.next_chunk(0, buffer).value() != 0) {
        }
      }
    }
  });
  std::vector<Bytes> outputs(instances);
  const double guest_us = typical_us([&](std::size_t run) {
    for (std::size_t instance = 0; instance < instances; ++instance) {
      Replay rows = share(run, instance);
      outputs[instance] = run_stage(program, job, rows, kAllowance).value();
    }
  });
  Disclosure told;
  const double host_us = typical_us([&](std::size_t /*run*/) {
    Partial partial;
    for (const Bytes& output : outputs) partial.add(output, kAllowance.budget).value();
    told = std::move(partial).disclose(1200 / partitions, kAllowance.budget).value();
  });
  const abi::Reduction merged{plan.state, settle({&told, 1}, kAllowance.budget).value().partial};
  const double reduce_us =
      typical_us([&](std::size_t /*run*/) { program.reduce(plan.stage, merged, kAllowance).value(); });
  fmt::print("| {} | {} x {} | {} | {:.1f} | {:.1f} | {:.2f} | {} | {:.1f} |\n",
             path + (sparse_ids ? ", sparse ids" : ""), partitions, rows_each, instances, guest_us - copy_us, host_us,
             (guest_us - copy_us + host_us) * 1000 / partitions / rows_each, told.reply.size(), reduce_us);
}

void report_handler(const Program& program, std::size_t accounts) {
  std::mt19937_64 random(accounts);
  std::string list;
  for (std::size_t i = 0; i < accounts; ++i) list += fmt::format("{}{}", i == 0 ? "" : ",", random() >> 1);
  const std::string field = R"(, "accounts": [)" + list + "]";
  fmt::print("handler with {} accounts: {:.1f} us\n", accounts,
             typical_us([&](std::size_t /*run*/) { plan_for(program, "/summary", field); }));
}

}  // namespace
}  // namespace th

int main(int count, char** arguments) {
  std::ostringstream native;
  native << std::ifstream(count > 1 ? arguments[1] : TH_RISK_NATIVE).rdbuf();
  const auto program = th::Program::load(native.str()).value();
  fmt::print(
      "| Route | Partitions x rows | Instances | Function and adding us | Merge us | ns a row | Reply bytes | Reducer "
      "us |\n"
      "|---|---|---|---|---|---|---|---|\n");
  for (const std::string path : {"/summary", "/top-accounts", "/top-merchants"}) {
    if (count > 2 && path != arguments[2]) continue;
    th::report(*program, path, 25, 500);
    th::report(*program, path, 100, 2500);
    th::report(*program, path, 100, 2500, 4);
    th::report(*program, path, 100, 2500, 100);
    if (path == "/top-merchants") th::report(*program, path, 100, 2500, 1, true);
    th::report(*program, path, 4, 2500);
    th::report(*program, path, 1, 50);
  }
  th::report_handler(*program, 0);
  th::report_handler(*program, 1000);
}

#pragma once

#include "query/round.h"
#include "shard/run/adder.h"

namespace th::query {

// A table `t` with a column of each type, a to g, in which only `a` is never null.
inline Catalog test_catalog(Level level = this_release().newest) {
  Catalog catalog;
  catalog.level = level;
  Schema& schema = catalog.tables["t"].schema;
  schema = {.partition_by = ColumnId(1), .order_by = ColumnId(5), .primary_key = {ColumnId(1)}};
  using enum ColumnType;
  for (char name = 'a'; const ColumnType type : {int64, string, float64, boolean, timestamp, decimal, int32}) {
    schema.columns.push_back({ColumnId(schema.columns.size() + 1),
                              {name},
                              type,
                              18,
                              static_cast<std::uint8_t>(type == decimal ? 2 : 0),
                              name != 'a'});
    ++name;
  }
  return catalog;
}

inline constexpr Allowance kTestAllowance{{1'000'000, 10'000, 256_MiB, 1'000'000, 64_MiB, 16_MiB}, 1h};

inline Result<Step> start_sql(const std::string& sql, Level level = this_release().newest,
                              std::optional<Session> session = {}) {
  return Round::start({.sql = sql, .readable = spell_readable({.admin = true}), .session = std::move(session)},
                      std::make_shared<const Catalog>(test_catalog(level)), kTestAllowance);
}

// One partition whose chunks each have the same five rows, with values at the ends of their types.
class TestRows final : public ColumnSource {
 public:
  TestRows(const abi::Stage& stage, std::uint64_t chunks) : inputs_(stage.inputs), chunks_(inputs_.size(), chunks) {}

  Result<bool> next_partition() override { return !std::exchange(is_open_, true); }

  Result<std::uint32_t> next_columns(std::uint32_t input, std::span<CellColumn> columns) override {
    static constexpr std::array<std::int64_t, kRows> kWide{0, -1, 250, INT64_MAX, INT64_MIN};
    static constexpr std::array<std::int32_t, kRows> kNarrow{0, -1, 7, INT32_MAX, INT32_MIN};
    static constexpr std::array<double, kRows> kReals{0, -0.0, 0.1, 1.7e308, -5e-324};
    static constexpr std::array<std::uint8_t, kRows> kFirstIsSet{1};
    static constexpr std::array<std::uint8_t, kRows> kFlags{0, 1, 0, 1, 1};
    static constexpr std::array<std::uint16_t, kRows> kCodes{0, 0, 1, 2, 1};
    static constexpr std::array<std::uint32_t, 4> kBounds{0, 0, 2, 5};
    for (std::size_t at = 0; const abi::ColumnUse& column : inputs_[input].columns) {
      CellColumn& cells = columns[at++] = {kWide.data(), column.nullable ? kFirstIsSet.data() : nullptr};
      if (column.type == ColumnType::int32) cells.values = kNarrow.data();
      if (column.type == ColumnType::float64) cells.values = kReals.data();
      if (column.type == ColumnType::boolean) cells.values = kFlags.data();
      if (column.type == ColumnType::string) cells = {kCodes.data(), cells.nulls, 3, kBounds.data(), "ab\xc3\xa9z"};
    }
    return chunks_[input]-- > 0 ? kRows : 0;
  }

 private:
  static constexpr std::uint32_t kRows = 5;

  const std::span<const abi::Input> inputs_;
  std::vector<std::uint64_t> chunks_;
  bool is_open_ = false;
};

// Without the filters that a scan would apply. Each stage is shown to `see`.
inline Result<Answer> answer(Step step, std::uint64_t chunks = 2, const Allowance& allowance = kTestAllowance,
                             void (*see)(const Round&) = nullptr) {
  while (const auto* const waiting = std::get_if<std::shared_ptr<const Round>>(&step)) {
    const std::shared_ptr<const Round> round = *waiting;
    if (see != nullptr) see(*round);
    const abi::Stage& stage = round->program()->manifest().stages[0];
    TestRows rows(stage, chunks);
    Adder adder(stage, round->plan().ranks, allowance.budget);
    const Result<> ran = round->program()->run_shaped(0, round->plan().args, rows, adder, allowance);
    if (!ran && !round->has_other_plan(ran.error())) return std::unexpected(ran.error());
    step = TH_TRY(ran ? round->resume(adder.finish(), allowance) : round->take_other_plan(ran.error(), allowance));
  }
  return std::get<Answer>(std::move(step));
}

}  // namespace th::query

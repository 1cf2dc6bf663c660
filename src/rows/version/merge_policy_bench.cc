// What compaction leaves a reader, after loads and under streams of several kinds: how many blocks the end of a window
// cuts, and how often a row was rewritten for that. Blocks are a sixteenth of their usual size.

#include <cmath>
#include <numeric>

#include "base/check.h"
#include "base/limits.h"
#include "fake/world.h"
#include "rows/block/block_cache.h"
#include "rows/table/table.h"
#include "rows/version/merge_policy.h"

namespace th::rows {
namespace {

constexpr std::int64_t kBlockRows = 8192;
constexpr std::int64_t kLoadedRows = 200 * kBlockRows;

class Trial {
 public:
  Trial() { world_.limits().memory_table_rows = kBlockRows / 64; }

  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(world_.random().below(bound)); }
  bool chance(double share) { return world_.random().chance(share); }

  void load(absl::FunctionRef<std::int64_t(std::int64_t)> time_of) {
    for (std::int64_t row = 0; row < kLoadedRows; ++row) {
      add(time_of(row));
      if (row % (kBlockRows / 64) == 0) compact(Effort::thrifty);
    }
    compact(Effort::tidy);
    look();
  }

  // As the benchmark's: 2% of the rows are late by up to a block, and 5% replace one of a log-uniform age.
  void stream() {
    depths_ = {};
    looks_ = 0;
    for (std::int64_t now = kLoadedRows; now < 2 * kLoadedRows; ++now) {
      add(now - (chance(0.02) ? below(kBlockRows / 2) : 0));
      if (chance(0.05))
        replace(now - std::llround(8 * std::pow(kLoadedRows / 8, static_cast<double>(below(1000)) / 1000)));
      if (now % (kBlockRows / 256) == 0) compact(Effort::tidy);
      if (now % (4 * kBlockRows) == 0) compact(Effort::purge);
      if (now % 5000 == 0) look();
    }
  }

  void report(std::string_view name) const {
    fmt::print("{:34} {:5.2f} full and {:4.2f} other blocks over a time, {:4} in all, {:5.1f} rewrites a row\n", name,
               depths_[0] / looks_, depths_[1] / looks_, layout().segments.size(),
               static_cast<double>(rewritten_rows_) / static_cast<double>(next_key_));
  }

 private:
  const Layout& layout() const { return *table_.version().layout; }
  void add(std::int64_t time) { table_.add_new(std::array<Value, 2>{next_key_++, time}); }

  // Any row of the narrowest block that has the time stands for the old one.
  void replace(std::int64_t time) {
    const auto& segments = layout().segments;
    const auto holder = std::ranges::min_element(segments, {}, [time](const Segment& segment) {
      return segment.order.contains(time) ? segment.order.spread() : UINT64_MAX;
    });
    const auto row = static_cast<std::uint32_t>(below(holder->rows));
    if (!is_dead(holder->dead, row)) table_.kill({{static_cast<std::uint32_t>(holder - segments.begin()), row}});
    add(time);
  }

  void compact(Effort effort) {
    if (effort != Effort::thrifty) table_.seal();
    while (const auto plan = choose_merge(layout(), effort, kBlockRows)) {
      const Merge merge = merge_segments(*plan, home_).value();
      TH_CHECK(table_.install(merge));
      if (effort != Effort::purge || merge.sources.size() > 1) rewritten_rows_ += merge.origins.size();
    }
  }

  void look() {
    ++looks_;
    for (const Segment& segment : layout().segments) {
      depths_[is_full(segment, kBlockRows) ? 0 : 1] +=
          static_cast<double>(segment.order.spread()) / static_cast<double>(layout().orders.spread());
    }
  }

  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  std::shared_ptr<const BlockHome> home_ =
      std::make_shared<BlockHome>(env_, "t", std::make_shared<BlockCache>(64_MiB, env_.metrics));
  Table table_{home_, Shapes().get(TableId(1), {.columns = {{ColumnId(1), "key"}, {ColumnId(2), "time"}},
                                                .partition_by = ColumnId(1),
                                                .order_by = ColumnId(2),
                                                .primary_key = {ColumnId(1)}})};
  std::int64_t next_key_ = 0;
  std::uint64_t rewritten_rows_ = 0;
  std::array<double, 2> depths_{};  // Summed over the looks.
  int looks_ = 0;
};

void run(std::string_view name, absl::FunctionRef<std::int64_t(Trial&, std::int64_t)> time_of, bool streams = false) {
  Trial trial;
  trial.load([&](std::int64_t row) { return time_of(trial, row); });
  if (streams) trial.stream();
  trial.report(name);
}

}  // namespace
}  // namespace th::rows

int main() {  // NOLINT(bugprone-exception-escape)
  using namespace th::rows;
  const auto late_by = [](std::int64_t rows) {
    return [rows](Trial& trial, std::int64_t row) { return row - (trial.chance(0.02) ? trial.below(rows) : 0); };
  };
  const auto side_by_side = [](std::int64_t files) {
    return [files](Trial&, std::int64_t row) { return row / files + row % files * (kLoadedRows / files); };
  };
  run("in order", late_by(kBlockRows / 32));
  run("in order, a busy partition", late_by(kBlockRows / 3));
  run("pieces that overtake each other", [](Trial&, std::int64_t row) {
    constexpr std::int64_t kPieceRows = kBlockRows / 5;
    return (row / kPieceRows ^ (mix_key(0, row / kPieceRows / 8) & 7)) * kPieceRows + row % kPieceRows;
  });
  run("two files side by side", side_by_side(2));
  run("twelve files side by side", side_by_side(12));
  run("three sources one after another", [](Trial&, std::int64_t row) { return row % (kLoadedRows / 3) * 3; });
  run("in any order", [](Trial& trial, std::int64_t) { return trial.below(kLoadedRows); });
  run("in order, and then a stream", late_by(kBlockRows / 32), true);
}

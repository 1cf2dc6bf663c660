#include "shard/sums/large_maker.h"

#include "base/check.h"
#include "rows/scan/table_scan.h"
#include "shard/sums/large_sums.h"

namespace th::sums {
namespace {

// The records take a byte for each row that passes the filter, and one for so many rows of any kind.
constexpr std::uint64_t kRowsForAByte = 8;
// With more than this for the legend and one record, the rows are read as quickly.
constexpr std::uint64_t kMostBytesForARow = 4;

// Feeds one block after another, each as a partition, and keeps a prefix after each step of them.
class LargePass final : public RowSource, public EmitSink {
 public:
  LargePass(const Recipe& recipe, std::span<const rows::Segment> blocks, rows::TableScan& scan)
      : sums_(recipe.stage(), recipe.job().budget), blocks_(blocks), scan_(scan) {
    for (const rows::Segment& block : blocks) all_rows_ += block.rows;
  }

  Result<bool> next_partition() override {
    if (next_ > 0) TH_TRY(end_block());
    if (next_ == blocks_.size()) return false;
    TH_TRY(scan_.open(blocks_[next_], {0, blocks_[next_].rows}));
    fed_rows_ += blocks_[next_++].rows;
    return true;
  }

  Result<std::uint32_t> next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) override {
    const std::uint32_t rows = TH_TRY(scan_.next(buffer, [](std::uint32_t /*rows*/) { return false; }));
    matched_rows_ += rows;
    return rows;
  }

  Result<> add(const Emitted& emitted) override { return sums_.add(emitted, 1); }
  bool takes_pairs() const override { return true; }

  std::uint8_t finish(std::uint64_t seed, SeriesWriter& writer) const {
    const std::vector<Bytes> pieces = sums_.write(prefixes_);
    writer.add_large(seed, pieces[0], std::span(pieces).subspan(1), prefix_rows_);
    return shift_;
  }

 private:
  // The number of keys shows only on the way, so the steps double whenever the records outgrow them.
  Result<> end_block() {
    if (sums_.legend_bytes() + sums_.record_bytes() > kMostBytesForARow * all_rows_)
      return fail(Code::budget, "keys", "the tallies are too large for stored sums");
    const std::uint64_t bytes_of_a_block = (matched_rows_ + fed_rows_ / kRowsForAByte) / next_;
    while (bytes_of_a_block << shift_ < sums_.record_bytes() && 1U << shift_ < blocks_.size()) {
      ++shift_;
      for (std::size_t at = 0; at < prefixes_.size() / 2; ++at) {
        prefixes_[at] = std::move(prefixes_[2 * at + 1]);
        prefix_rows_[at] = prefix_rows_[2 * at + 1];
      }
      prefixes_.resize(prefixes_.size() / 2);
      prefix_rows_.resize(prefixes_.size());
    }
    if (next_ % (1U << shift_) != 0 && next_ != blocks_.size()) return {};
    prefixes_.push_back(TH_TRY(sums_.prefix()));
    prefix_rows_.push_back(static_cast<std::int64_t>(matched_rows_));
    return {};
  }

  LargeSums sums_;
  const std::span<const rows::Segment> blocks_;
  rows::TableScan& scan_;
  std::uint64_t all_rows_ = 0;
  std::size_t next_ = 0;
  std::uint64_t fed_rows_ = 0;
  std::uint64_t matched_rows_ = 0;
  std::uint8_t shift_ = 0;
  std::vector<LargeSums::Prefix> prefixes_;
  std::vector<std::int64_t> prefix_rows_;
};

}  // namespace

Result<std::uint8_t> make_large(const Limits& limits, std::span<const rows::Segment> blocks,
                                const std::shared_ptr<const rows::Shape>& shape, const Recipe& recipe,
                                std::uint64_t seed, SeriesWriter& writer) {
  TH_PROBE("sums.large_made");
  const Job& job = recipe.job();
  const std::unique_ptr<rows::TableScan> scan = TH_TRY(rows::TableScan::bind(job.inputs[0], shape, 0));
  scan->set_caching(rows::Caching::off);
  scan->lend_texts();
  LargePass pass(recipe, blocks, *scan);
  Allowance allowance{.budget = job.budget, .time_left = limits.longest_deadline, .logs = false};
  allowance.budget.rows = UINT32_MAX;
  TH_TRY(recipe.family->program->run_shaped(job.stage, job.args, static_cast<RowSource&>(pass), pass, allowance));
  return pass.finish(seed, writer);
}

}  // namespace th::sums

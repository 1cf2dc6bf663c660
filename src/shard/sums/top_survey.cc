#include "shard/sums/top_survey.h"

#include "base/ensure.h"
#include "base/limits.h"
#include "rows/scan/table_scan.h"
#include "shard/run/adder.h"
#include "shard/run/stage_run.h"
#include "shard/sums/menu.h"
#include "shard/sums/top_cells.h"

namespace th::sums {
namespace {

// A run of a sixteenth of a block is worth its reads from a cold disk.
constexpr std::uint32_t kRunsOfABlock = 16;
// A larger sample, as for a rare filter, has longer runs. Each run costs several reads.
constexpr std::uint64_t kMostRuns = 48;
constexpr std::uint64_t kMostRowsOfAPartition = 1 << 24;
constexpr Duration kPatience = 30s;

bool can_watch(const abi::TallyLayout& layout, abi::Rank rank) {
  const auto is_dense_sum = [](abi::ColumnHeader column) { return column == abi::ColumnHeader(); };
  return layout.ranking != abi::Ranking::none && !layout.scalar && rank.keep <= kLongestTop &&
         !layout.columns.empty() && std::ranges::all_of(layout.columns, is_dense_sum);
}

// Feeds the runs of one partition after another, and weighs what the function makes of them.
class Sampler final : public RowSource, public EmitSink {
 public:
  Sampler(const TakeSurvey& request, const abi::Stage& stage) : request_(request) {
    std::uint32_t measure = 0;
    for (std::uint32_t tally = 0; tally < stage.tallies.size(); ++tally) {
      const abi::TallyLayout& layout = stage.tallies[tally];
      const auto measures = static_cast<std::uint32_t>(layout.columns.size());
      if (can_watch(layout, rank_at(request.job.ranks, tally))) {
        survey_.tops.push_back({{tally, measure, measures, layout.ranking == abi::Ranking::local}, layout.key_kind});
        sums_.emplace_back(layout.key_kind);
        codes_.emplace_back();
      }
      measure += measures;
    }
  }

  // `phase` is from 0 to 1, and differs between partitions so that their runs are of different times.
  void choose_runs(const rows::Layout& layout, std::uint64_t run_rows, double phase) {
    std::uint64_t total = 0;
    for (const rows::Segment& segment : layout.segments) total += segment.rows;
    const auto row_at = [total](double part) { return static_cast<std::uint64_t>(part * static_cast<double>(total)); };
    const std::uint64_t begin = row_at(request_.period.begin);
    const std::uint64_t rows = row_at(request_.period.end) - begin;
    if (rows == 0 || sums_.empty()) return;
    const std::uint64_t wanted = std::min(rows, request_.rows);
    const std::uint64_t runs = wanted == rows ? 1 : (wanted + run_rows - 1) / run_rows;
    const std::uint64_t length = wanted / runs;
    const std::uint64_t stride = rows / runs;
    const auto skipped = static_cast<std::uint64_t>(phase * static_cast<double>(stride - length));
    const double weight = static_cast<double>(rows) / static_cast<double>(runs * length);
    ++survey_.partitions;
    survey_.read_rows += runs * length;
    survey_.is_complete &= wanted == rows;

    auto segment = layout.segments.begin();
    std::uint64_t base = 0;  // Of that segment.
    for (std::uint64_t run = 0; run < runs; ++run) {
      std::uint64_t next = begin + run * stride + skipped;
      for (const std::uint64_t end = next + length; next < end;) {
        while (next >= base + segment->rows) base += (segment++)->rows;
        const auto first = static_cast<std::uint32_t>(next - base);
        next = std::min(end, base + segment->rows);
        runs_.push_back({&layout, &*segment, {first, static_cast<std::uint32_t>(next - base)}, weight});
      }
    }
  }

  Result<bool> next_partition() override {
    if (next_run_ == runs_.size()) return false;
    const Run& run = runs_[next_run_++];
    if (!scan_ || &scan_->shape() != run.layout->shape.get()) {
      scan_ = TH_TRY(rows::TableScan::bind(request_.job.inputs[0], run.layout->shape, 0));
      scan_->set_caching(rows::Caching::off);
      scan_->lend_texts();
    }
    weight_ = run.weight;
    TH_TRY(scan_->open(*run.segment, run.rows));
    return true;
  }

  Result<std::uint32_t> next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) override {
    const std::uint32_t rows = TH_TRY(scan_->next(buffer, [](std::uint32_t /*rows*/) { return false; }));
    survey_.matched_rows += rows;
    return rows;
  }

  Result<> add(const Emitted& emitted) override {
    std::array<std::uint32_t, Emitted::kMostRows> numbers;
    for (std::size_t top = 0; top < sums_.size(); ++top) {
      const TopLayout::Listed& listed = survey_.tops[top].listed;
      KeySet& keys = sums_[top].keys();
      const std::span<const std::int64_t> entries = emitted.keys[listed.tally];
      const auto numbered = std::span(numbers).first(entries.size());
      const auto number_texts = [&](const CodedTexts& texts) {
        codes_[top][texts.is_of_lexicon ? 1 : 0].number(texts, keys, numbered);
      };
      keys.kind() == abi::KeyKind::bytes ? as_coded_texts(entries, emitted.texts, number_texts)
                                         : keys.insert(entries, numbered);
      const EmittedValues& scores = emitted.measures[listed.first_measure];
      for (std::size_t at = 0; at < scores.values.size(); ++at)
        sums_[top].add(numbers[scores.entries[at]], weight_ * static_cast<double>(scores.values[at]));
      const Footprint held{0, keys.size() * sizeof(KeySample::Weight) + keys.key_bytes()};
      TH_TRY(lease_.grow_to(2 * held.bytes));
      if (held.bytes > request_.job.budget.memory_bytes)
        return fail(Code::budget, "memory", "a sample of the function's keys needs too much memory");
    }
    return {};
  }

  Survey finish() && {
    for (std::size_t top = 0; top < sums_.size(); ++top)
      survey_.tops[top].sample = sums_[top].heaviest(request_.most_keys);
    return std::move(survey_);
  }

 private:
  struct Run {
    const rows::Layout* layout;
    const rows::Segment* segment;
    rows::Run rows;
    double weight;  // How many rows each stands for.
  };

  const TakeSurvey& request_;
  Survey survey_;
  std::vector<SampleSum> sums_;                    // By top.
  std::vector<std::array<CodeNumbers, 2>> codes_;  // Likewise. Those of a lexicon outlast a block.
  std::vector<Run> runs_;
  std::size_t next_run_ = 0;
  double weight_ = 0;
  std::unique_ptr<rows::TableScan> scan_;
  MemoryAccount::Lease lease_;
};

}  // namespace

Result<Survey> take_survey(const TakeSurvey& request, const Program& program,
                           std::span<const std::shared_ptr<const PartitionVersion>> versions, const Limits& limits) {
  const auto [begin, end] = request.period;
  TH_ENSURE(can_reuse(program, request.job) && begin >= 0 && begin <= end && end <= 1 && request.rows > 0 &&
                request.rows <= kMostRowsOfAPartition && versions.size() == request.partitions.size(),
            "a survey is of a `row` function and of a part of its table");
  Sampler sampler(request, program.manifest().stages[request.job.stage]);
  const std::uint64_t run_rows =
      std::max<std::uint64_t>({limits.block_rows / kRunsOfABlock, request.rows * versions.size() / kMostRuns, 1});
  for (std::size_t at = 0; at < versions.size(); ++at) {
    const rows::TableVersion* const table = versions[at] ? versions[at]->find(request.job.inputs[0].table) : nullptr;
    const double phase = bucket_of(request.partitions[at].value + 1, kMostBucketBits) / double{1 << kMostBucketBits};
    if (table != nullptr) sampler.choose_runs(*table->layout, run_rows, phase);
  }
  const Allowance allowance{.budget = request.job.budget, .time_left = kPatience, .logs = false};
  TH_TRY(program.run_shaped(request.job.stage, request.job.args, static_cast<RowSource&>(sampler), sampler, allowance));
  return std::move(sampler).finish();
}

}  // namespace th::sums

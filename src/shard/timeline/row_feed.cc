#include "shard/timeline/row_feed.h"

#include "base/ensure.h"

namespace th::timeline {

Result<std::uint64_t> RowFeed::run(std::span<const Source> sources, EmitSink& sink) {
  if (sources.empty()) return 0;
  if (setup_.is_withdrawn()) return fail(Code::deadline, "withdrawn", "the call has ended");
  const Duration time_left = setup_.deadline - env_.loop.now();
  if (time_left <= 0us) return fail(Code::deadline, "slow_partitions", "the deadline passed in the queue");
  unopened_ = sources;
  is_open_ = false;
  scan_ = nullptr;
  rows_ = 0;
  const Job& job = setup_.job;
  // It may get rows that have been deleted, whose lines nobody should see.
  const Allowance allowance{job.budget, time_left, /*logs=*/false, setup_.withdrawn.get()};
  TH_TRY(setup_.program->run_shaped(job.stage, job.args, *this, sink, allowance));
  TH_ENSURE(unopened_.empty() && scan_ == nullptr, "a `row` function has had all its rows");
  return rows_;
}

Result<> RowFeed::open(const Source& source) {
  const auto& shape = source.table->layout->shape;
  auto bound = std::ranges::find_if(
      scans_, [&](const auto& each) { return each.first == source.input && &each.second->shape() == shape.get(); });
  if (bound == scans_.end())
    bound = scans_.emplace(bound, source.input, TH_TRY(rows::TableScan::bind(*source.input, shape, 0)));
  scan_ = bound->second.get();
  scan_->lend_texts();
  const auto* const of_block = std::get_if<OfBlock>(&source.rows);
  scan_->set_caching(of_block != nullptr ? caching_ : rows::Caching::on);
  if (of_block != nullptr) return scan_->open(*of_block->segment, of_block->run);
  if (const auto* orders = std::get_if<rows::Range>(&source.rows)) return scan_->open(*source.table, nullptr, *orders);
  const auto* const of_memory = std::get_if<OfMemory>(&source.rows);
  of_memory != nullptr ? scan_->open_memory(*source.table, of_memory->orders)
                       : scan_->open(std::get<std::span<const rows::Stretch>>(source.rows));
  return {};
}

Result<std::uint32_t> RowFeed::next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) {
  for (; scan_ != nullptr || !unopened_.empty(); scan_ = nullptr) {
    if (scan_ == nullptr) TH_TRY(open(std::exchange(unopened_, unopened_.subspan(1)).front()));
    const std::uint32_t rows = TH_TRY(scan_->next(buffer, [](std::uint32_t) { return false; }));
    rows_ += rows;
    if (rows > 0) return rows;
  }
  return 0;
}

}  // namespace th::timeline

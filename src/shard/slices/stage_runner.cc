#include "shard/slices/stage_runner.h"

namespace th::slices {

Result<Slice> StageRunner::run(std::span<const rows::TableVersion* const> tables, std::span<const rows::Range> ranges,
                               std::uint32_t depth) {
  const Duration time_left = deadline_ - loop_.now();
  if (time_left <= 0us) return fail(Code::deadline, "slow_partitions", "the deadline passed in the queue");
  tables_ = tables;
  ranges_ = ranges;
  depth_ = depth == SlicePartial::kListed && !program_.manifest().stages[job_.stage].lists_rows ? SlicePartial::kTallied
                                                                                                : depth;
  next_ = 0;
  scan_ = nullptr;
  opened_ = false;
  const std::uint64_t rows_before = all_rows_;
  Bytes output = TH_TRY(program_.run_partitions(job_.stage, job_.args, *this, {budget_, time_left}));
  // Such a function's partial is not that of the range, and may not be for parts of it either.
  if (!opened_ || scan_ != nullptr || next_ < tables.size() * ranges.size()) {
    return fail(Code::failed, "function_trapped", "it left rows unread");
  }
  return Slice{TH_TRY(SlicePartial::read(std::move(output), depth_)), all_rows_ - rows_before};
}

Result<> StageRunner::open_next() {
  const rows::TableVersion& table = *tables_[next_ / ranges_.size()];
  const rows::Range range = ranges_[next_++ % ranges_.size()];
  const auto& shape = table.layout->shape;
  auto scan = std::ranges::find(scans_, shape.get(), [](const auto& each) { return &each->shape(); });
  if (scan == scans_.end()) scan = scans_.insert(scan, TH_TRY(rows::TableScan::bind(job_.inputs[0], shape, 0)));
  scan_ = scan->get();
  return scan_->open(table, nullptr, range);
}

Result<std::uint32_t> StageRunner::next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) {
  while (opened_ && (scan_ != nullptr || next_ < tables_.size() * ranges_.size())) {
    if (scan_ == nullptr) TH_TRY(open_next());
    const std::uint32_t rows = TH_TRY(scan_->next(buffer, [](std::uint32_t) { return false; }));
    all_rows_ += rows;
    if (rows > 0) return rows;
    scan_ = nullptr;
  }
  return 0;
}

}  // namespace th::slices

#include "shard/tree/stage_runner.h"

#include <cmath>

#include "base/ensure.h"

namespace th::slices {

Result<Slice> StageRunner::run(std::span<const Reading> readings, std::uint32_t depth) {
  Slice all;
  TH_TRY(run_in_steps(readings, depth, INFINITY, nullptr, [&](Slice only) -> Result<> {
    all = std::move(only);
    return {};
  }));
  return all;
}

Result<> StageRunner::run_in_steps(std::span<const Reading> readings, std::uint32_t depth, double step_rows,
                                   TakenRows* taken, absl::FunctionRef<Result<>(Slice)> each) {
  readings_ = readings;
  taken_ = taken;
  next_ = 0;
  scan_ = nullptr;
  do {
    const Duration time_left = setup_.deadline - setup_.loop.now();
    if (time_left <= 0us) return fail(Code::deadline, "slow_partitions", "the deadline passed in the queue");
    opened_ = drained_ = false;
    rows_due_ = step_rows;
    offers_ = Offers::none;
    const std::uint64_t rows_before = all_rows_;
    Bytes output = TH_TRY(run_stage(setup_.program, setup_.job, *this, {setup_.budget, time_left}, {depth, this}));
    TH_ENSURE(drained_, "a `row` function has had all its rows");
    TH_TRY(each({TH_TRY(SlicePartial::read(std::move(output), depth)), all_rows_ - rows_before}));
  } while (!readings_.empty());
  return {};
}

Result<> StageRunner::bind(const ScanSpec& input, const rows::TableVersion& table) {
  const auto& shape = table.layout->shape;
  auto bound = std::ranges::find_if(
      scans_, [&](const Bound& each) { return each.input == &input && &each.scan->shape() == shape.get(); });
  if (bound == scans_.end()) bound = scans_.insert(bound, {&input, TH_TRY(rows::TableScan::bind(input, shape, 0))});
  scan_ = bound->scan.get();
  scan_->pass_pages_to(setup_.passing);
  return {};
}

Result<bool> StageRunner::open_next() {
  for (; !readings_.empty(); readings_ = readings_.subspan(1), next_ = 0) {
    const auto& [input, members, stretches, ranges] = readings_.front();
    const bool begins = next_ == 0;
    if (begins) next_ = 1;
    if (begins && !stretches.empty()) {
      TH_TRY(bind(input, *members[0].table));
      scan_->open(stretches);
      return true;
    }
    if (next_ > members.size() * ranges.size()) continue;
    const std::size_t pair = next_++ - 1;
    const rows::TableVersion& table = *members[pair / ranges.size()].table;
    TH_TRY(bind(input, table));
    TH_TRY(scan_->open(table, nullptr, ranges[pair % ranges.size()]));
    return true;
  }
  return false;
}

bool StageRunner::take(std::uint32_t tally, std::span<const std::int64_t> keys, std::span<const std::int64_t> values) {
  return note_offer(taken_ != nullptr && taken_->take(tally, keys, values));
}

bool StageRunner::take(std::uint32_t tally, const CodedTexts& keys, std::span<const std::int64_t> values) {
  return note_offer(taken_ != nullptr && taken_->take(tally, keys, values));
}

bool StageRunner::note_offer(bool taken) {
  offers_ = taken && offers_ != Offers::declined ? Offers::all_taken : Offers::declined;
  return taken;
}

Result<std::uint32_t> StageRunner::next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) {
  if (std::exchange(offers_, Offers::none) == Offers::all_taken) rows_due_ += chunk_rows_;
  while (opened_ && rows_due_ > 0 && (scan_ != nullptr || TH_TRY(open_next()))) {
    const std::uint32_t rows = TH_TRY(scan_->next(buffer, [](std::uint32_t) { return false; }));
    all_rows_ += rows;
    rows_due_ -= chunk_rows_ = rows;
    if (rows > 0) return rows;
    scan_ = nullptr;
  }
  drained_ = opened_;
  return 0;
}

}  // namespace th::slices

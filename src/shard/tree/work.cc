#include "shard/tree/work.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "shard/tree/touched.h"

#include "base/ensure.h"

namespace th::slices {
namespace {

// Under a rare filter the winners of weeks are single large values, which only whole tallies prove. So a top stays
// whole at up to eight times the usual keys, if each of them spares reading this many rows.
constexpr std::uint64_t kRowsForAWholeKey = 32;
constexpr std::uint64_t kLongerIfWhole = 8;
// Once there is a Spill, 64 rows are enough for its vectors.
constexpr std::uint32_t kShorterBatches = 16;

Result<> will_read_columns(const Reading& reading) {
  const auto* of_block = std::get_if<Reading::OfBlock>(&reading.source);
  // Every family reads a row that has died, so that is in the page cache.
  if (of_block == nullptr || of_block->run.size() <= 1) return {};
  const rows::Block& block = *of_block->segment.block;
  rows::BlockReader reader(block);
  const auto will_read = [&](ColumnId id) {
    const auto position = reading.table->layout->shape->position_of(id);
    return position && *position < block.summary().columns ? reader.will_read(*position, of_block->run) : Result<>();
  };
  for (const BoundFilter& filter : reading.input->filters) TH_TRY(will_read(filter.column));
  for (const ColumnId id : reading.input->columns) TH_TRY(will_read(id));
  return {};
}

}  // namespace

void Terms::append(Terms more) {
  std::ranges::move(more.slices, std::back_inserter(slices));
  std::ranges::move(more.added, std::back_inserter(added));
  std::ranges::move(more.removed, std::back_inserter(removed));
  unsliced_rows += more.unsliced_rows;
}

bool Terms::has_abridged() const {
  return std::ranges::any_of(slices, [](const Shared& kept) { return kept->slice.abridged(); });
}

Result<> Terms::will_read() const {
  for (const Reading& reading : added) TH_TRY(will_read_columns(reading));
  for (const Reading& reading : removed) TH_TRY(will_read_columns(reading));
  return {};
}

Result<> Work::read(std::span<const Reading> readings, Total& total) {
  total.count_rows(TH_TRY(run(readings, total)));
  return {};
}

Result<std::uint64_t> Work::run(std::span<const Reading> readings, EmitSink& sink) {
  if (readings.empty()) return 0;
  const Duration time_left = deadline_ - shelf_.env.loop.now();
  if (time_left <= 0us) return fail(Code::deadline, "slow_partitions", "the deadline passed in the queue");
  unopened_ = readings;
  scan_ = nullptr;
  opened_ = false;
  const std::uint64_t rows_before = read_rows_;
  TH_TRY(program_.run_shaped(job_.stage, job_.args, *this, sink, {job_.budget, time_left}));
  TH_ENSURE(unopened_.empty() && scan_ == nullptr, "a `row` function has had all its rows");
  return read_rows_ - rows_before;
}

Result<bool> Work::add_up(const Terms& terms, Total& total) {
  absl::InlinedVector<const Slice*, 128> slices;
  for (const Shared& kept : terms.slices) slices.push_back(&kept->slice);
  if (total.takes_slices_last()) TH_TRY(add_rows(terms, total));
  TH_TRY(total.add(std::span(slices.data(), slices.size())));
  if (!total.takes_slices_last()) TH_TRY(add_rows(terms, total));
  TH_TRY(total.end_spills());
  return terms.removed.empty() ? true : total.end_removing();
}

Result<> Work::add_rows(const Terms& terms, Total& total) {
  if (terms.added.empty() && terms.removed.empty()) return {};
  // Beside ladders, edges come in short batches. Their keys would burden each later step.
  const bool spills_all = terms.unsliced_rows > shelf_.sizes.spilt && terms.has_abridged();
  const std::uint32_t least_batch = spills_all ? shelf_.sizes.spilt / kShorterBatches + 1 : shelf_.sizes.spilt;
  total.begin_spills(terms.unsliced_rows, terms.unsliced_rows > 0 ? least_batch : UINT32_MAX);
  const absl::Cleanup forget = [this] { then_removed_ = {}; };
  removing_from_ = &total;
  if (terms.added.empty()) {
    total.begin_removing();
  } else {
    then_removed_ = terms.removed;
  }
  counted_rows_ = read_rows_;
  std::ignore = TH_TRY(run(terms.added.empty() ? terms.removed : terms.added, total));
  total.count_rows(read_rows_ - counted_rows_);
  return {};
}

Result<bool> Work::next_partition() {
  if (!std::exchange(opened_, true)) return true;
  if (then_removed_.empty()) return false;
  TH_ENSURE(unopened_.empty() && scan_ == nullptr, "a `row` function has had all its rows");
  removing_from_->count_rows(read_rows_ - std::exchange(counted_rows_, read_rows_));
  removing_from_->begin_removing();
  unopened_ = std::exchange(then_removed_, {});
  return true;
}

Result<> Work::drop_empty(std::vector<Reading>& readings) {
  for (std::size_t at = readings.size(); at-- > 0;) {
    TH_TRY(open(readings[at]));
    if (!TH_TRY(scan_->has_rows())) readings.erase(readings.begin() + std::ptrdiff_t(at));
  }
  return {};
}

Result<std::optional<Slice>> Work::amend(const Slice& whole, const Terms& terms, const Form& form) {
  Total total(form, job_.budget);
  TH_TRY(read(terms.added, total));
  TH_TRY(read(terms.removed, total));
  const Touched touched(whole, total.unabridged());
  total.clear();
  TH_TRY(total.add(touched.before()));
  if (!TH_TRY(add_up(terms, total))) return std::nullopt;
  TH_PROBE("slices.amended");
  return touched.replaced_by(total.unabridged());
}

Result<> Work::run(ColumnSource& source, EmitSink& sink) const {
  return program_.run_shaped(job_.stage, job_.args, source, sink, {job_.budget, deadline_ - shelf_.env.loop.now()});
}

Cut Work::cut_for(Family& family, std::uint64_t rows) const {
  return {std::min(rows / kRowsForAWholeKey, kLongerIfWhole * shelf_.sizes.listed_keys),
          rows != 0 && (rows <= shelf_.sizes.leaf || (family.repeats() && family.grain().rows() > 0))};
}

Slice Work::cut(Total& total, Family& family, PartitionId partition, std::uint64_t rows, const Wanted& wanted,
                const Kept* old) const {
  const std::shared_ptr<const Bytes> leaders = family.leaders(partition);
  const std::string_view none;
  const std::array<std::string_view, 3> also{wanted.partial(), leaders ? *leaders : none,
                                             old != nullptr ? old->slice.tallies : none};
  Slice slice = total.abridged(also, cut_for(family, rows));
  family.note_slice(partition, slice);
  return slice;
}

Result<> Work::open(const Reading& reading) {
  const auto& shape = reading.table->layout->shape;
  auto bound = std::ranges::find_if(
      scans_, [&](const Bound& each) { return each.input == reading.input && &each.scan->shape() == shape.get(); });
  if (bound == scans_.end())
    bound = scans_.insert(bound, {reading.input, TH_TRY(rows::TableScan::bind(*reading.input, shape, 0))});
  scan_ = bound->scan.get();
  scan_->lend_texts();
  const auto* of_block = std::get_if<Reading::OfBlock>(&reading.source);
  scan_->set_caching(of_block != nullptr ? caching_ : rows::Caching::on);
  if (of_block != nullptr) return scan_->open(of_block->segment, of_block->run);
  if (const auto* orders = std::get_if<Range>(&reading.source)) return scan_->open(*reading.table, nullptr, *orders);
  const auto* of_memory = std::get_if<Reading::OfMemory>(&reading.source);
  of_memory != nullptr ? scan_->open_memory(*reading.table, of_memory->orders)
                       : scan_->open(std::get<Stretches>(reading.source));
  return {};
}

Result<std::uint32_t> Work::next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) {
  for (; scan_ != nullptr || !unopened_.empty(); scan_ = nullptr) {
    if (scan_ == nullptr) TH_TRY(open(std::exchange(unopened_, unopened_.subspan(1)).front()));
    const std::uint32_t rows = TH_TRY(scan_->next(buffer, [](std::uint32_t) { return false; }));
    read_rows_ += rows;
    if (rows > 0) return rows;
  }
  return 0;
}

}  // namespace th::slices

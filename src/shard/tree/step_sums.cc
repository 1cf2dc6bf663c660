#include "shard/tree/step_sums.h"

#include "partial/column_loops.h"

namespace th::slices {

Result<std::unique_ptr<const StepSums>> StepSums::make(const Roster& roster, const Sheet& sheet,
                                                       std::uint32_t step_rows,
                                                       absl::FunctionRef<Result<>(rows::Run, FlatSum&)> read) {
  auto made = std::make_unique<StepSums>();
  made->roster_ = roster.serial();
  made->sheet_ = sheet.serial();
  for (std::uint32_t begin = 0; begin < sheet.rows(); made->bounds_.push_back(begin)) {
    const rows::Run ties =
        sheet.rows() - begin > step_rows ? sheet.run_like(begin + step_rows) : rows::Run{0, sheet.rows()};
    begin = ties.begin > begin ? ties.begin : std::min(ties.end, begin + step_rows);
  }
  made->narrow_.reserve((made->bounds_.size() - 1) * roster.sums());
  FlatSum sum(roster);
  for (std::size_t step = 0; step + 1 < made->bounds_.size(); ++step) {
    TH_TRY(read({made->bounds_[step], made->bounds_[step + 1]}, sum));
    made->keep_sums(sum.sums());
    for (std::int64_t& extreme : sum.extremes()) made->own_.push_back(std::exchange(extreme, FlatSum::kNoExtreme));
  }
  made->narrow_.shrink_to_fit();
  made->magnitude_ = sum.magnitude();
  std::vector<std::int64_t>& up_to = made->up_to_ = made->own_;
  std::vector<std::int64_t>& from = made->from_ = made->own_;
  const std::size_t width = roster.extremes();
  for (std::size_t at = width, back = from.size() - width; at < up_to.size(); ++at) {
    up_to[at] = std::min(up_to[at], up_to[at - width]);
    --back;
    from[back] = std::min(from[back], from[back + width]);
  }
  return made;
}

void StepSums::keep_sums(std::span<const std::uint64_t> sums) {
  const std::span values(reinterpret_cast<const std::int64_t*>(sums.data()), sums.size());
  const auto [lowest, highest] = extremes_of(values);
  if (wide_.empty() && lowest >= INT32_MIN && highest <= INT32_MAX) {
    narrow_.insert(narrow_.end(), values.begin(), values.end());
  } else {
    wide_.insert(wide_.end(), values.begin(), values.end());
  }
}

Result<rows::Run> StepSums::add(rows::Run run, FlatSum& sum) const {
  const bool may_exceed = sum.extremes().empty();
  const auto bound_near = [&](std::uint32_t row, bool is_begin) -> std::size_t {
    // Steps are about even, so this reads a line or two.
    auto next = bounds_.begin() + std::ptrdiff_t(std::uint64_t{row} * (bounds_.size() - 1) / bounds_.back());
    while (*next < row) ++next;
    while (next != bounds_.begin() && next[-1] >= row) --next;
    const bool takes_next = *next == row || (may_exceed ? *next - row < row - next[-1] : is_begin);
    return next - bounds_.begin() - (takes_next ? 0 : 1);
  };
  const std::size_t first = bound_near(run.begin, true);
  const std::size_t end = bound_near(run.end, false);
  if (first >= end) return rows::Run();
  TH_TRY(sum.add_magnitude(magnitude_));
  add_sums(end, 1, sum.sums());
  if (first > 0) add_sums(first, UINT64_MAX, sum.sums());
  if (!may_exceed) add_extremes(first, end, sum.extremes());
  return rows::Run{bounds_[first], bounds_[end]};
}

void StepSums::add_sums(std::size_t bound, std::uint64_t sign, std::span<std::uint64_t> sums) const {
  const auto add = [sign, count = sums.size(), to = sums.data()](const auto* __restrict from) {
    // The CPU's own fetching starts late, and again at each page.
    for (std::size_t at = 0; at < count; at += 64 / sizeof *from) __builtin_prefetch(from + at);
    if (sign == 1) {
      for (std::size_t at = 0; at < count; ++at) to[at] += from[at];
    } else {
      for (std::size_t at = 0; at < count; ++at) to[at] -= from[at];
    }
  };
  const std::size_t place = (bound - 1) * sums.size();
  place < narrow_.size() ? add(&narrow_[place]) : add(&wide_[place - narrow_.size()]);
}

void StepSums::add_extremes(std::size_t first, std::size_t end, std::span<std::int64_t> extremes) const {
  const auto add = [extremes](const std::vector<std::int64_t>& all, std::size_t step) {
    for (std::size_t at = 0; at < extremes.size(); ++at)
      extremes[at] = std::min(extremes[at], all[step * extremes.size() + at]);
  };
  if (first == 0) return add(up_to_, end - 1);
  if (end + 1 == bounds_.size()) return add(from_, first);
  for (std::size_t step = first; step < end; ++step) add(own_, step);
}

std::uint64_t StepSums::size_bytes() const {
  return sizeof *this + (bounds_.capacity() + narrow_.capacity()) * sizeof(std::int32_t) +
         (wide_.capacity() + own_.capacity() + up_to_.size() + from_.size()) * sizeof(std::int64_t);
}

}  // namespace th::slices

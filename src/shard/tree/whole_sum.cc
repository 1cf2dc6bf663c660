#include "shard/tree/whole_sum.h"

#include "base/check.h"
#include "base/ensure.h"
#include "partial/column_loops.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "shard/tree/whole_sum.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

#ifndef TH_WHOLE_SUM_SHARED
#define TH_WHOLE_SUM_SHARED
namespace th::slices {
namespace {

// A cell is its sum times 2^24, plus its count.
constexpr int kCountBits = 24;
constexpr std::size_t kCellsOfAGroup = 32;

[[gnu::always_inline]] inline std::int64_t cell_of(std::int64_t sum, std::int64_t count) {
  return static_cast<std::int64_t>((static_cast<std::uint64_t>(sum) << kCountBits) + count);
}

}  // namespace
}  // namespace th::slices
#endif

HWY_BEFORE_NAMESPACE();
namespace th::slices::HWY_NAMESPACE {

// Returns the sum of the absolute values, or a very large number.
std::uint64_t make_addends(std::span<const std::int64_t> values, std::int64_t sign, std::int64_t count,
                           std::int64_t* __restrict addends) {
  constexpr std::uint64_t kVeryLarge = std::uint64_t{1} << 48;
  std::uint64_t magnitude = 0;
  for (std::size_t at = 0; at < values.size(); ++at) {
    const auto value = static_cast<std::uint64_t>(values[at]);
    magnitude += std::min(std::min(value, -value), kVeryLarge);
    addends[at] = cell_of(static_cast<std::int64_t>(sign < 0 ? -value : value), count);
  }
  return magnitude;
}

// Returns at least the largest absolute value of the sums, and of the counts. The cells may wrap around.
std::pair<std::int64_t, std::int64_t> add_in_turn(const abi::Ints& sums, const abi::Ints& counts, std::int64_t* cells) {
  return sums.visit([&](auto sum) {
    return counts.visit([sum, size = sums.size(), cells](auto count) {
      auto* __restrict const out = reinterpret_cast<std::uint64_t*>(cells);
      std::int64_t sum_bits = 0;
      std::int64_t count_bits = 0;
      for (std::size_t at = 0, end = size; at < end; ++at) {
        const auto its_sum = static_cast<std::int64_t>(sum(at));
        const auto its_count = static_cast<std::int64_t>(count(at));
        sum_bits |= its_sum ^ (its_sum >> 63);
        count_bits |= its_count;
        out[at] += cell_of(its_sum, its_count);
      }
      return std::pair(sum_bits, count_bits);
    });
  });
}

void find_highest_of_groups(const std::int64_t* __restrict cells, std::span<std::int64_t> highest) {
  for (std::int64_t& each : highest) {
    std::int64_t most = 0;
#pragma clang loop vectorize(enable) unroll(disable)
    for (std::size_t at = 0; at < kCellsOfAGroup; ++at) most = std::max(most, cells[at]);
    each = most;
    cells += kCellsOfAGroup;
  }
}

}  // namespace th::slices::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th::slices {
namespace {

HWY_EXPORT(make_addends);
HWY_EXPORT(add_in_turn);
HWY_EXPORT(find_highest_of_groups);

constexpr std::int64_t kMostCount = (std::int64_t{1} << (kCountBits - 1)) - 1;
constexpr std::int64_t kMostSum = std::int64_t{1} << (61 - kCountBits);
// To clear a cell and look at it takes a tenth of the time of numbering an entry.
constexpr double kMostCellsForAnEntry = 8;
constexpr double kMostCells = 1 << 22;
constexpr std::uint64_t kUnleasedBytes = 4_MiB;
constexpr std::uint64_t kKeyBytes = 48;
// A dense slice starts with this, unlike any partial. Its first key and a partial follow, whose keys are the counts.
constexpr char kDenseMark = 'D';
constexpr std::size_t kDenseHeadBytes = 1 + sizeof(std::int64_t);

std::int64_t count_in(std::int64_t cell) { return cell & (2 * kMostCount + 1); }
std::int64_t sum_in(std::int64_t cell) { return cell >> kCountBits; }

struct Dense {
  explicit Dense(const Slice& slice) {
    std::memcpy(&first_key, &slice.tallies[1], sizeof first_key);
    const abi::TallyView view = read_tallies(std::string_view(slice.tallies).substr(kDenseHeadBytes)).value()[0];
    counts = view.keys;
    sums = view.columns[0].values;
  }

  std::int64_t first_key = 0;
  abi::Ints counts;
  abi::Ints sums;
};

}  // namespace

bool WholeSum::suits(const Form& form) {
  return form.tallies.size() == 1 && !form.tallies[0].scalar && form.tallies[0].columns.size() == 2 &&
         form.tallies[0].columns[0] == abi::ColumnHeader{abi::Merge::sum};
}

WholeSum::WholeSum(Work& work, const Form& form) : work_(work), form_(form), keys_(form.tallies[0].key_kind) {
  if (keys_.kind() == abi::KeyKind::integer) first_key_ = 0;
}

Result<bool> WholeSum::add_up(const Terms& terms) {
  double entries = terms.unsliced_rows;
  for (const Shared& kept : terms.slices) entries += static_cast<double>(kept->slice.tallies.size()) / sizeof cells_[0];
  most_spread_ = static_cast<std::uint64_t>(std::min(entries * kMostCellsForAnEntry, kMostCells));
  const auto add_all = [&]() -> Result<> {
    for (const Shared& kept : terms.slices) TH_TRY(add(kept->slice));
    rows_ += TH_TRY(work_.run(terms.added, *this));
    sign_ = -1;
    rows_ -= TH_TRY(work_.run(terms.removed, *this));
    return {};
  };
  const Result<> added = add_all();
  if (is_spoilt_) return false;
  TH_TRY(Result<>(added));
  std::int64_t bits = 0;
  for (const std::int64_t cell : cells_) bits |= cell;
  TH_ENSURE(count_in(bits) <= kMostCount && rows_ <= INT64_MAX, "a key has the entries that are taken from it");
  TH_PROBE("slices.added_in_cells");
  return true;
}

// The bounds suppose that one key has got everything, so before they are reached it looks at what the cells do hold.
void WholeSum::tighten_bounds() {
  if (magnitude_ <= kMostSum / 2 && entries_ <= kMostCount / 2) return;
  std::int64_t most_sum = 0;
  std::int64_t most_count = 0;
  for (const std::int64_t cell : cells_) {
    most_sum = std::max(most_sum, std::abs(sum_in(cell)));
    most_count = std::max(most_count, count_in(cell));
  }
  const bool has_room = most_sum < kMostSum / 4 && most_count < kMostCount / 4;
  magnitude_ = has_room ? most_sum : kMostSum + 1;
  entries_ = most_count;
}

Result<> WholeSum::count_against_cells(Int128 magnitude, Int128 entries) {
  magnitude_ += magnitude;
  entries_ += entries;
  is_spoilt_ = magnitude_ > kMostSum || entries_ > kMostCount;
  return is_spoilt_ ? fail(Code::budget, "overflow", "a sum is too large for its cell") : Result<>();
}

bool WholeSum::reach(Range keys) {
  if (!first_key_) return false;
  const Range had = cells_.empty() ? Range() : Range{*first_key_, *first_key_ + (std::ssize(cells_) - 1)};
  if (!had.empty() && had.contains(keys)) return true;
  const Range all = had | keys;
  const std::vector<std::int64_t> old = std::exchange(cells_, {});
  if (all.spread() < most_spread_ && Range{INT64_MIN / 2, INT64_MAX / 2}.contains(all)) {
    // So that keys that creep outwards move the cells seldom.
    const auto margin = static_cast<std::int64_t>(all.spread() / (had.empty() ? 32 : 4));
    first_key_ = all.min - margin;
    cells_.resize(all.spread() + 1 + 2 * margin);
    if (!had.empty()) std::ranges::copy(old, cells_.begin() + (had.min - *first_key_));
    return true;
  }
  first_key_.reset();
  std::vector<std::int64_t> present;
  for (std::int64_t at = 0; at < std::ssize(old); ++at) {
    if (old[at] != 0) present.push_back(had.min + at), cells_.push_back(old[at]);
  }
  TallyRows in_turn(present.size());
  keys_.insert(present, in_turn);
  return false;
}

Result<> WholeSum::make_cells() {
  if (!first_key_) cells_.resize(keys_.size());
  const std::uint64_t size_bytes = std::span(cells_).size_bytes() + keys_.size() * kKeyBytes + keys_.key_bytes();
  if (size_bytes > work_.budget().memory_bytes) return count_against_cells(kMostSum + 1, 0);
  return size_bytes > kUnleasedBytes ? lease_.grow_to(size_bytes) : Result<>();
}

Result<> WholeSum::add(const Emitted& emitted) {
  TH_ENSURE(emitted.keys.size() == 1, "a function emits to the tallies of its own stage");
  const std::span<const std::int64_t> keys = emitted.keys[0];
  if (keys.empty()) return {};
  tighten_bounds();
  const EmittedValues& sums = emitted.measures[0];
  const std::size_t repeated = emitted.repeated.empty() ? 0 : emitted.repeated[0];
  const bool is_in_step = repeated == 0 && sums.values.size() == keys.size() && count_up(sums.entries);
  std::array<std::int64_t, Emitted::kMostRows> addends;  // NOLINT(*-member-init): filled as far as it is read
  TH_TRY(count_against_cells(
      HWY_DYNAMIC_DISPATCH(make_addends)(sums.values, sign_, is_in_step ? sign_ : 0, addends.data()), keys.size()));
  const auto add_to = [&](auto place_of) -> Result<> {
    TH_TRY(make_cells());
    std::int64_t* __restrict const cells = cells_.data();
    if (is_in_step) {
#pragma unroll 4
      for (std::size_t at = 0, end = keys.size(); at < end; ++at) cells[place_of(at)] += addends[at];
      return {};
    }
    for (std::size_t at = 0; at < sums.values.size(); ++at) cells[place_of(sums.entries[at])] += addends[at];
    for (std::size_t at = repeated; at < keys.size(); ++at) cells[place_of(at)] += sign_;
    return {};
  };
  if (first_key_ && reach(Range::of(keys)))
    return add_to([all = keys.data(), first = first_key_.value_or(0)](std::size_t at) { return all[at] - first; });
  numbers_.resize(keys.size());
  const EmittedTexts& texts = emitted.texts;
  const auto text_of = [&](std::int64_t code) { return texts[code]; };
  keys_.kind() == abi::KeyKind::integer
      ? keys_.insert(keys, numbers_)
      : codes_.number({keys, texts.size(), text_of, texts.edition(), texts.lasting_codes()}, keys_, numbers_);
  return add_to([all = numbers_.data()](std::size_t at) { return all[at]; });
}

Result<> WholeSum::add(const Slice& slice) {
  tighten_bounds();
  if (is_dense(slice)) {
    const Dense dense(slice);
    if (!reach({dense.first_key, dense.first_key + std::ssize(dense.sums) - 1})) return add(spelled(slice));
    TH_TRY(make_cells());
    rows_ += slice.rows;
    const auto [sum_bits, count_bits] =
        HWY_DYNAMIC_DISPATCH(add_in_turn)(dense.sums, dense.counts, &cells_[dense.first_key - first_key_.value_or(0)]);
    return count_against_cells(Int128{sum_bits} + 1, count_bits);
  }
  std::vector<abi::TallyView> views;
  TH_TRY(read_slice(slice, form_, views));
  TH_ENSURE(!slice.abridged(), "whole tallies add up from whole slices");
  const abi::TallyView& view = views[0];
  rows_ += slice.rows;
  if (view.size() == 0) return {};
  std::vector<std::int64_t> addends(view.size());
  const auto [sum_bits, count_bits] =
      HWY_DYNAMIC_DISPATCH(add_in_turn)(view.columns[0].values, view.columns[1].values, addends.data());
  const bool is_wide = view.columns[0].values.width() > sizeof sum_bits;
  TH_TRY(count_against_cells(Int128{is_wide ? kMostSum : sum_bits} + 1, count_bits));
  std::vector<std::int64_t> keys(first_key_ ? view.size() : 0);
  view.keys.visit([&](auto key) {
    for (std::size_t row = 0; std::int64_t& each : keys) each = static_cast<std::int64_t>(key(row++));
  });
  numbers_.resize(view.size());
  if (first_key_ && reach(Range::of(keys))) {
    std::ranges::transform(keys, numbers_.begin(), [first = first_key_.value_or(0)](auto key) { return key - first; });
  } else {
    keys_.insert(view, numbers_);
  }
  TH_TRY(make_cells());
  for (std::size_t row = 0; row < addends.size(); ++row) cells_[numbers_[row]] += addends[row];
  return {};
}

Slice WholeSum::write(std::span<const std::uint32_t> cells, std::int64_t floor) const {
  Slice slice{.rows = rows_};
  TallyWriter out(1, {&slice.tallies});
  const abi::TallyHeader header{.key_kind = keys_.kind(), .keep = 0};
  const std::size_t columns = floor != 0 ? 3 : 2;
  const auto key = [cells, first = first_key_.value_or(0)](std::size_t row) { return first + cells[row]; };
  first_key_ ? out.tally(header, columns, cells.size(), key, {}) : keys_.write(out, header, columns, cells);
  const std::int64_t* const all = cells_.data();
  out.column(abi::Merge::sum, cells.size(), [=](std::size_t row) { return sum_in(all[cells[row]]); });
  out.column(abi::Merge::sum, cells.size(), [=](std::size_t row) { return count_in(all[cells[row]]); });
  if (floor == 0) return slice;
  out.column(abi::Merge::sum, cells.size(), [](std::size_t /*row*/) { return std::int64_t{0}; });
  slice.floors = {floor};
  return slice;
}

Slice WholeSum::whole() const {
  TallyRows present(cells_.size());
  std::size_t count = 0;
  for (std::uint32_t at = 0; at < cells_.size(); ++at) {
    present[count] = at;
    count += cells_[at] != 0 ? 1 : 0;
  }
  return write(std::span(present).first(count), 0);
}

// Cells sort as their sums do.
Slice WholeSum::leaders(std::uint32_t count) const {
  std::size_t present = 0;
  if (std::ranges::none_of(cells_, [&](std::int64_t cell) { return cell != 0 && ++present > count + count / 4; }))
    return whole();
  std::vector<std::int64_t> highest(cells_.size() / kCellsOfAGroup);
  HWY_DYNAMIC_DISPATCH(find_highest_of_groups)(cells_.data(), highest);
  std::int64_t bar = 0;
  if (std::vector<std::int64_t> sorted = highest; sorted.size() > count) {
    std::ranges::nth_element(sorted, sorted.begin() + count, std::greater());
    bar = sorted[count];
  }
  highest.push_back(INT64_MAX);
  TallyRows best;
  for (std::size_t first = 0; first < cells_.size(); first += kCellsOfAGroup) {
    if (highest[first / kCellsOfAGroup] <= bar) continue;
    for (std::size_t at = first; at < std::min(first + kCellsOfAGroup, cells_.size()); ++at) {
      if (cells_[at] > bar) best.push_back(at);
    }
  }
  if (best.size() > count) {
    std::ranges::nth_element(best, best.begin() + count, std::greater(), [this](auto at) { return cells_[at]; });
    bar = cells_[best[count]];
    best.resize(count);
  }
  return write(best, std::max<std::int64_t>(sum_in(bar), 1));
}

Slice WholeSum::packed() const {
  std::span<const std::int64_t> cells = cells_;
  while (!cells.empty() && cells.front() == 0) cells = cells.subspan(1);
  while (!cells.empty() && cells.back() == 0) cells = cells.first(cells.size() - 1);
  if (!first_key_ || 2 * std::ranges::count(cells, 0) >= std::ssize(cells)) return whole();
  const std::int64_t first_key = *first_key_ + (cells.data() - cells_.data());
  Slice slice{.tallies = Bytes(kDenseHeadBytes, kDenseMark), .rows = rows_};
  std::memcpy(&slice.tallies[1], &first_key, sizeof first_key);
  TallyWriter out(1, {&slice.tallies});
  out.tally({}, 1, cells.size(), [cells](std::size_t at) { return count_in(cells[at]); }, {});
  out.column(abi::Merge::sum, cells.size(), [cells](std::size_t at) { return sum_in(cells[at]); });
  return slice;
}

bool WholeSum::is_dense(const Slice& slice) { return slice.tallies.starts_with(kDenseMark); }

Slice WholeSum::spelled(const Slice& dense) {
  const Dense all(dense);
  TallyRows present = first_rows(all.counts.size());
  std::erase_if(present, [&](std::uint32_t at) { return all.counts.narrow(at) == 0; });
  Slice slice{.rows = dense.rows};
  TallyWriter out(1, {&slice.tallies});
  out.tally({.keep = 0}, 2, present.size(), [&](std::size_t row) { return all.first_key + present[row]; }, {});
  for (const abi::Ints& column : {all.sums, all.counts})
    out.column(abi::Merge::sum, present.size(), [&](std::size_t row) { return column.narrow(present[row]); });
  return slice;
}

}  // namespace th::slices
#endif

#include "shard/sums/top_cells.h"

#include "base/check.h"
#include "base/ensure.h"
#include "base/planted.h"
#include "partial/cell_loops.h"
#include "partial/column_loops.h"
#include "rows/column/kernels.h"

namespace th::sums {
namespace {

using Top = TopLayout::Top;

// A record is a series of runs of cells. Each starts with a byte: the width of its values, or this plus the shift of
// its floating bytes.
constexpr std::uint8_t kFloating = 0x80;
// Or this plus the shift of values of two bytes.
constexpr std::uint8_t kScaled = 0x40;
constexpr int kMostScaledShift = 47;
constexpr int kScaledBits = 14;  // Each member may add a unit.

auto bad_record() { return fail(Code::corrupt, "bad_record", "a record of a top is damaged"); }

// Calls `use(measure, cell_of)` for each measure that has cells, where `cell_of(slot, value)` gives a cell of the
// layout and what it gets. Whether a key is watched is a coin toss, so nothing branches on it.
template <class Use>
void for_each_measure(const Top& top, Use use) {
  const auto is_watched = [watched = top.list.size()](std::size_t slot) {
    std::int64_t mask = static_cast<std::int64_t>(slot - watched) >> 63;
    asm("" : "+r"(mask));  // Otherwise the compiler branches after all.
    return mask;
  };
  // A bucket takes only positive scores.
  use(top.first_measure, [=, first = top.first_cell](std::size_t slot, std::int64_t score) {
    return std::pair(first + slot, score & (~score >> 63 | is_watched(slot)));
  });
  // Other measures have no buckets, so an unwatched key adds zero to one of the first few.
  const std::size_t few = std::bit_floor(std::min(top.list.size(), 16U)) - 1;
  for (std::uint32_t measure = 1; measure < top.measures && top.list.size() != 0; ++measure) {
    use(top.first_measure + measure, [=, first = top.cell_of(measure)](std::size_t slot, std::int64_t value) {
      return std::pair(first + (slot & (few | is_watched(slot))), value & is_watched(slot));
    });
  }
}

// False if a cell overflows.
template <int kSign>
bool add_top(const Top& top, const Emitted& emitted, const Slots& slots, std::int64_t* cells) {
  bool fits = true;
  for_each_measure(top, [&](std::uint32_t measure, auto cell_of) {
    const EmittedValues added = emitted.measures[measure];
    bool overflows = false;
    for (std::size_t at = 0; at < added.values.size(); ++at) {
      const auto [cell, value] = cell_of(slots[added.entries[at]], added.values[at]);
      overflows |= kSign > 0 ? __builtin_add_overflow(cells[cell], value, &cells[cell])
                             : __builtin_sub_overflow(cells[cell], value, &cells[cell]);
    }
    fits = fits && !overflows;
  });
  return fits;
}

bool is_of(const Top& top, const Emitted& emitted) {
  return top.tally < emitted.keys.size() && std::size_t{top.first_measure} + top.measures <= emitted.measures.size();
}

void follow(KnownSlots& known, const Emitted& emitted, const TopLayout& layout) {
  if (std::exchange(known.edition, emitted.texts.edition()) != emitted.texts.edition()) known.by_code.clear();
  known.by_code.resize(layout.tops().size());
}

// False, having done nothing, unless that is exact and shorter.
bool append_scaled(std::span<const std::int64_t> values, Bytes& out) {
  std::uint64_t bits = 0;
  for (const std::int64_t value : values) bits |= static_cast<std::uint64_t>(value);
  const int shift = std::min(std::countr_zero(bits), kMostScaledShift);
  if (bits <= INT16_MAX || bits >> shift > INT16_MAX) return false;
  out.push_back(static_cast<char>(kScaled + shift));
  for (const std::int64_t value : values) {
    const auto units = static_cast<std::int16_t>(value >> shift);
    out.append(reinterpret_cast<const char*>(&units), sizeof units);
  }
  return true;
}

// Calls `use(run, are_buckets)` for each run of a record, while that is true.
template <class Cell, class Use>
bool for_each_run(const TopLayout& layout, std::span<Cell> cells, Use use) {
  for (const Top& top : layout.tops()) {
    if (!use(cells.subspan(top.first_bucket(), top.list.buckets()), true)) return false;
    for (std::uint32_t measure = 0; measure < top.measures; ++measure) {
      if (!use(cells.subspan(top.cell_of(measure), top.list.size()), false)) return false;
    }
  }
  return true;
}

}  // namespace

PlacedRows::PlacedRows(const TopLayout& layout) : layout_(layout), slots_(layout.tops().size()) {
  for (const Top& top : layout.tops()) for_each_measure(top, [this](auto...) { columns_.emplace_back(); });
}

bool PlacedRows::set(const Emitted& emitted, std::uint32_t rows) {
  const auto has_one_each = [&](const Top& top) {
    const auto is_by_row = [rows](const EmittedValues& added) {
      return added.values.size() == rows && count_up(added.entries);
    };
    return is_of(top, emitted) && emitted.keys[top.tally].size() == rows &&
           std::ranges::all_of(emitted.measures.subspan(top.first_measure, top.measures), is_by_row);
  };
  if (!emitted.is_by_row || rows == 0 || !std::ranges::all_of(layout_.tops(), has_one_each)) return false;
  follow(known_, emitted, layout_);
  Column* column = columns_.data();
  for (std::size_t number = 0; const Top& top : layout_.tops()) {
    Slots& slots = slots_[number];
    place(top, emitted, &known_.by_code[number++], slots);
    for_each_measure(top, [&](std::uint32_t measure, auto cell_of) {
      const std::span<const std::int64_t> values = emitted.measures[measure].values;
      magnitude_ += magnitude_of(values);
      Column& out = *column++;
      for (std::size_t row = 0; row < values.size(); ++row)
        std::tie(out.cells[row], out.values[row]) = cell_of(slots[row], values[row]);
    });
  }
  return magnitude_ <= INT64_MAX;
}

void PlacedRows::append_to(PlacedColumns& columns, std::uint32_t rows) const {
  columns.resize(columns_.size());
  for (auto* out = columns.begin(); const Column& column : columns_) {
    out->cells.insert(out->cells.end(), column.cells.begin(), column.cells.begin() + rows);
    out->values.insert(out->values.end(), column.values.begin(), column.values.begin() + rows);
    ++out;
  }
}

Result<> TopCells::add(const PlacedColumn& placed, rows::Run run, const std::uint64_t* mask, int sign) {
  highest_.clear();
  bool overflows = false;
  const auto add_rows = [&, cells = cells_.data(), places = &placed.cells[run.begin]](const auto* values, auto adds) {
    const auto add_row = [&](std::uint32_t at) {
      std::int64_t& cell = cells[places[at]];
      overflows |= adds ? __builtin_add_overflow(cell, std::int64_t{values[at]}, &cell)
                        : __builtin_sub_overflow(cell, std::int64_t{values[at]}, &cell);
    };
    if (mask != nullptr) return rows::for_each_set(run.size(), mask, add_row);
    for (std::uint32_t at = 0; at < run.size(); ++at) add_row(at);
  };
  const auto add_signed = [&](const auto* values) {
    sign > 0 ? add_rows(values, std::true_type()) : add_rows(values, std::false_type());
  };
  placed.values.empty() ? add_signed(&placed.narrow_values[run.begin]) : add_signed(&placed.values[run.begin]);
  return overflows ? beyond_64_bits() : Result<>();
}

void TopCells::add(const PlacedRows& placed, std::span<const std::uint32_t> rows) {
  highest_.clear();
  std::int64_t* const cells = cells_.data();
  for (const PlacedRows::Column& column : placed.columns_) {
#pragma GCC unroll 4
    for (const std::uint32_t row : rows) cells[column.cells[row]] += column.values[row];
  }
}

Result<> TopCells::add(const Emitted& emitted, int sign, KnownSlots* known, TopExtract* extract) {
  if (known != nullptr) follow(*known, emitted, *layout_);
  Slots slots;
  for (std::size_t number = 0; const Top& top : layout_->tops()) {
    TH_ENSURE(is_of(top, emitted), "a list of watched keys is of the function that runs");
    place(top, emitted, known != nullptr ? &known->by_code[number] : nullptr, slots);
    if (!(sign > 0 ? add_top<1> : add_top<-1>)(top, emitted, slots, cells_.data())) return beyond_64_bits();
    const std::span<const std::uint32_t> placed = std::span(slots).first(emitted.keys[top.tally].size());
    if (extract != nullptr) extract->add(number, emitted, placed);
    for (const std::uint32_t slot : sign > 0 && !highest_.empty() ? placed : placed.first(0)) {
      const std::size_t cell = top.first_cell + slot;
      if (cells_[cell] > highest_[number].sum && slot >= top.list.size()) highest_[number] = {cell, cells_[cell]};
    }
    ++number;
  }
  return {};
}

Result<> TopCells::add(const TopCells& other) {
  TH_ENSURE(other.layout_->edition() == layout_->edition(), "sums that are added up watch the same keys");
  highest_.clear();
  is_rounded_ |= other.is_rounded_;
  return add_exactly(other.cells_, cells_) ? Result<>() : beyond_64_bits();
}

Result<> TopCells::add(std::string_view record, int sign) {
  highest_.clear();
  bool fits = true;
  const bool is_sound = for_each_run(*layout_, std::span(cells_), [&](std::span<std::int64_t> run, bool are_buckets) {
    if (record.empty()) return false;
    const auto form = static_cast<std::uint8_t>(record.front());
    const bool is_floating = are_buckets && form >= kFloating && form <= kFloating + kMostFloatingShift;
    const bool is_scaled = form > kScaled && form <= kScaled + kMostScaledShift;
    const std::uint8_t width = is_floating ? 1 : is_scaled ? 2 : form;
    const std::string_view values = record.substr(1, run.size() * width);
    if (!std::has_single_bit(width) || width > sizeof run[0] || values.size() != run.size() * width) return false;
    record.remove_prefix(1 + values.size());
    if (are_buckets && planted(PlantedFault::wrong_bound)) return true;
    is_rounded_ |= is_floating;
    fits &= is_floating ? add_floating(values, form - kFloating, sign, run)
            : is_scaled ? add_scaled(values, form - kScaled, sign, run)
                        : add_exactly({width, values}, sign, run);
    return true;
  });
  if (!is_sound) return bad_record();
  return fits ? Result<>() : beyond_64_bits();
}

Result<> TopCells::round_up_buckets(std::span<TopCells* const> members) {
  TopCells total(*members[0]->layout_);
  for (const TopCells* member : members) TH_TRY(total.add(*member));
  for (const Top& top : total.layout_->tops()) {
    const std::int64_t highest = extremes_of(total.cells().subspan(top.first_bucket(), top.list.buckets())).highest;
    const auto shift = static_cast<int>(std::bit_width(static_cast<std::uint64_t>(highest) >> kScaledBits));
    const std::int64_t below_a_unit = shift <= kMostScaledShift ? (std::int64_t{1} << shift) - 1 : 0;
    for (TopCells* member : members) {
      member->highest_.clear();
      for (std::int64_t& sum : std::span(member->cells_).subspan(top.first_bucket(), top.list.buckets()))
        sum = (sum + below_a_unit) & ~below_a_unit;
    }
  }
  return {};
}

Result<std::int64_t> TopCells::highest_bucket(std::size_t top) const {
  if (!highest_.empty() && cells_[highest_[top].cell] == highest_[top].sum) return highest_[top].sum;
  highest_.clear();
  decltype(highest_) found;
  for (const Top& each : layout_->tops()) {
    const std::span<const std::int64_t> buckets = cells().subspan(each.first_bucket(), each.list.buckets());
    const auto [lowest, highest] = extremes_of(buckets);
    TH_ENSURE(lowest >= 0, "no more rows are taken out of a bucket than it has");
    found.push_back({each.first_bucket() + first_at_least(buckets, highest), highest});
  }
  highest_ = std::move(found);
  return highest_[top].sum;
}

void TopCells::clear() {
  highest_.clear();
  std::ranges::fill(cells_, 0);
  is_rounded_ = false;
}

void TopCells::write(Bytes& out, bool fine) const {
  TH_CHECK(!is_rounded_);
  append_runs(out, fine);
}

Bytes TopCells::packed() const {
  Bytes bytes;
  bytes.reserve(cells_.size() * 2);
  append_runs(bytes, /*fine=*/false);
  return {bytes.data(), bytes.size()};
}

void TopCells::append_runs(Bytes& out, bool fine) const {
  for_each_run(*layout_, cells(), [&](std::span<const std::int64_t> run, bool are_buckets) {
    if (fine && are_buckets && append_scaled(run, out)) return true;
    if (fine || !are_buckets || extremes_of(run).lowest < 0) return append_run(run, out), true;
    const std::size_t form = out.size();
    out.push_back(0);
    const std::uint32_t shift = append_floating(run, out);
    out[form] = static_cast<char>(kFloating + shift);
    return true;
  });
}

}  // namespace th::sums

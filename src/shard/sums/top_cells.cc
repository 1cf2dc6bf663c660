#include "shard/sums/top_cells.h"

#include "base/check.h"
#include "base/ensure.h"
#include "partial/cell_loops.h"
#include "partial/column_loops.h"

namespace th::sums {
namespace {

using Top = TopLayout::Top;

// A record is a series of runs of cells. Each starts with a byte: the width of its values, or this plus the shift of
// its floating bytes.
constexpr std::uint8_t kFloating = 0x80;

auto bad_record() { return fail(Code::corrupt, "bad_record", "a record of a top is damaged"); }

void place(const Top& top, const Emitted& emitted, std::uint32_t* slots) {
  if (top.list.keys().header.key_kind == abi::KeyKind::integer) return top.list.place(emitted.keys[top.tally], slots);
  for_each_text(emitted, top.tally, [&](std::string_view key) { *slots++ = top.list.place(key); });
}

template <int kSign>
bool overflows_with(std::int64_t& cell, std::int64_t value) {
  return kSign > 0 ? __builtin_add_overflow(cell, value, &cell) : __builtin_sub_overflow(cell, value, &cell);
}

// Whether a key is watched is a coin toss, so nothing branches on it. A bucket takes only positive scores.
template <int kSign>
bool add_scores(const EmittedValues& scores, const std::uint32_t* slots, std::uint32_t watched, std::int64_t* cells) {
  bool overflows = false;
  for (std::size_t at = 0; at < scores.values.size(); ++at) {
    const std::uint32_t slot = slots[scores.entries[at]];
    const std::int64_t value = scores.values[at];
    const std::int64_t counts = (~value | (std::int64_t{slot} - watched)) >> 63;
    overflows |= overflows_with<kSign>(cells[slot], value & counts);
  }
  return !overflows;
}

// Any other measure has no buckets, so an unwatched key adds zero to some watched one.
template <int kSign>
bool add_others(const EmittedValues& others, const std::uint32_t* slots, std::uint32_t watched, std::int64_t* cells) {
  bool overflows = false;
  for (std::size_t at = 0; at < others.values.size() && watched != 0; ++at) {
    const std::uint32_t slot = slots[others.entries[at]];
    const std::int64_t counts = (std::int64_t{slot} - watched) >> 63;
    const std::size_t cell = (slot & counts) | ((at % 8 < watched ? at % 8 : 0) & ~counts);
    overflows |= overflows_with<kSign>(cells[cell], others.values[at] & counts);
  }
  return !overflows;
}

template <int kSign>
bool add_top(const Top& top, const Emitted& emitted, std::int64_t* cells) {
  std::array<std::uint32_t, Emitted::kMostRows> slots;
  place(top, emitted, slots.data());
  const std::span<const EmittedValues> measures = emitted.measures.subspan(top.first_measure, top.measures);
  bool fits = add_scores<kSign>(measures[0], slots.data(), top.list.size(), cells + top.first_cell);
  for (std::uint32_t measure = 1; measure < top.measures; ++measure)
    fits &= add_others<kSign>(measures[measure], slots.data(), top.list.size(), cells + top.cell_of(measure));
  return fits;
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

template <class Stored>
void append_as(std::span<const std::int64_t> values, Bytes& out) {
  out.push_back(sizeof(Stored));
  out.resize(out.size() + values.size() * sizeof(Stored));
  char* next = out.data() + out.size() - values.size() * sizeof(Stored);
  for (const std::int64_t value : values) {
    std::memcpy(next, &value, sizeof(Stored));  // The low bytes come first.
    next += sizeof(Stored);
  }
}

void append_exactly(std::span<const std::int64_t> values, Extremes range, Bytes& out) {
  const std::int64_t most = values.empty() ? 0 : std::max(range.highest, ~range.lowest);
  if (most > INT32_MAX) return append_as<std::int64_t>(values, out);
  if (most > INT16_MAX) return append_as<std::int32_t>(values, out);
  most > INT8_MAX ? append_as<std::int16_t>(values, out) : append_as<std::int8_t>(values, out);
}

}  // namespace

Result<> TopCells::add(const Emitted& emitted, int sign) {
  for (const Top& top : layout_->tops()) {
    TH_ENSURE(
        top.tally < emitted.keys.size() && std::size_t{top.first_measure} + top.measures <= emitted.measures.size(),
        "a list of watched keys is of the function that runs");
    if (!(sign > 0 ? add_top<1>(top, emitted, cells_.data()) : add_top<-1>(top, emitted, cells_.data())))
      return beyond_64_bits();
  }
  return {};
}

Result<> TopCells::add(const TopCells& other) {
  TH_ENSURE(other.layout_->edition() == layout_->edition(), "sums that are added up watch the same keys");
  is_rounded_ |= other.is_rounded_;
  return add_exactly(other.cells_, cells_) ? Result<>() : beyond_64_bits();
}

Result<> TopCells::add(std::string_view record, int sign) {
  bool fits = true;
  const bool is_sound = for_each_run(*layout_, std::span(cells_), [&](std::span<std::int64_t> run, bool are_buckets) {
    if (record.empty()) return false;
    const auto form = static_cast<std::uint8_t>(record.front());
    const bool is_floating = are_buckets && form >= kFloating && form <= kFloating + kMostFloatingShift;
    const std::uint8_t width = is_floating ? 1 : form;
    const std::string_view values = record.substr(1, run.size() * width);
    if (!std::has_single_bit(width) || width > sizeof run[0] || values.size() != run.size() * width) return false;
    record.remove_prefix(1 + values.size());
    is_rounded_ |= is_floating;
    fits &= is_floating ? add_floating(values, form - kFloating, sign, run) : add_exactly({width, values}, sign, run);
    return true;
  });
  if (!is_sound) return bad_record();
  return fits ? Result<>() : beyond_64_bits();
}

void TopCells::clear() {
  std::ranges::fill(cells_, 0);
  is_rounded_ = false;
}

void TopCells::write(Bytes& out, bool fine) const {
  TH_CHECK(!is_rounded_);
  for_each_run(*layout_, cells(), [&](std::span<const std::int64_t> run, bool are_buckets) {
    const Extremes range = extremes_of(run);
    if (fine || !are_buckets || range.lowest < 0) return append_exactly(run, range, out), true;
    const std::size_t form = out.size();
    out.push_back(0);
    const std::uint32_t shift = append_floating(run, out);
    out[form] = static_cast<char>(kFloating + shift);
    return true;
  });
}

}  // namespace th::sums

#include "partial/tally_sum.h"

#include <absl/container/fixed_array.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "partial/merged.h"

namespace th {
namespace {

constexpr std::uint32_t kNone = UINT32_MAX;
// Up to this many keys on each side, comparing them all beats hashing.
constexpr std::size_t kFewKeys = 16;

using Scratch = absl::FixedArray<char, 1024>;

// Where the further rows go. The sum has the rows of the base, and then the keys that it lacks.
struct Placement {
  Placement(const abi::TallyView& base, const abi::TallyView& further) : places(further.size()) {
    std::max(base.size(), further.size()) <= kFewKeys ? compare(base, further) : hash(base, further);
    size = base.size() + newcomers.size();
  }

  void compare(const abi::TallyView& base, const abi::TallyView& further) {
    for (std::uint32_t row = 0; row < places.size(); ++row) {
      const auto is_at = [&](const abi::TallyView& tally, std::uint32_t at) {
        return further.header.key_kind == abi::KeyKind::bytes ? tally.bytes_key(at) == further.bytes_key(row)
                                                              : tally.keys.narrow(at) == further.keys.narrow(row);
      };
      std::uint32_t& place = places[row] = 0;
      while (place < base.size() && !is_at(base, place)) ++place;
      if (place < base.size()) continue;
      while (place < base.size() + newcomers.size() && !is_at(further, newcomers[place - base.size()])) ++place;
      if (place == base.size() + newcomers.size()) newcomers.push_back(row);
    }
  }

  // Only the further keys go into a table.
  void hash(const abi::TallyView& base, const abi::TallyView& further) {
    KeySet keys(further.header.key_kind);
    keys.insert(further, places);
    TallyRows by_number(keys.size(), kNone);
    const KeySet::Matches shared = keys.find(base);
    for (std::size_t i = 0; i < shared.rows.size(); ++i) by_number[shared.numbers[i]] = shared.rows[i];
    TallyRows a_row(keys.size());
    for (std::uint32_t row = 0; row < places.size(); ++row) a_row[places[row]] = row;
    newcomers.resize(keys.size());
    std::uint32_t count = 0;
    for (std::uint32_t number = 0; number < by_number.size(); ++number) {
      const bool is_new = by_number[number] == kNone;
      newcomers[count] = a_row[number];
      by_number[number] = std::min(by_number[number], static_cast<std::uint32_t>(base.size()) + count);
      count += is_new ? 1 : 0;
    }
    newcomers.resize(count);
    for (std::uint32_t& place : places) place = by_number[place];
  }

  absl::FixedArray<std::uint32_t, 256> places;             // By further row.
  absl::InlinedVector<std::uint32_t, kFewKeys> newcomers;  // A further row for each new key.
  std::size_t size = 0;
};

// Calls `body` with a value of the type that has this width.
template <class Body>
auto with_type(std::uint8_t width, Body body) {
  if (width == 1) return body(std::int8_t{});
  if (width == 2) return body(std::int16_t{});
  return width == 4 ? body(std::int32_t{}) : body(std::int64_t{});
}

std::uint8_t width_for(abi::Magnitudes seen) {
  return seen.lows > INT32_MAX ? 8 : seen.lows > INT16_MAX ? 4 : seen.lows > INT8_MAX ? 2 : 1;
}

template <class T>
void store(char* cells, std::size_t row, T value) {
  std::memcpy(cells + row * sizeof value, &value, sizeof value);
}

template <class T>
void copy_as(const abi::Ints& ints, char* cells) {
  if (ints.width() == sizeof(T)) return void(std::ranges::copy(ints.bytes(), cells));
  for (std::size_t row = 0; row < ints.size(); ++row) store(cells, row, static_cast<T>(ints.narrow(row)));
}

void write_keys(TallyWriter& out, const abi::TallyHeader& header, const abi::TallyView& base,
                const abi::TallyView& further, const Placement& placement) {
  const std::size_t old = base.size();
  const std::size_t columns = base.columns.size();
  if (placement.newcomers.empty()) return out.tally(header, columns, old, base.keys, base.key_bytes);
  if (header.key_kind == abi::KeyKind::bytes) {
    return write_byte_keys(out, header, columns, placement.size, [&](std::size_t row) {
      return row < old ? base.bytes_key(row) : further.bytes_key(placement.newcomers[row - old]);
    });
  }
  // A guest that lists its rows gives eight bytes for any key.
  abi::Magnitudes seen;
  for (const std::uint32_t row : placement.newcomers) seen.note({further.keys.narrow(row)});
  const std::uint8_t width = std::max(base.keys.width(), width_for(seen));
  Scratch cells(placement.size * width);
  with_type(width, [&]<class T>(T /*type*/) {
    copy_as<T>(base.keys, cells.data());
    std::size_t place = old;
    for (const std::uint32_t row : placement.newcomers)
      store(cells.data(), place++, static_cast<T>(further.keys.narrow(row)));
  });
  out.tally(header, columns, placement.size, abi::Ints(width, {cells.data(), cells.size()}), {});
}

// False, with nothing written, if some value needs more than a T.
template <class T>
bool write_dense_as(TallyWriter& out, abi::Merge merge, const abi::Ints& base, const abi::Ints& further,
                    const Placement& placement) {
  using Limits = std::numeric_limits<T>;
  Scratch cells(placement.size * sizeof(T));
  copy_as<T>(base, cells.data());
  const T identity = merge == abi::Merge::sum ? 0 : merge == abi::Merge::min ? Limits::max() : Limits::min();
  for (std::size_t place = base.size(); place < placement.size; ++place) store(cells.data(), place, identity);
  for (std::size_t row = 0; row < placement.places.size(); ++row) {
    const std::int64_t value = further.narrow(row);
    T cell;
    std::memcpy(&cell, &cells[placement.places[row] * sizeof cell], sizeof cell);
    if (merge == abi::Merge::sum ? __builtin_add_overflow(cell, value, &cell) : !std::in_range<T>(value)) return false;
    if (merge != abi::Merge::sum) cell = static_cast<T>(combine(merge, cell, value));
    store(cells.data(), placement.places[row], cell);
  }
  out.column(merge, placement.size, abi::Ints(sizeof(T), {cells.data(), cells.size()}));
  return true;
}

Result<> write_dense(TallyWriter& out, abi::Merge merge, const abi::Ints& base, const abi::Ints& further,
                     const Placement& placement) {
  for (std::uint8_t width = base.width(); width <= 8 && further.width() <= 8; width *= 2) {
    const auto attempt = [&]<class T>(T /*type*/) { return write_dense_as<T>(out, merge, base, further, placement); };
    if (with_type(width, attempt)) return {};
  }
  std::vector<std::optional<Int128>> cells(placement.size);
  for (std::size_t row = 0; row < base.size(); ++row) cells[row] = base.wide(row).value();
  for (std::size_t row = 0; row < further.size(); ++row) {
    std::optional<Int128>& cell = cells[placement.places[row]];
    const Int128 value = further.wide(row).value();
    if (!in_range(cell.emplace(cell ? combine(merge, *cell, value) : value))) return out_of_range();
  }
  out.column(merge, cells.size(), [&](std::size_t row) { return abi::Wide::of(cells[row].value_or(0)); });
  return {};
}

// As in MergedTally, a repeated key counts once and a sum of zero has no entry.
Result<> write_sparse(TallyWriter& out, const abi::ColumnView& base, const abi::ColumnView& further,
                      const Placement& placement) {
  TallyRows sources(placement.size, kNone);
  for (auto row = static_cast<std::uint32_t>(placement.places.size()); row-- > 0;) sources[placement.places[row]] = row;
  const abi::Merge merge = base.header.merge;
  bool fits = true;
  out.sparse_column(merge, placement.size, [&](std::size_t place, auto emit) {
    using Extent = std::pair<std::size_t, std::size_t>;
    auto [old, old_end] = place < base.ends.size() ? base.ends.extent(place) : Extent();
    for (auto [next, end] = sources[place] != kNone ? further.ends.extent(sources[place]) : Extent(); next < end;
         ++next) {
      const std::int64_t index = further.indexes.narrow(next);
      Int128 value = further.values.wide(next).value();
      for (; old < old_end && base.indexes.narrow(old) < index; ++old)
        emit(base.indexes.narrow(old), base.values.wide(old));
      if (old < old_end && base.indexes.narrow(old) == index)
        value = combine(merge, value, base.values.wide(old++).value());
      fits = fits && in_range(value);
      if (value != 0 || merge != abi::Merge::sum) emit(index, abi::Wide::of(value));
    }
    for (; old < old_end; ++old) emit(base.indexes.narrow(old), base.values.wide(old));
  });
  return fits ? Result<>() : out_of_range();
}

}  // namespace

Result<abi::TallyHeader> common_header(const abi::TallyView& base, const abi::TallyView& further) {
  const auto fields = [](const abi::TallyHeader& of) { return std::tie(of.name, of.key_kind, of.ranking, of.keep); };
  if (fields(base.header) == fields(further.header) &&
      std::ranges::equal(base.columns, further.columns, {}, &abi::ColumnView::header, &abi::ColumnView::header)) {
    return further.header;
  }
  MergedTally layout(base);
  TH_TRY(layout.expect(base));
  TH_TRY(layout.expect(further));
  abi::TallyHeader header = layout.header();
  header.name = further.header.name;  // The layout has its own copy, which ends here.
  return header;
}

Result<> write_sum(TallyWriter& out, const abi::TallyView& base, const abi::TallyView& further) {
  const abi::TallyHeader header = TH_TRY(common_header(base, further));
  const Placement placement(base, further);
  write_keys(out, header, base, further, placement);
  for (std::size_t at = 0; at < base.columns.size(); ++at) {
    const abi::ColumnView& column = base.columns[at];
    TH_TRY(column.header.sparse
               ? write_sparse(out, column, further.columns[at], placement)
               : write_dense(out, column.header.merge, column.values, further.columns[at].values, placement));
  }
  return {};
}

}  // namespace th

#pragma once

// The bytes of a partial, as guests write, hosts merge and reducers read them (docs/internals/formats/partials.md).
//
// A partial is a list of named tallies. A tally has distinct keys, in any order, and columns of integers that merge by
// sum, minimum or maximum. Everything else (scalars, float sums, sketches, lists) is built from these by the SDK.

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "tallyhost/abi/codec.h"
#include "tallyhost/abi/layout.h"

namespace tallyhost::abi {

__extension__ using Int128 = __int128;

inline constexpr std::uint32_t kPartialVersion = 1;

// A 128-bit integer, low + carry * 2^64, that costs one 64-bit addition until it overflows.
struct Wide {
  std::int64_t low = 0;
  std::int64_t carry = 0;

  static Wide of(Int128 value) {
    const auto low = static_cast<std::int64_t>(value);
    return {low, static_cast<std::int64_t>((value - low) >> 64)};
  }
  Int128 value() const { return Int128{carry} * (Int128{1} << 64) + low; }

  void add(std::int64_t amount) {
    if (__builtin_add_overflow(low, amount, &low)) [[unlikely]] {
      carry += amount < 0 ? -1 : 1;
    }
  }
  void add(Wide other) {
    add(other.low);
    carry += other.carry;
  }

  bool operator==(const Wide&) const = default;
  bool operator<(const Wide& other) const { return carry != other.carry ? carry < other.carry : low < other.low; }
};

// Little-endian signed integers of 1, 2, 4, 8 or 16 (a Wide) bytes each, at any alignment. A view.
class Ints {
 public:
  Ints() = default;
  Ints(std::uint8_t width, std::string_view bytes) : bytes_(bytes), width_(width) {}

  std::uint8_t width() const { return width_; }
  std::string_view bytes() const { return bytes_; }
  std::size_t size() const { return bytes_.size() >> std::countr_zero(width_); }

  // Calls `body` once with a function from index to value: an int64, or an Int128 if the width is 16.
  template <class Body>
  decltype(auto) visit(Body&& body) const {
    if (width_ == 1) return body(reader<std::int8_t>());
    if (width_ == 2) return body(reader<std::int16_t>());
    if (width_ == 4) return body(reader<std::int32_t>());
    if (width_ == 8) return body(reader<std::int64_t>());
    return body([wide = reader<Wide, Wide>()](std::size_t i) { return wide(i).value(); });
  }

  Wide wide(std::size_t i) const { return width_ == 16 ? reader<Wide, Wide>()(i) : Wide{narrow(i)}; }
  // Only for a width of up to 8.
  std::int64_t narrow(std::size_t i) const {
    if (width_ == 4) return reader<std::int32_t>()(i);
    if (width_ == 8) return reader<std::int64_t>()(i);
    return width_ == 2 ? reader<std::int16_t>()(i) : reader<std::int8_t>()(i);
  }
  // For offsets that hold where each item ends: where item i starts and ends.
  std::pair<std::size_t, std::size_t> extent(std::size_t i) const {
    return {i == 0 ? 0 : static_cast<std::size_t>(narrow(i - 1)), static_cast<std::size_t>(narrow(i))};
  }

 private:
  template <class Stored, class Value = std::int64_t>
  struct Load {
    const char* data;
    Value operator()(std::size_t i) const {
      Stored value;
      std::memcpy(&value, data + i * sizeof value, sizeof value);
      return value;
    }
  };
  template <class Stored, class Value = std::int64_t>
  Load<Stored, Value> reader() const {
    return {bytes_.data()};
  }

  std::string_view bytes_;
  std::uint8_t width_ = 1;
};

struct TallyHeader {
  std::string_view name;
  KeyKind key_kind = KeyKind::integer;
  Ranking ranking = Ranking::none;
  std::uint32_t keep = kKeepAll;
};

struct ColumnView {
  ColumnHeader header;
  Ints ends;     // Sparse only: where each key's entries end.
  Ints indexes;  // Sparse only.
  Ints values;
};

struct TallyView {
  TallyHeader header;
  Ints keys;  // The keys, or where each ends in key_bytes.
  std::string_view key_bytes;
  std::vector<ColumnView> columns;

  std::size_t size() const { return keys.size(); }
  std::string_view bytes_key(std::size_t row) const {
    const auto [begin, end] = keys.extent(row);
    return key_bytes.substr(begin, end - begin);
  }
};

// Finds how many bytes a set of values needs.
struct Magnitudes {
  std::int64_t lows = 0;
  std::int64_t carries = 0;

  void note(Wide value) {
    lows |= value.low ^ (value.low >> 63);
    carries |= value.carry;
  }
};

// Streams a partial to `Sink`, a function of a string_view. Call tally() for each tally, then column() for each of its
// columns. Values come from functions of an index, which return an int64 or a Wide, or from Ints. Knowing
// their Magnitudes saves a pass.
template <class Sink>
class PartialWriter {
 public:
  PartialWriter(std::size_t tallies, Sink sink) : sink_(std::move(sink)) { small(kPartialVersion, tallies); }

  template <class Key>
  void tally(const TallyHeader& header, std::size_t columns, std::size_t rows, Key key, std::string_view key_bytes,
             std::optional<Magnitudes> known = {}) {
    text(header.name);
    small(header.key_kind, header.ranking, header.keep, columns);
    ints(rows, key, known);
    text(key_bytes);
  }

  template <class Value>
  void column(Merge merge, std::size_t rows, Value value, std::optional<Magnitudes> known = {}) {
    small(merge, false);
    ints(rows, value, known);
  }

  // `entries(row, emit)` calls emit(index, value) for each entry of that key.
  template <class Entries>
  void sparse_column(Merge merge, std::size_t rows, Entries entries) {
    std::vector<std::int64_t> ends;
    std::vector<std::pair<std::int64_t, Wide>> all;
    for (std::size_t row = 0; row < rows; ++row) {
      entries(row, [&](std::int64_t index, Wide value) { all.emplace_back(index, value); });
      ends.push_back(static_cast<std::int64_t>(all.size()));
    }
    small(merge, true);
    ints(rows, [&](std::size_t i) { return ends[i]; });
    ints(all.size(), [&](std::size_t i) { return all[i].first; });
    ints(all.size(), [&](std::size_t i) { return all[i].second; });
  }

 private:
  // None of the values is signed.
  template <class... Values>
  [[gnu::noinline]] void small(Values... values) {
    std::array<char, kMostVarintBytes * sizeof...(Values)> bytes;
    char* end = bytes.data();
    ((end = put_varint(end, static_cast<std::uint64_t>(values))), ...);
    sink_(std::string_view(bytes.data(), end));
  }

  void text(std::string_view bytes) {
    small(bytes.size());
    if (!bytes.empty()) sink_(bytes);
  }

  void ints(std::size_t count, const Ints& values, std::optional<Magnitudes> /*known*/) {
    small(values.width(), count);
    sink_(values.bytes());
  }

  template <class Get>
  void ints(std::size_t count, Get get, std::optional<Magnitudes> known = {}) {
    Magnitudes seen = known.value_or(Magnitudes{});
#pragma clang loop vectorize(disable) unroll(disable)
    for (std::size_t i = known ? count : 0; i < count; ++i) seen.note(Wide{get(i)});
    if (seen.carries != 0) return pack<Wide>(count, get);
    if (seen.lows > INT32_MAX) return pack<std::int64_t>(count, get);
    if (seen.lows > INT16_MAX) return pack<std::int32_t>(count, get);
    return seen.lows > INT8_MAX ? pack<std::int16_t>(count, get) : pack<std::int8_t>(count, get);
  }

  template <class Stored, class Get>
  void pack(std::size_t count, Get get) {
    constexpr std::size_t kPieceBytes = 8192;
    small(sizeof(Stored), count);
    std::array<char, kPieceBytes> piece;
    for (std::size_t done = 0; done < count;) {
      const std::size_t size = std::min(count - done, kPieceBytes / sizeof(Stored));
#pragma clang loop vectorize(disable) unroll(disable)
      for (std::size_t i = 0; i < size; ++i) {
        const Wide value{get(done + i)};
        std::memcpy(&piece[i * sizeof(Stored)], &value, sizeof(Stored));  // The low bytes come first.
      }
      sink_(std::string_view(piece.data(), size * sizeof(Stored)));
      done += size;
    }
  }

  Sink sink_;
};

// Checks untrusted bytes so that every index into the views is in bounds. Repeated keys are not looked for.
class PartialReader {
 public:
  // Empty bytes are a partial without tallies. The views point into `bytes`.
  [[gnu::noinline]] static std::optional<std::vector<TallyView>> read(std::string_view bytes) {
    std::vector<TallyView> tallies;
    if (!read(bytes, tallies)) return std::nullopt;
    return tallies;
  }

  // The same, into views whose memory is used again.
  static bool read(std::string_view bytes, std::vector<TallyView>& tallies) {
    PartialReader reader(bytes);
    if (!bytes.empty() && reader.in_.varint() != kPartialVersion) return false;
    const std::uint64_t count = bytes.empty() ? 0 : reader.in_.varint();
    if (count > kMaxTallies) return false;
    tallies.resize(static_cast<std::size_t>(count));
    for (TallyView& tally : tallies) {
      if (!reader.get(tally)) return false;
    }
    return reader.in_.ok() && reader.in_.rest().empty();
  }

 private:
  // Values stay within 2^110, so that sums over every host cannot overflow an Int128.
  static constexpr std::int64_t kMaxCarry = std::int64_t{1} << 46;

  explicit PartialReader(std::string_view bytes) : in_(bytes) {}

  bool get(TallyView& tally) {
    TallyHeader& header = tally.header;
    header = {in_.get<std::string_view>(), in_.get<KeyKind>(), in_.get<Ranking>(), in_.get<std::uint32_t>()};
    const std::uint64_t columns = in_.varint();
    if (header.key_kind > KeyKind::bytes || header.ranking > Ranking::spanning) return false;
    if (columns > kMaxTallyColumns || !get(tally.keys, 8)) return false;
    in_.get(tally.key_bytes);
    if (header.key_kind == KeyKind::bytes ? !are_ends(tally.keys, tally.key_bytes.size()) : !tally.key_bytes.empty()) {
      return false;
    }
    tally.columns.resize(static_cast<std::size_t>(columns));
    for (ColumnView& column : tally.columns) {
      if (!get(column, tally.size())) return false;
    }
    if (header.ranking == Ranking::none) return true;
    if (header.keep == 0 || columns == 0 || tally.columns[0].header.sparse) return false;
    return header.ranking == Ranking::local || tally.columns[0].header.merge == Merge::sum;
  }

  bool get(ColumnView& column, std::size_t rows) {
    column = {{in_.get<Merge>(), in_.get<bool>()}, {}, {}, {}};
    if (column.header.merge > Merge::max) return false;
    if (!column.header.sparse) return get(column.values, 16) && column.values.size() == rows;
    if (!get(column.ends, 8) || !get(column.indexes, 4) || !get(column.values, 16)) return false;
    if (column.ends.size() != rows || column.indexes.size() != column.values.size()) return false;
    if (!are_ends(column.ends, column.values.size())) return false;
    for (std::size_t row = 0; row < rows; ++row) {
      const auto [begin, end] = column.ends.extent(row);
      for (std::size_t i = begin + 1; i < end; ++i) {
        if (column.indexes.narrow(i - 1) >= column.indexes.narrow(i)) return false;
      }
    }
    return true;
  }

  bool get(Ints& ints, std::uint8_t widest) {
    const auto width = in_.get<std::uint8_t>();
    const auto count = in_.get<std::uint32_t>();
    if (!std::has_single_bit(width) || width > widest) return false;
    ints = Ints(width, in_.bytes(std::uint64_t{count} * width));
    for (std::size_t i = 0; width == 16 && i < ints.size(); ++i) {
      if (ints.wide(i).carry > kMaxCarry || ints.wide(i).carry < -kMaxCarry) return false;
    }
    return in_.ok();
  }

  static bool are_ends(const Ints& ends, std::size_t total) {
    std::int64_t last = 0;
    for (std::size_t i = 0; i < ends.size(); ++i) {
      if (ends.narrow(i) < last) return false;
      last = ends.narrow(i);
    }
    return static_cast<std::uint64_t>(last) == total;
  }

  Reader in_;
};

}  // namespace tallyhost::abi

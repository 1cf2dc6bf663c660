#include "partial/tallies.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

namespace th {
namespace {

// Puts the items nearly in descending order of value, and drops most of those beyond the best `count`. It counts them
// into classes of about equal ratio, since comparisons would be mispredicted. Returns the size of the largest class.
template <class Item, class ValueOf>
std::uint32_t rank_roughly(std::vector<Item>& items, std::size_t count, ValueOf value_of) {
  constexpr std::size_t kMostClasses = 1024;
  constexpr std::uint32_t kTwelveOctaves = 12 << 23;
  // The bits of a float rise with its value.
  absl::FixedArray<std::uint32_t, kMostClasses> grades(items.size());
  std::uint32_t top = 0;
  std::uint32_t low = UINT32_MAX;
  for (std::size_t i = 0; i < items.size(); ++i) {
    grades[i] = std::bit_cast<std::uint32_t>(std::max(static_cast<float>(value_of(items[i])), 0.0F));
    top = std::max(top, grades[i]);
    low = std::min(low, grades[i]);
  }
  const std::uint32_t spread = std::min(top - low, kTwelveOctaves);
  const auto shift = std::bit_width(spread / std::min(4 * items.size(), kMostClasses));
  absl::FixedArray<std::uint32_t, kMostClasses> starts((spread >> shift) + 1, 0);
  for (std::uint32_t& grade : grades) ++starts[grade = std::min(top - grade, spread) >> shift];

  std::uint32_t kept = 0;
  std::uint32_t largest = 0;
  std::uint32_t next = 0;
  for (std::uint32_t& start : starts) {
    const std::uint32_t size = std::exchange(start, next);
    const std::uint32_t wanted = next < count ? size : 0;
    kept += wanted;
    largest = std::max(largest, wanted);
    next += size;
  }
  std::vector<Item> ranked(items.size());
  for (std::size_t i = 0; i < items.size(); ++i) ranked[starts[grades[i]]++] = items[i];
  ranked.resize(kept);
  items = std::move(ranked);
  return largest;
}

// A score that at least `count` rows reach, and not many more: about the count-th best among the maxima of twice as
// many interleaved groups of rows. Finding those takes no branches.
template <class Value, class Score>
Value low_bar(std::size_t size, std::size_t count, Score score) {
  const std::size_t groups = (2 * count + 31) / 16 * 16;
  std::vector<Value> maxima(groups);
  for (std::size_t row = 0; row < groups; ++row) maxima[row] = static_cast<Value>(score(row));
  for (std::size_t first = groups; first + groups <= size; first += groups) {
    Value* __restrict const most = maxima.data();
    for (std::size_t i = 0; i < groups; ++i) most[i] = std::max(most[i], static_cast<Value>(score(first + i)));
  }
  rank_roughly(maxima, count, std::identity());
  return std::ranges::min(maxima);
}

template <class Value, class Score>
TallyRows rows_reaching(std::uint32_t size, Value bar, Score score) {
  constexpr std::uint32_t kBlock = 16;
  TallyRows rows(std::min(size, 512U) + kBlock);
  std::size_t found = 0;
  for (std::uint32_t first = 0; first < size; first += kBlock) {
    if (first + kBlock <= size) {
      int reach = 0;
#pragma clang loop unroll(disable)
      for (std::size_t i = 0; i < kBlock; ++i) reach += static_cast<Value>(score(first + i)) >= bar ? 1 : 0;
      if (reach == 0) continue;
    }
    if (found + kBlock > rows.size()) rows.resize(2 * rows.size());
    for (std::uint32_t row = first; row < std::min(size, first + kBlock); ++row) {
      rows[found] = row;
      found += static_cast<Value>(score(row)) >= bar ? 1 : 0;
    }
  }
  rows.resize(found);
  return rows;
}

// Every score fits a Value. A narrow one lets the compiler compare several at once.
template <class Value, class Score>
TallyRows select_best(const abi::TallyView& tally, std::size_t count, Score score) {
  static_assert(std::numeric_limits<Value>::is_specialized);
  constexpr std::uint32_t kMostInserted = 24;
  struct Candidate {
    Value value;
    std::uint32_t row;
  };
  const auto better = [&](const Candidate& a, const Candidate& b) {
    return a.value != b.value ? a.value > b.value : key_less(tally, a.row, b.row);
  };
  const auto size = static_cast<std::uint32_t>(tally.size());
  TallyRows rows =
      size / 4 > count + 16 ? rows_reaching(size, low_bar<Value>(size, count, score), score) : all_rows(tally);
  std::vector<Candidate> kept(rows.size());
  for (std::size_t i = 0; i < rows.size(); ++i) kept[i] = {static_cast<Value>(score(rows[i])), rows[i]};
  rows.resize(std::min(count, rows.size()));
  if (rank_roughly(kept, count, [](const Candidate& each) { return each.value; }) > kMostInserted) {
    const auto end = kept.begin() + std::ssize(rows);
    std::ranges::nth_element(kept, end, better);
    std::sort(kept.begin(), end, better);
  } else {
    for (std::size_t i = 1; i < kept.size(); ++i) {
      for (std::size_t at = i; at > 0 && better(kept[at], kept[at - 1]); --at) std::swap(kept[at], kept[at - 1]);
    }
  }
  for (std::size_t i = 0; i < rows.size(); ++i) rows[i] = kept[i].row;
  return rows;
}

// Calls `write` with a function that gives the value of the i-th of the rows, and has no test of the width.
template <class Write>
void with_values_at(const abi::Ints& values, std::span<const std::uint32_t> rows, Write write) {
  values.visit([&](auto value) { write([value, rows](std::size_t i) { return abi::Wide::of(value(rows[i])); }); });
}

void write_sparse(TallyWriter& out, const abi::ColumnView& column, std::span<const std::uint32_t> rows) {
  out.sparse_column(column.header.merge, rows.size(), [&](std::size_t i, auto emit) {
    for (auto [entry, end] = column.ends.extent(rows[i]); entry < end; ++entry) {
      emit(column.indexes.narrow(entry), column.values.wide(entry));
    }
  });
}

}  // namespace

Result<std::vector<abi::TallyView>> read_tallies(std::string_view bytes) {
  std::vector<abi::TallyView> views;
  TH_TRY(read_tallies(bytes, views));
  return views;
}

Result<> read_tallies(std::string_view bytes, std::vector<abi::TallyView>& views) {
  if (abi::PartialReader::read(bytes, views)) return {};
  return fail(Code::failed, "malformed_partial", "a function output a malformed partial");
}

std::optional<abi::TallyView> read_key_list(std::string_view bytes, abi::KeyKind kind, std::size_t columns) {
  auto views = abi::PartialReader::read(bytes);
  if (!views || views->size() != 1) return std::nullopt;
  abi::TallyView& list = views->front();
  if (list.header.key_kind != kind || list.columns.size() != columns) return std::nullopt;
  if (std::ranges::any_of(list.columns, [](const auto& column) { return column.header.sparse; })) return std::nullopt;
  return std::move(list);
}

Bytes key_list_of(const abi::TallyView& tally, std::span<const std::uint32_t> rows) {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write_keys(out, {.key_kind = tally.header.key_kind}, 0, tally, rows);
  return bytes;
}

Result<std::shared_ptr<const Tallies>> Tallies::read(Bytes bytes) {
  // It is counted by its size.
  if (bytes.capacity() > std::max(1_MiB, bytes.size() + bytes.size() / 8)) bytes.shrink_to_fit();
  auto tallies = std::make_shared<Tallies>();
  tallies->bytes_ = std::move(bytes);
  tallies->views_ = TH_TRY(read_tallies(tallies->bytes_));
  return tallies;
}

Footprint Footprint::of(std::span<const abi::TallyView> tallies) {
  Footprint total;
  for (const abi::TallyView& tally : tallies) {
    total.keys += tally.size();
    total.bytes += tally.size() * (kKeyBytes + kValueBytes * tally.columns.size()) + tally.key_bytes.size();
    for (const abi::ColumnView& column : tally.columns) total.bytes += kEntryBytes * column.indexes.size();
  }
  return total;
}

Result<> Footprint::check(const abi::Budget& budget) const {
  if (keys > budget.keys) {
    return fail(Code::budget, "keys", "a partial has {} keys, and the cap is {}", keys, budget.keys);
  }
  if (bytes > budget.partial_bytes) {
    return fail(Code::budget, "partial_bytes", "a partial takes {} bytes, and the cap is {}", bytes,
                budget.partial_bytes);
  }
  return {};
}

std::uint64_t encoded_bytes(const abi::TallyView& tally) {
  const auto bytes = [](const abi::Ints& ints) { return ints.size() * ints.width(); };
  std::uint64_t total = bytes(tally.keys) + tally.key_bytes.size();
  for (const abi::ColumnView& column : tally.columns) {
    total += bytes(column.ends) + bytes(column.indexes) + bytes(column.values);
  }
  return total;
}

std::size_t rows_within(const abi::TallyView& tally, std::span<const std::uint32_t> rows, std::uint64_t most_bytes) {
  if (encoded_bytes(tally) <= most_bytes) return rows.size();
  std::uint64_t total = 0;
  for (std::size_t count = 0; count < rows.size(); ++count) {
    total += tally.keys.width();
    if (tally.header.key_kind == abi::KeyKind::bytes) total += tally.bytes_key(rows[count]).size();
    for (const abi::ColumnView& column : tally.columns) {
      if (column.header.sparse) {
        const auto [begin, end] = column.ends.extent(rows[count]);
        total += column.ends.width() + (end - begin) * (column.indexes.width() + column.values.width());
      } else {
        total += column.values.width();
      }
    }
    if (total > most_bytes) return count;
  }
  return rows.size();
}

std::uint64_t bytes_per_key(const abi::TallyView& tally) {
  return encoded_bytes(tally) / std::max<std::size_t>(tally.size(), 1) + 1;
}

bool key_less(const abi::TallyView& tally, std::uint32_t a, std::uint32_t b) {
  if (tally.header.key_kind == abi::KeyKind::bytes) return tally.bytes_key(a) < tally.bytes_key(b);
  return tally.keys.narrow(a) < tally.keys.narrow(b);
}

TallyRows best_rows(const abi::TallyView& tally, std::size_t count) {
  if (count == 0 || tally.size() == 0) return {};
  const abi::Ints& scores = tally.columns[0].values;
  if (const abi::Merge merge = tally.columns[0].header.merge; scores.width() == sizeof(abi::Wide)) {
    return select_best<Int128>(tally, count,
                               [&](std::size_t row) { return abi::rank_of(merge, scores.wide(row)).value(); });
  }
  return scores.visit([&](auto score) {
    using Value = decltype(score(0));
    return scores.width() <= 4 ? select_best<std::int32_t>(tally, count, score)
                               : select_best<Value>(tally, count, score);
  });
}

TallyRows all_rows(const abi::TallyView& tally) { return first_rows(tally.size()); }

TallyRows first_rows(std::size_t count) {
  TallyRows rows(count);
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

TallyRows highest(TallyRows rows, std::span<const Int128> values, std::size_t count) {
  count = std::min(count, rows.size());
  if (count == 0) return {};
  std::ranges::nth_element(rows, rows.begin() + static_cast<std::ptrdiff_t>(count - 1), std::greater(),
                           [values](std::uint32_t row) { return values[row]; });
  rows.resize(count);
  return rows;
}

void write_keys(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns, const abi::TallyView& from,
                std::span<const std::uint32_t> rows) {
  if (header.key_kind == abi::KeyKind::integer) {
    return with_values_at(from.keys, rows, [&](auto key) { out.tally(header, columns, rows.size(), key, {}); });
  }
  write_byte_keys(out, header, columns, rows.size(), [&](std::size_t i) { return from.bytes_key(rows[i]); });
}

void write_all(TallyWriter& out, const abi::TallyView& tally) {
  out.tally(tally.header, tally.columns.size(), tally.size(), tally.keys, tally.key_bytes);
  for (const abi::ColumnView& column : tally.columns) {
    column.header.sparse ? write_sparse(out, column, all_rows(tally))
                         : out.column(column.header.merge, tally.size(), column.values);
  }
}

void write_rows(TallyWriter& out, const abi::TallyView& tally, std::span<const std::uint32_t> rows) {
  write_keys(out, tally.header, tally.columns.size(), tally, rows);
  for (const abi::ColumnView& column : tally.columns) {
    column.header.sparse
        ? write_sparse(out, column, rows)
        : with_values_at(column.values, rows, [&](auto value) { out.column(column.header.merge, rows.size(), value); });
  }
}

}  // namespace th

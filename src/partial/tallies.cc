#include "partial/tallies.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace th {
namespace {

bool key_less(const abi::TallyView& tally, std::uint32_t a, std::uint32_t b) {
  if (tally.header.key_kind == abi::KeyKind::bytes) return tally.bytes_key(a) < tally.bytes_key(b);
  return tally.keys.narrow(a) < tally.keys.narrow(b);
}

// A score that at least `count` rows reach, and not many more: the count-th best among the maxima of twice as many
// interleaved groups of rows. Finding those takes no branches.
template <class Value, class Score>
Value low_bar(std::size_t size, std::size_t count, Score score) {
  const std::size_t groups = 2 * count + 16;
  std::vector<Value> maxima(groups);
  for (std::size_t row = 0; row < groups; ++row) maxima[row] = static_cast<Value>(score(row));
  for (std::size_t first = groups; first + groups <= size; first += groups) {
    Value* __restrict const most = maxima.data();
    for (std::size_t i = 0; i < groups; ++i) most[i] = std::max(most[i], static_cast<Value>(score(first + i)));
  }
  std::ranges::nth_element(maxima, maxima.begin() + static_cast<std::ptrdiff_t>(count - 1), std::greater());
  return maxima[count - 1];
}

// Every score fits a Value. A narrow one lets the compiler compare several at once.
template <class Value, class Score>
TallyRows select_best(const abi::TallyView& tally, std::size_t count, Score score) {
  static_assert(std::numeric_limits<Value>::is_specialized);
  constexpr std::uint32_t kBlock = 16;
  struct Candidate {
    Value value;
    std::uint32_t row;
  };
  const auto better = [&](const Candidate& a, const Candidate& b) {
    return a.value != b.value ? a.value > b.value : key_less(tally, a.row, b.row);
  };
  const auto size = static_cast<std::uint32_t>(tally.size());
  const Value bar = size / 4 > count + kBlock ? low_bar<Value>(size, count, score) : std::numeric_limits<Value>::min();
  std::vector<Candidate> kept;
  kept.reserve(std::min<std::size_t>(size, 2 * count));
  for (std::size_t first = 0; first < size; first += kBlock) {
    if (first + kBlock <= size) {
      int reach = 0;
#pragma clang loop unroll(disable)
      for (std::size_t i = 0; i < kBlock; ++i) reach += static_cast<Value>(score(first + i)) >= bar ? 1 : 0;
      if (reach == 0) continue;
    }
    for (auto row = static_cast<std::uint32_t>(first); row < std::min<std::size_t>(size, first + kBlock); ++row) {
      if (score(row) >= bar) kept.push_back({static_cast<Value>(score(row)), row});
    }
  }
  if (kept.size() > count) {
    std::ranges::nth_element(kept, kept.begin() + static_cast<std::ptrdiff_t>(count), better);
    kept.resize(count);
  }
  std::ranges::sort(kept, better);
  TallyRows rows(kept.size());
  std::ranges::transform(kept, rows.begin(), &Candidate::row);
  return rows;
}

void write_keys(TallyWriter& out, const abi::TallyView& tally, std::span<const std::uint32_t> rows) {
  if (tally.header.key_kind == abi::KeyKind::integer) {
    const auto key = [&](std::size_t i) { return tally.keys.narrow(rows[i]); };
    return out.tally(tally.header, tally.columns.size(), rows.size(), key, {});
  }
  const auto key = [&](std::size_t i) { return tally.bytes_key(rows[i]); };
  write_byte_keys(out, tally.header, tally.columns.size(), rows.size(), key);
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

Result<std::shared_ptr<const Tallies>> Tallies::read(Bytes bytes) {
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

std::uint64_t bytes_per_key(const abi::TallyView& tally) {
  const auto bytes = [](const abi::Ints& ints) { return ints.size() * ints.width(); };
  std::uint64_t total = bytes(tally.keys) + tally.key_bytes.size();
  for (const abi::ColumnView& column : tally.columns) {
    total += bytes(column.ends) + bytes(column.indexes) + bytes(column.values);
  }
  return total / std::max<std::size_t>(tally.size(), 1) + 1;
}

TallyRows best_rows(const abi::TallyView& tally, std::size_t count) {
  if (count == 0) return {};
  const abi::Ints& scores = tally.columns[0].values;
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

void write_rows(TallyWriter& out, const abi::TallyView& tally, std::span<const std::uint32_t> rows) {
  write_keys(out, tally, rows);
  for (const abi::ColumnView& column : tally.columns) {
    if (!column.header.sparse) {
      out.column(column.header.merge, rows.size(), [&](std::size_t i) { return column.values.wide(rows[i]); });
      continue;
    }
    out.sparse_column(column.header.merge, rows.size(), [&](std::size_t i, auto emit) {
      for (auto [entry, end] = column.ends.extent(rows[i]); entry < end; ++entry) {
        emit(column.indexes.narrow(entry), column.values.wide(entry));
      }
    });
  }
}

}  // namespace th

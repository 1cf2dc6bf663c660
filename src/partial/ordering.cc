#include "partial/ordering.h"

#include <algorithm>
#include <array>

#include "partial/sieve.h"

namespace th {
namespace {

Int128 value_at(const abi::ColumnView& column, std::size_t row) {
  return abi::value_of(column.header.merge, column.values.wide(row));
}

}  // namespace

Result<> check_ordering(const abi::Ordering& ordering, const abi::TallyView& tally) {
  if (tally.header.ranking != abi::Ranking::none) {
    return fail(Code::failed, "function_trapped",
                "partition() calls keep() on {}, which rank() has declared: leave that to rank()", tally.header.name);
  }
  const auto is_dense = [&](std::uint32_t at) { return at < tally.columns.size() && !tally.columns[at].header.sparse; };
  const auto is_sum = [&](std::uint32_t at) { return tally.columns[at].header.merge == abi::Merge::sum; };
  const auto fits = [&](const abi::Condition& each) {
    return is_dense(each.column) && each.compare <= abi::Compare::ge;
  };
  const auto adds_up = [&](std::uint32_t at) { return is_dense(at) && is_sum(at); };
  if ((is_census(ordering) && !std::ranges::all_of(first_rows(tally.columns.size()), adds_up)) ||
      ordering.formula > abi::Formula::ratio || !is_dense(ordering.first) || !is_dense(ordering.second) ||
      !std::ranges::all_of(ordering.conditions, fits) ||
      (ordering.formula != abi::Formula::first && !(is_sum(ordering.first) && is_sum(ordering.second))) ||
      (!ordering.group.empty() && tally.header.key_kind != abi::KeyKind::bytes)) {
    return fail(Code::failed, "bad_plan", "a plan's ordering does not fit its tally");
  }
  return {};
}

Groups::Groups(std::span<const abi::KeyPart> parts, const abi::TallyView& tally) {
  if (parts.empty()) {
    names_.insert(std::string_view());
    return;
  }
  // Groups are usually few, with short names such as a country's. A name that fits a word is then hashed only once.
  struct Recent {
    std::uint64_t word = 0;
    std::uint32_t size = UINT32_MAX;
    std::uint32_t group = 0;
  };
  constexpr int kRecentBits = 10;
  std::array<Recent, 1 << kRecentBits> recent;
  const char* const end = tally.key_bytes.data() + tally.key_bytes.size();
  by_row_.resize(tally.size());
  for (std::size_t row = 0; row < by_row_.size(); ++row) {
    const std::string_view name = abi::group_of(parts, tally.bytes_key(row));
    std::uint64_t word = 0;
    if (name.size() - 1 >= sizeof word || end - name.data() < std::ptrdiff_t{sizeof word}) {
      by_row_[row] = names_.insert(name);
      continue;
    }
    std::memcpy(&word, name.data(), sizeof word);
    word <<= 8 * (sizeof word - name.size());
    Recent& seen = recent[(word ^ word >> 32) * 0x9e3779b97f4a7c15 >> (64 - kRecentBits)];
    if (seen.word != word || seen.size != name.size()) {
      seen = {word, static_cast<std::uint32_t>(name.size()), names_.insert(name)};
    }
    by_row_[row] = seen.group;
  }
}

std::uint64_t Groups::size_bytes() const {
  constexpr std::uint64_t kIndexBytesPerName = 64;
  return by_row_.size() * sizeof by_row_[0] + names_.bytes().size() + names_.size() * kIndexBytesPerName;
}

std::vector<std::vector<Contender>> best_of_groups(const abi::TallyView& tally, const abi::Ordering& ordering,
                                                   const Groups& groups, std::uint32_t count,
                                                   std::span<const std::uint32_t> hidden) {
  const auto better = [&](const Contender& a, const Contender& b) {
    const auto order = a.score <=> b.score;
    return std::is_neq(order) ? std::is_gt(order) : key_less(tally, a.row, b.row);
  };
  const abi::ColumnView& first = tally.columns[ordering.first];
  const abi::ColumnView& second = tally.columns[ordering.second];
  std::vector<std::vector<Contender>> heaps(groups.size());
  if (count == 0) return heaps;
  std::vector<disclosure::Sieve> sieves(groups.size(), sieve_at(ordering, {}));
  sift(tally, groups, sieves, hidden, [&](std::uint32_t row) {
    const auto holds = [&](const abi::Condition& each) {
      return abi::passes(each, value_at(tally.columns[each.column], row));
    };
    if (!std::ranges::all_of(ordering.conditions, holds)) return;
    const Contender contender{abi::score_of(ordering, value_at(first, row), value_at(second, row)), row};
    std::vector<Contender>& heap = heaps[groups.of(row)];
    if (heap.size() == count) {
      if (!better(contender, heap.front())) return;
      std::ranges::pop_heap(heap, better);
      heap.pop_back();
    }
    heap.push_back(contender);
    std::ranges::push_heap(heap, better);
    if (heap.size() == count) sieves[groups.of(row)] = sieve_at(ordering, heap.front().score);
  });
  return heaps;
}

TallyRows rows_of(std::span<const std::vector<Contender>> groups) {
  TallyRows rows;
  for (const std::vector<Contender>& group : groups) {
    for (const Contender& contender : group) rows.push_back(contender.row);
  }
  return rows;
}

TallyRows winners_of(const abi::TallyView& tally, const abi::Ordering& ordering) {
  return rows_of(best_of_groups(tally, ordering, Groups(ordering.group, tally), ordering.keep));
}

Bytes census_of(const abi::TallyView& tally, const abi::Ordering& ordering) {
  const Groups groups(ordering.group, tally);
  const std::size_t count = tally.size() == 0 ? 0 : groups.size();
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  if (tally.header.key_kind == abi::KeyKind::bytes) {
    write_byte_keys(out, tally.header, tally.columns.size(), count, [&](auto group) { return groups.name(group); });
  } else {
    out.tally(tally.header, tally.columns.size(), count, [](auto /*group*/) { return std::int64_t{0}; }, {});
  }
  for (const abi::ColumnView& column : tally.columns) {
    std::vector<Int128> totals(count);
    for (std::size_t row = 0; row < tally.size(); ++row) {
      totals[groups.of(row)] += &column == tally.columns.data()
                                    ? 1
                                    : value_at(column, row) / std::max<Int128>(value_at(tally.columns[0], row), 1);
    }
    out.column(abi::Merge::sum, count, [&](std::size_t group) { return abi::Wide::of(totals[group]); });
  }
  return bytes;
}

}  // namespace th

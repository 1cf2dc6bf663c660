#include "query/run/sort.h"

#include <numeric>

#include "tallyhost/abi/rank.h"

namespace th::query {
namespace {

constexpr std::ptrdiff_t kRun = 256;

std::weak_ordering compare_values(const Relation& relation, SortKey key, Row a, Row b) {
  if (key.is_quotient) {
    static const auto* const kByRatio = new abi::Ordering{.formula = abi::Formula::ratio};
    const auto score_of = [&](Row row) {
      return abi::score_of(*kByRatio, relation[key.column + 1].cells[row], relation[key.column + 2].cells[row]);
    };
    const abi::Score one = score_of(a);
    const abi::Score other = score_of(b);
    if (one.denominator != 0 && other.denominator != 0) return one <=> other;
  }
  return compare_cells(relation[key.column], a, relation[key.column], b);
}

// A merge sort, so that the meter can stop it.
template <class Before>
Result<> sort_all(std::vector<Row>& rows, Before before, std::size_t keys, Work& work) {
  const auto at = [&](std::ptrdiff_t place) { return rows.begin() + std::min(place, std::ssize(rows)); };
  for (std::ptrdiff_t width = kRun; width == kRun || width / 2 < std::ssize(rows); width *= 2) {
    for (std::ptrdiff_t first = 0; first < std::ssize(rows); first += width) {
      width == kRun ? std::sort(at(first), at(first + width), before)
                    : std::inplace_merge(at(first), at(first + width / 2), at(first + width), before);
      TH_TRY(work.spend((at(first + width) - at(first)) * (keys + 1)));
    }
  }
  return {};
}

// With a heap whose top is the last of the best.
template <class Before>
Result<> keep_best(std::vector<Row>& rows, Before before, std::size_t most, Work& work) {
  const std::span<Row> best = std::span(rows).first(most);
  std::ranges::make_heap(best, before);
  for (const Row row : std::span(rows).subspan(most)) {
    TH_TRY(work.spend(1));
    if (!before(row, best.front())) continue;
    std::ranges::pop_heap(best, before);
    best.back() = row;
    std::ranges::push_heap(best, before);
    TH_TRY(work.spend(std::bit_width(most)));
  }
  rows.resize(most);
  return {};
}

}  // namespace

std::weak_ordering compare_rows(const Relation& relation, std::span<const SortKey> keys, Row a, Row b) {
  for (const SortKey key : keys) {
    const std::vector<std::uint8_t>& flags = relation[key.column].flags;
    if (flags[a] != flags[b]) return key.nulls_first ? flags[b] <=> flags[a] : flags[a] <=> flags[b];
    if (flags[a] != 0) continue;
    if (const auto order = compare_values(relation, key, a, b); order != 0) return key.descending ? 0 <=> order : order;
  }
  return std::weak_ordering::equivalent;
}

Result<std::vector<Row>> sorted_rows(const Relation& relation, std::span<const SortKey> keys, Work& work,
                                     std::uint64_t most) {
  for (const SortKey key : keys) TH_TRY(check_values(relation[key.column]));
  TH_TRY(work.hold(2 * sizeof(Row) * relation.rows));
  std::vector<Row> rows(most == 0 ? 0 : relation.rows);
  std::iota(rows.begin(), rows.end(), 0);
  const auto before = [&](Row a, Row b) {
    const std::weak_ordering order = compare_rows(relation, keys, a, b);
    return order != 0 ? order < 0 : a < b;
  };
  TH_TRY(work.spend(rows.size()));
  if (!std::ranges::is_sorted(rows, before)) {
    if (most < rows.size() / 8) TH_TRY(keep_best(rows, before, most, work));
    TH_TRY(sort_all(rows, before, keys.size(), work));
  }
  rows.resize(std::min(most, rows.size()));
  return rows;
}

std::vector<SortKey> first_columns(std::size_t count) {
  std::vector<SortKey> keys;
  keys.reserve(count);
  for (std::uint32_t column = 0; column < count; ++column) keys.push_back({column});
  return keys;
}

}  // namespace th::query

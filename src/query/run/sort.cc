#include "query/run/sort.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

#include "query/run/apart.h"
#include "tallyhost/abi/rank.h"

namespace th::query {
namespace {

constexpr std::ptrdiff_t kRun = 16384;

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

bool is_before(const Relation& relation, std::span<const SortKey> keys, Row a, Row b) {
  const std::weak_ordering order = compare_rows(relation, keys, a, b);
  return order != 0 ? order < 0 : a < b;
}

// A merge sort, so that the meter can stop it.
template <class Item, class Before>
Result<> sort_all(std::span<Item> rows, Before before, std::size_t keys, Work& work) {
  const auto at = [&](std::ptrdiff_t place) { return rows.begin() + std::min(place, std::ssize(rows)); };
  for (std::ptrdiff_t width = kRun; width == kRun || width / 2 < std::ssize(rows); width *= 2) {
    for (std::ptrdiff_t first = 0; first < std::ssize(rows); first += width) {
      width == kRun ? boost::sort::pdqsort(at(first), at(first + width), before)
                    : std::inplace_merge(at(first), at(first + width / 2), at(first + width), before);
      TH_TRY(work.spend((at(first + width) - at(first)) * (keys + 1)));
    }
  }
  return {};
}

// Sorts rows by one word of a key at a time, and those that agree in it by the next. Words lie beside their rows, so
// that no comparison has to look anything up.
class WordSort {
 public:
  WordSort(const Relation& relation, std::span<const SortKey> keys, Work& work)
      : relation_(relation), keys_(keys), work_(work) {}

  // Ties go by the rows' numbers.
  Result<> run(std::span<Row> rows) {
    TH_TRY(work_.hold(3 * sizeof(Item) * rows.size() / 2));
    items_.reserve(rows.size());
    for (const Row row : rows) items_.emplace_back(0, row);
    if (!keys_.empty()) undone_.push_back({items_});
    while (!undone_.empty()) {
      const Ties ties = undone_.back();
      undone_.pop_back();
      TH_TRY(ties.items.size() <= kFewRows || keys_[ties.key].is_quotient ? compare(ties) : refine(ties));
    }
    std::ranges::transform(items_, rows.begin(), &Item::second);
    return {};
  }

 private:
  using Item = std::pair<std::uint64_t, Row>;
  // Rows that agree in all before this word of this key.
  struct Ties {
    std::span<Item> items;
    std::size_t key = 0;
    std::size_t word = 0;
  };

  static constexpr std::size_t kFewRows = 4;
  static constexpr std::size_t kWordBytes = 7;

  // The first says whether it is null, and has the upper half of a number. Those of a text end with how much is left.
  static std::uint64_t word_of(const Values& column, SortKey key, Row row, std::size_t word) {
    const std::uint64_t flip = key.descending ? UINT64_MAX : 0;
    if (column.flags[row] != 0) return key.nulls_first ? 0 : UINT64_MAX;
    if (column.type.kind != Kind::text) {
      // So that all that fit 64 bits have the same upper half.
      const Int128 moved = column.comparable_at(row) + 2 * kUnbounded + (Int128{1} << 63);
      return static_cast<std::uint64_t>(word == 0 ? moved >> 64 : moved) ^ flip;
    }
    if (word == 0) return 1;
    const std::string_view rest = column.text_at(row).substr((word - 1) * kWordBytes);
    std::array<char, sizeof(std::uint64_t)> bytes{};
    rest.copy(bytes.data(), kWordBytes);
    bytes.back() = static_cast<char>(std::min(rest.size(), bytes.size()));
    return std::byteswap(std::bit_cast<std::uint64_t>(bytes)) ^ flip;
  }

  static bool has_word(const Values& column, Row row, std::size_t word) {
    if (column.flags[row] != 0) return false;
    return word == 1 || (column.type.kind == Kind::text && column.text_at(row).size() > (word - 1) * kWordBytes);
  }

  Result<> refine(Ties ties) {
    const SortKey key = keys_[ties.key];
    const Values& column = relation_[key.column];
    for (auto& [word, row] : ties.items) word = word_of(column, key, row, ties.word);
    TH_TRY(work_.spend(ties.items.size()));
    if (!std::ranges::is_sorted(ties.items)) TH_TRY(sort_all(ties.items, std::less(), 1, work_));
    for (std::span<Item> rest = ties.items; !rest.empty();) {
      const auto differs = [&](const Item& item) { return item.first != rest[0].first; };
      const std::span<Item> equal(rest.begin(), std::ranges::find_if(rest, differs));
      rest = rest.subspan(equal.size());
      if (equal.size() == 1) continue;
      if (has_word(column, equal[0].second, ties.word + 1)) {
        undone_.push_back({equal, ties.key, ties.word + 1});
      } else if (ties.key + 1 < keys_.size()) {
        undone_.push_back({equal, ties.key + 1});
      }
    }
    return {};
  }

  Result<> compare(Ties ties) {
    const auto before = [&](const Item& a, const Item& b) {
      return is_before(relation_, keys_.subspan(ties.key), a.second, b.second);
    };
    return sort_all(ties.items, before, keys_.size(), work_);
  }

  const Relation& relation_;
  const std::span<const SortKey> keys_;
  Work& work_;
  std::vector<Item> items_;
  std::vector<Ties> undone_;
};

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
  for (const SortKey key : keys) {
    TH_TRY(check_values(relation[key.column]));
    TH_TRY(check_apart({&relation[key.column]}, work));
  }
  TH_TRY(work.hold(2 * sizeof(Row) * relation.rows));
  std::vector<Row> rows(most == 0 ? 0 : relation.rows);
  std::iota(rows.begin(), rows.end(), 0);
  const auto before = [&](Row a, Row b) { return is_before(relation, keys, a, b); };
  TH_TRY(work.spend(rows.size()));
  if (!std::ranges::is_sorted(rows, before)) {
    if (most < rows.size() / 8) TH_TRY(keep_best(rows, before, most, work));
    const std::uint64_t held_bytes = work.held_bytes();
    TH_TRY(WordSort(relation, keys, work).run(rows));
    work.hold_only(held_bytes);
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

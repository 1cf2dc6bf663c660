#include "partial/flat_tally.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <bit>

#include "partial/column_loops.h"

namespace th {
namespace {

constexpr std::uint32_t kNone = FlatColumn::kNoCell;
// A key with its two to four slots of a hash table, and a cell, in arrays that double.
constexpr std::uint64_t kKeyBytes = 48;
constexpr std::uint64_t kTextKeyBytes = 32;  // Beside its bytes.
constexpr std::uint64_t kCellBytes = 12;

std::uint32_t number_in(std::int64_t pair) { return static_cast<std::uint32_t>(pair >> 32); }
std::int32_t index_in(std::int64_t pair) { return static_cast<std::int32_t>((pair & UINT32_MAX) + INT32_MIN); }

}  // namespace

FlatTally::FlatTally(const abi::TallyLayout& layout) : keys_(layout.key_kind), scalar_(layout.scalar) {
  measures_.reserve(layout.columns.size());
  for (const abi::ColumnHeader& column : layout.columns) {
    Measure& measure = measures_.emplace_back(FlatColumn(column.merge));
    if (column.sparse) measure.pairs = std::make_unique<KeySet>(abi::KeyKind::integer);
    if (scalar_ && !column.sparse) measure.cells.grow_to(1);
  }
}

// False, having done nothing, unless all the keys or codes lie within FlatColumn::kMostGroups of each other.
template <class Insert>
bool FlatTally::enter_if_few(std::span<const std::int64_t> keys, Insert insert) {
  const auto are_close = [](std::int64_t a, std::int64_t b) {
    return Int128{std::max(a, b)} - std::min(a, b) < Int128{FlatColumn::kMostGroups};
  };
  if (!are_close(keys.front(), keys.back())) return false;
  const auto [lowest, highest] = extremes_of(keys);
  if (!are_close(lowest, highest)) return false;
  by_code_.assign(static_cast<std::size_t>(highest - lowest) + 1, kNone);
  for (std::uint64_t present = bits_of(keys, lowest); present != 0; present &= present - 1) {
    const int code = std::countr_zero(present);
    by_code_[code] = insert(lowest + code);
  }
  few_ = keys;
  base_ = lowest;
  latest_ = by_code_[keys.back() - lowest];
  return true;
}

void FlatTally::enter(std::span<const std::int64_t> keys) {
  few_ = {};
  if (keys.empty() || enter_if_few(keys, [this](std::int64_t key) { return keys_.insert(key); })) return;
  by_entry_.resize(keys.size());
  keys_.insert(keys, by_entry_);
  latest_ = by_entry_.back();
}

void FlatTally::enter(const CodedTexts& keys) {
  few_ = {};
  const auto insert = [&](std::int64_t code) { return keys_.insert(keys.text_of(code)); };
  if (keys.codes.empty() || enter_if_few(keys.codes, insert)) return;
  by_entry_.resize(keys.codes.size());
  (keys.is_of_lexicon ? lexicon_numbers_ : code_numbers_).number(keys, keys_, by_entry_);
  latest_ = by_entry_.back();
}

void FlatTally::enter(const KeyPairs& keys, const CodedTexts& dictionary) {
  few_ = {};
  if (!pair_numbers_) pair_numbers_ = std::make_unique<PairNumbers>();
  by_entry_.resize(keys.size());
  pair_numbers_->number(keys, dictionary, keys_, by_entry_);
  latest_ = by_entry_.back();
}

void FlatTally::add(std::size_t measure, std::span<const std::int64_t> values, std::span<const std::uint16_t> entries,
                    std::span<const std::int32_t> indexes) {
  Measure& target = measures_[measure];
  if (!target.pairs) target.cells.grow_to(size());
  if (values.empty()) return;
  if (scalar_)
    return target.pairs ? target.cells.add(sparse_cells(target, {}, indexes), values) : target.cells.add(0, values);
  const bool one_each = entries.size() == (few_.empty() ? by_entry_.size() : few_.size()) && count_up(entries);
  if (target.pairs) return target.cells.add(sparse_cells(target, numbers_of(entries, one_each), indexes), values);
  if (one_each && !few_.empty()) return target.cells.add({few_, base_, by_code_}, values);
  target.cells.add(numbers_of(entries, one_each), values);
}

bool FlatTally::holds_any(std::size_t measure, std::span<const std::int64_t> values,
                          std::span<const std::uint16_t> entries, std::span<const std::int32_t> indexes) {
  Measure& target = measures_[measure];
  if (!target.pairs) target.cells.grow_to(size());
  if (values.empty()) return false;
  if (scalar_ && !target.pairs) {
    const auto [lowest, highest] = extremes_of(values);
    return target.cells[0] == abi::Wide{target.cells.merge() == abi::Merge::min ? lowest : highest};
  }
  std::span<const std::uint32_t> cells = numbers_of(entries, false);
  if (target.pairs) cells = sparse_cells(target, cells, indexes);
  return !std::ranges::equal(cells, values,
                             [&](auto cell, auto value) { return target.cells[cell] != abi::Wide{value}; });
}

std::span<const std::uint32_t> FlatTally::numbers_of(std::span<const std::uint16_t> entries, bool one_each) {
  if (one_each && few_.empty()) return by_entry_;
  by_value_.resize(entries.size());
  if (few_.empty()) {
    std::ranges::transform(entries, by_value_.begin(), [this](auto entry) { return by_entry_[entry]; });
  } else {
    std::ranges::transform(entries, by_value_.begin(),
                           [this, by_code = by_code_.data()](auto entry) { return by_code[few_[entry] - base_]; });
  }
  return by_value_;
}

// `numbers` is empty for a scalar tally.
std::span<const std::uint32_t> FlatTally::sparse_cells(Measure& measure, std::span<const std::uint32_t> numbers,
                                                       std::span<const std::int32_t> indexes) {
  absl::FixedArray<std::int64_t> pairs(indexes.size());
  for (std::size_t i = 0; i < pairs.size(); ++i) pairs[i] = pair_of(scalar_ ? 0 : numbers[i], indexes[i]);
  by_value_.resize(pairs.size());
  measure.pairs->insert(pairs, by_value_);
  measure.cells.grow_to(measure.pairs->size());
  return by_value_;
}

void FlatTally::keep_best(std::size_t count, Latest latest) {
  if (latest == Latest::open) ++count;  // It may rank high only so far.
  if (size() <= count) return;
  const auto rank = [&scores = measures_[0].cells](std::uint32_t number) {
    return abi::rank_of(scores.merge(), scores[number]).value();
  };
  const auto better = [&](std::uint32_t a, std::uint32_t b) {
    return rank(a) != rank(b) ? rank(a) > rank(b) : keys_.less(a, b);
  };
  // A heap with the worst of the best on top, which soon turns nearly every key down at one look.
  TallyRows best = first_rows(count);
  std::ranges::make_heap(best, better);
  Int128 bar = rank(best.front());
  for (auto number = static_cast<std::uint32_t>(count), end = keys_.size(); number < end; ++number) {
    if (rank(number) < bar || !better(number, best.front())) [[likely]]
      continue;
    std::ranges::pop_heap(best, better);
    best.back() = number;
    std::ranges::push_heap(best, better);
    bar = rank(best.front());
  }
  if (latest == Latest::open) {
    std::erase(best, latest_);
    best.push_back(std::exchange(latest_, static_cast<std::uint32_t>(best.size())));
  }
  retain(best);
}

void FlatTally::retain(std::span<const std::uint32_t> numbers) {
  for (Measure& measure : measures_) {
    if (!measure.pairs) {
      measure.cells = measure.cells.subset(numbers);
      continue;
    }
    TallyRows renumbered(size(), kNone);
    for (std::uint32_t at = 0; at < numbers.size(); ++at) renumbered[numbers[at]] = at;
    const std::vector<std::int64_t> pairs = std::exchange(*measure.pairs, KeySet(abi::KeyKind::integer)).integers();
    TallyRows cells;
    for (std::uint32_t cell = 0; cell < pairs.size(); ++cell) {
      const std::uint32_t number = renumbered[number_in(pairs[cell])];
      if (number == kNone) continue;
      measure.pairs->insert(pair_of(number, index_in(pairs[cell])));
      cells.push_back(cell);
    }
    measure.cells = measure.cells.subset(cells);
  }
  keys_.retain(numbers);
  code_numbers_.forget();
  lexicon_numbers_.forget();
  pair_numbers_.reset();
}

bool FlatTally::list_cells(std::size_t measure, std::vector<Cell>& cells) const {
  const auto& [values, sparse] = measures_[measure];
  const std::vector<std::int64_t> pairs = sparse ? sparse->integers() : std::vector<std::int64_t>();
  cells.clear();
  for (std::uint32_t cell = 0; cell < (sparse ? pairs.size() : size()); ++cell) {
    const abi::Wide value = values[cell];
    if (value.carry != 0 && values.merge() == abi::Merge::sum) return false;
    if (value.carry != 0) continue;
    cells.push_back(sparse ? Cell{value.low, number_in(pairs[cell]), index_in(pairs[cell])} : Cell{value.low, cell});
  }
  return true;
}

FlatTally::Cell FlatTally::sparse_cell(std::size_t measure, std::uint32_t cell) const {
  const std::int64_t pair = measures_[measure].pairs->integer(cell);
  return {.number = number_in(pair), .index = index_in(pair)};
}

Footprint FlatTally::least_footprint() const {
  return {size(), size() * (Footprint::kKeyBytes + Footprint::kValueBytes * measures_.size()) + keys_.key_bytes()};
}

std::uint64_t FlatTally::size_bytes() const {
  const std::uint64_t index_bytes = size() * (keys_.kind() == abi::KeyKind::bytes ? kTextKeyBytes : kKeyBytes);
  std::uint64_t total = std::max(index_bytes, pair_numbers_ ? pair_numbers_->size_bytes() : 0) + keys_.key_bytes();
  for (const Measure& measure : measures_)
    total += measure.pairs ? measure.pairs->size() * (kKeyBytes + kCellBytes) : size() * kCellBytes;
  return total;
}

void FlatTally::write(TallyWriter& out, const abi::TallyHeader& header) const {
  if (scalar_) {
    out.tally(header, measures_.size(), 1, [](std::size_t /*row*/) { return std::int64_t{0}; }, {});
  } else {
    keys_.write(out, header, measures_.size());
  }
  for (const Measure& measure : measures_) {
    if (measure.pairs) {
      write_sparse(out, measure, first_rows(size()));
    } else {
      out.column(measure.cells.merge(), size(), [&](std::size_t number) { return measure.cells[number]; });
    }
  }
}

// As in a merge, a sum of zero has no entry.
void FlatTally::write_sparse(TallyWriter& out, const Measure& measure, std::span<const std::uint32_t> numbers) const {
  std::vector<std::pair<std::int64_t, std::uint32_t>> cells;
  for (std::uint32_t cell = 0; const std::int64_t pair : measure.pairs->integers()) {
    if (measure.cells.merge() != abi::Merge::sum || measure.cells[cell] != abi::Wide()) cells.emplace_back(pair, cell);
    ++cell;
  }
  std::ranges::sort(cells);
  auto next = cells.begin();
  out.sparse_column(measure.cells.merge(), numbers.size(), [&](std::size_t row, auto emit) {
    const std::uint32_t number = numbers[row];
    while (next != cells.end() && number_in(next->first) < number) ++next;
    for (; next != cells.end() && number_in(next->first) == number; ++next)
      emit(index_in(next->first), measure.cells[next->second]);
  });
}

}  // namespace th

#include "partial/pair_numbers.h"

#include "partial/flat_column.h"

namespace th {
namespace {

// 64 MiB, a quarter of a function's usual memory. Forty countries and 200,000 merchants take half of it.
constexpr std::uint64_t kMostCells = 16 << 20;
// A row then takes four cache lines. With more it is mostly empty, since most values of the other side are rare.
constexpr std::uint64_t kMostCellsForAKey = 64;
// A grid of up to this many is always worth it. It lets a few hundred countries get past their first rows.
constexpr std::uint64_t kFewCells = 1 << 18;

}  // namespace

// False if the grid is not for these.
bool PairNumbers::make_cells(const KeyPairs& pairs, const CodedTexts& texts) {
  for (std::size_t at = 0; at < pairs.sides.size(); ++at) {
    const abi::KeyKind kind = pairs.sides[at].is_text ? abi::KeyKind::bytes : abi::KeyKind::integer;
    if (at == sides_.size()) sides_.push_back({KeySet(kind)});
    if (sides_[at].values.kind() != kind) return false;
    auto& [values, codes, by_entry] = sides_[at];
    by_entry.resize(pairs.size());
    CodedTexts column = texts;
    column.codes = pairs.sides[at].values;
    pairs.sides[at].is_text ? codes.number(column, values, by_entry) : values.insert(column.codes, by_entry);
  }
  if (grid_.empty()) few_ = sides_[1].values.size() < sides_[0].values.size() ? 1 : 0;
  const Side& few = sides_[few_];
  const Side& many = sides_[1 - few_];
  const std::uint32_t width = few.values.size() <= width_ ? width_ : std::max(few.values.size(), width_ + width_ / 4);
  const std::uint64_t cells = std::uint64_t{width} * many.values.size();
  if (cells > std::min(kMostCells, kFewCells + kMostCellsForAKey * filled_cells_)) return false;
  if (width != width_) {
    TallyRows wider(cells);
    for (std::size_t from = 0, to = 0; from < grid_.size(); from += width_, to += width)
      std::copy_n(&grid_[from], width_, &wider[to]);
    grid_ = std::move(wider);
    width_ = width;
  }
  grid_.resize(cells);
  cells_.resize(pairs.size());
  std::ranges::transform(many.by_entry, few.by_entry, cells_.begin(),
                         [width](std::uint32_t row, std::uint32_t column) { return row * width + column; });
  return true;
}

void PairNumbers::spell(const KeyPairs& pairs, std::size_t entry, const CodedTexts& texts) {
  append_key(spelled_, pairs, entry, texts.text_of);
  ends_.push_back(static_cast<std::uint32_t>(spelled_.size()));
}

void PairNumbers::fill_cells(const KeyPairs& pairs, const CodedTexts& texts, KeySet& keys,
                             std::span<std::uint32_t> numbers) {
  std::uint32_t* const grid = grid_.data();
  const std::uint32_t* const cells = cells_.data();
  for (std::size_t entry = 0; entry < numbers.size(); ++entry) {
    __builtin_prefetch(grid + cells[std::min(entry + kFetchedAhead, numbers.size() - 1)]);
    numbers[entry] = grid[cells[entry]] - 1;
  }
  new_entries_.resize(numbers.size());
  std::uint32_t* const first_new = new_entries_.data();
  std::uint32_t* end_of_new = first_new;
  for (std::uint32_t entry = 0; entry < numbers.size(); ++entry) {
    *end_of_new = entry;
    end_of_new += numbers[entry] == UINT32_MAX ? 1 : 0;
  }

  // Keys that did not come through the grid may be any, so then the numbers that these get are only their places.
  const std::uint32_t known = filled_cells_;
  const bool are_new = keys.size() == known;
  for (const std::uint32_t entry : std::span(first_new, end_of_new)) {
    std::uint32_t& cell = grid[cells[entry]];
    if (cell == 0) {
      cell = ++filled_cells_;
      spell(pairs, entry, texts);
    }
    numbers[entry] = cell - 1;
  }
  if (are_new) return keys.append(spelled_, ends_);
  TallyRows by_place(ends_.size());
  insert_spelled(keys, by_place);
  for (const std::uint32_t entry : std::span(first_new, end_of_new)) {
    numbers[entry] = by_place[numbers[entry] - known];
    grid[cells[entry]] = numbers[entry] + 1;
  }
}

void PairNumbers::insert_spelled(KeySet& keys, std::span<std::uint32_t> numbers) const {
  keys.insert(
      [&](std::size_t at) { return std::string_view(&spelled_[at == 0 ? 0 : ends_[at - 1]], &spelled_[ends_[at]]); },
      numbers);
}

void PairNumbers::number(const KeyPairs& pairs, const CodedTexts& texts, KeySet& keys,
                         std::span<std::uint32_t> numbers) {
  spelled_.clear();
  ends_.clear();
  if (!has_given_up_) {
    if (make_cells(pairs, texts)) return fill_cells(pairs, texts, keys, numbers);
    *this = {};
    has_given_up_ = true;
  }
  for (std::size_t entry = 0; entry < pairs.size(); ++entry) spell(pairs, entry, texts);
  insert_spelled(keys, numbers);
}

}  // namespace th

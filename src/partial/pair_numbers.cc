#include "partial/pair_numbers.h"

namespace th {
namespace {

// 64 MiB, a quarter of a function's usual memory. Forty countries and 200,000 merchants take half of it.
constexpr std::uint64_t kMostCells = 16 << 20;
// A row then takes four cache lines. With more it is mostly empty, since most values of the other side are rare.
constexpr std::uint64_t kMostCellsForAKey = 64;
// A grid of up to this many is always worth it. It lets a few hundred countries get past their first rows.
constexpr std::uint64_t kFewCells = 1 << 18;
// Parts are copied in pieces of this size, and so a little past their ends.
constexpr std::size_t kPieceBytes = 32;

char* copy_in_pieces(std::string_view part, char* to) {
  for (std::size_t at = 0; at < part.size(); at += kPieceBytes) std::memcpy(to + at, part.data() + at, kPieceBytes);
  return to + part.size();
}

}  // namespace

void PairNumbers::Side::number(const KeyPairs::Side& side, CodedTexts texts) {
  by_entry.resize(side.values.size());
  texts.codes = side.values;
  side.is_text ? codes.number(texts, values, by_entry) : values.insert(side.values, by_entry);
  spelled.resize(bounds.back());
  for (auto value = static_cast<std::uint32_t>(bounds.size() - 1); value < values.size(); ++value) {
    side.is_text ? append_key_part(spelled, values.text(value)) : append_key_part(spelled, values.integer(value));
    bounds.push_back(static_cast<std::uint32_t>(spelled.size()));
  }
  spelled.append(kPieceBytes, '\0');
}

// False if the grid is not for these.
bool PairNumbers::make_cells(const KeyPairs& pairs, const CodedTexts& texts) {
  for (std::size_t at = 0; at < pairs.sides.size(); ++at) {
    const abi::KeyKind kind = pairs.sides[at].is_text ? abi::KeyKind::bytes : abi::KeyKind::integer;
    if (at == sides_.size()) sides_.push_back({KeySet(kind)});
    if (sides_[at].values.kind() != kind) return false;
    sides_[at].number(pairs.sides[at], texts);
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

// The first loop only loads, so its misses of the cache overlap.
void PairNumbers::fill_cells(KeySet& keys, std::span<std::uint32_t> numbers) {
  std::uint32_t* const grid = grid_.data();
  const std::uint32_t* const cells = cells_.data();
  std::ranges::transform(cells_, numbers.begin(), [grid](std::uint32_t cell) { return grid[cell] - 1; });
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
  ends_.clear();
  std::size_t end = 0;
  for (const std::uint32_t entry : std::span(first_new, end_of_new)) {
    std::uint32_t& cell = grid[cells[entry]];
    if (cell == 0) {
      cell = ++filled_cells_;
      const std::string_view first = sides_[0].spelling(sides_[0].by_entry[entry]);
      const std::string_view second = sides_[1].spelling(sides_[1].by_entry[entry]);
      const std::size_t begin = std::exchange(end, end + first.size() + second.size());
      if (end + kPieceBytes > spelled_.size()) spelled_.resize(2 * end + kPieceBytes);
      copy_in_pieces(second, copy_in_pieces(first, &spelled_[begin]));
      ends_.push_back(static_cast<std::uint32_t>(end));
    }
    numbers[entry] = cell - 1;
  }
  if (are_new) return keys.append({spelled_.data(), end}, ends_);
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
  if (!has_given_up_) {
    if (make_cells(pairs, texts)) return fill_cells(keys, numbers);
    *this = {};
    has_given_up_ = true;
  }
  spelled_.clear();
  ends_.clear();
  for (std::size_t entry = 0; entry < pairs.size(); ++entry) {
    append_key(spelled_, pairs, entry, texts.text_of);
    ends_.push_back(static_cast<std::uint32_t>(spelled_.size()));
  }
  insert_spelled(keys, numbers);
}

}  // namespace th

#include "rows/column/row_set.h"

#include "rows/column/kernels.h"

namespace th::rows {

void RowSet::add(std::uint32_t row) {
  if (contains(row)) return;
  if (row / 64 >= words_.size()) words_.resize(row / 64 + 1);
  words_[row / 64] |= std::uint64_t{1} << (row % 64);
  used_words_[row / 64 / 64 % used_words_.size()] |= std::uint64_t{1} << (row / 64 % 64);
  ++size_;
}

std::uint32_t RowSet::first_gap() const {
  std::uint32_t full = 0;
  while (word(full) == ~std::uint64_t{0}) ++full;
  return full * 64 + std::countr_one(word(full));
}

void RowSet::clear_from(Run run, std::uint64_t* mask) const {
  const std::uint32_t first = run.begin / 64;
  const std::uint32_t shift = run.begin % 64;
  for (std::uint32_t at = 0; at < mask_words(run.size()); ++at) {
    mask[at] &= ~(word(first + at) >> shift | (shift == 0 ? 0 : word(first + at + 1) << (64 - shift)));
  }
}

void RowSet::list(std::uint32_t first, std::vector<std::uint32_t>& rows) const {
  for_each_set(static_cast<std::uint32_t>(words_.size() * 64), words_.data(),
               [&](std::uint32_t row) { rows.push_back(first + row); });
}

std::vector<std::uint32_t> RowSet::beyond(const RowSet& other) const {
  std::vector<std::uint32_t> rows;
  for (std::uint32_t at = 0; at < words_.size(); ++at) {
    for (std::uint64_t bits = words_[at] & ~other.word(at); bits != 0; bits &= bits - 1)
      rows.push_back(at * 64 + std::countr_zero(bits));
  }
  return rows;
}

std::vector<std::uint32_t> RowSet::stretches() const {
  std::vector<std::uint32_t> lengths;
  std::uint32_t end = 0;
  for_each_set(static_cast<std::uint32_t>(words_.size() * 64), words_.data(), [&](std::uint32_t row) {
    if (lengths.empty() || row != end) lengths.insert(lengths.end(), {row - end, 0});
    ++lengths.back();
    end = row + 1;
  });
  return lengths;
}

bool RowSet::add_stretches(std::span<const std::uint32_t> lengths, std::uint32_t rows) {
  std::uint32_t row = 0;
  bool members = false;
  for (const std::uint32_t length : lengths) {
    if (length > rows - row) return false;
    for (std::uint32_t at = 0; members && at < length; ++at) add(row + at);
    row += length;
    members = !members;
  }
  return true;
}

}  // namespace th::rows

#pragma once

#include "base/key_pairs.h"
#include "partial/code_numbers.h"

namespace th {

// Remembers which key of one KeySet each pair stands for, so that a key is spelled once and never hashed. One thread.
//
// One side usually has few values, as the countries have beside the merchants. So each side numbers its values, and a
// *grid* has a cell for each pair of those numbers. Pairs that would leave it nearly empty are spelled and looked up.
class PairNumbers {
 public:
  // Inserts the keys, and sets the number of each. `texts` is the dictionary, and has no codes.
  void number(const KeyPairs& pairs, const CodedTexts& texts, KeySet& keys, std::span<std::uint32_t> numbers);
  std::uint64_t size_bytes() const { return std::span(grid_).size_bytes(); }

 private:
  struct Side {
    KeySet values;
    CodeNumbers codes;
    TallyRows by_entry;  // Of the current batch.
  };

  bool make_cells(const KeyPairs& pairs, const CodedTexts& texts);
  void spell(const KeyPairs& pairs, std::size_t entry, const CodedTexts& texts);
  void fill_cells(const KeyPairs& pairs, const CodedTexts& texts, KeySet& keys, std::span<std::uint32_t> numbers);
  void insert_spelled(KeySet& keys, std::span<std::uint32_t> numbers) const;

  std::vector<Side> sides_;
  std::size_t few_ = 0;  // Which of them.
  std::uint32_t width_ = 0;
  TallyRows grid_;  // A key's number plus one, or zero. It has a row for each value of the other side.
  std::uint32_t filled_cells_ = 0;
  bool has_given_up_ = false;

  // Of the current batch.
  TallyRows cells_;
  TallyRows new_entries_;
  std::string spelled_;
  std::vector<std::uint32_t> ends_;
};

}  // namespace th

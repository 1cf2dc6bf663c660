#pragma once

#include "partial/coded_texts.h"
#include "partial/key_set.h"

namespace th {

// Remembers which key of one KeySet each code stands for, so that a text is looked up once for all the batches of an
// edition, which is usually a block. One thread.
class CodeNumbers {
 public:
  // Inserts the texts, and sets the number of each.
  void number(const CodedTexts& texts, KeySet& keys, std::span<std::uint32_t> numbers);
  // To call when the keys have been numbered anew.
  void forget() { by_code_.clear(); }

 private:
  std::uint64_t edition_ = 0;
  std::uint64_t entries_ = 0;  // Of that edition.
  std::vector<std::uint32_t> by_code_;
};

}  // namespace th

#pragma once

#include "partial/flat_tally.h"
#include "sandbox/columns.h"

namespace th::slices {

// Lets a Spill take the strings of one Lexicon as integers. The hash of such a *token* is its string's quick_hash() in
// the upper half, by which a Spill and a Shortlist choose keys, and its code in the lower. One thread.
class TextTokens {
 public:
  // Of these codes, until the next call. Empty unless all are of the lexicon that the earlier ones were.
  std::span<const std::int64_t> of(std::span<const std::int64_t> codes, const EmittedTexts& texts);
  // An integer key itself, or a token that a Spill chooses together with the string's own.
  static std::int64_t like(const KeySet& keys, std::uint32_t key);
  // As FlatTally::enter() with their strings.
  void enter(std::span<const std::int64_t> tokens, FlatTally& tally);

 private:
  std::shared_ptr<const Lexicon> lexicon_;
  std::vector<std::int64_t> batch_;
  IntegerIndex entered_;
};

}  // namespace th::slices

#pragma once

#include "shard/tree/slice.h"

namespace th::slices {

// The keys of a large whole slice that a small one has too. All slices here are whole, and of one form.
class Touched {
 public:
  // `whole` outlives it.
  Touched(const Slice& whole, const Slice& some);

  // Those keys alone, with the whole's count of rows.
  Slice before() const;
  // The whole, with the keys and the count of `after` in place of those.
  Slice replaced_by(const Slice& after) const;

 private:
  const Slice& whole_;
  std::vector<abi::TallyView> tallies_;
  std::vector<TallyRows> rows_;  // By tally.
};

}  // namespace th::slices

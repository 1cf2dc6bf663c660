#pragma once

#include "row_index.h"
#include "traffic.h"

namespace tallybench {

// A call and the writes around it. Rows below `sure_rows` were acknowledged before it was first sent, so it must see
// them. Rows from `possible_rows` on were sent after its answer came, so it cannot.
struct Question {
  Call call;
  uint32_t sure_rows = 0;
  uint32_t possible_rows = 0;
};

struct CountBounds {
  int64_t low = 0;
  int64_t high = 0;

  bool raced() const { return low != high; }
};

// Answers questions from the ledger's definition alone. Immutable, so any thread may use it.
class Oracle {
 public:
  // Regenerates the rows that `questions` can match. It answers no others.
  Oracle(const Traffic& traffic, std::span<const Question> questions, size_t threads);

  CountBounds count(const Question& question) const;
  // The route's answer over the sure rows.
  Json answer(const Question& question) const;

 private:
  const RowIndex& index_of(const Call& call) const { return call.type == 'A' ? by_account_ : by_time_; }
  template <typename Visit>
  void for_spans(const Call& call, const Visit& visit) const;
  template <typename Visit>
  void for_matches(const Question& question, const Visit& visit) const;
  Json summary(const Question& question) const;
  Json top_sums(const Question& question) const;
  Json velocity(const Question& question) const;

  const Traffic* traffic_;
  RowIndex by_time_, by_account_;
  std::vector<uint32_t> account_spans_;  // by rank
};

}  // namespace tallybench

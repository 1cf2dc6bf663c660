#pragma once

#include "traffic.h"

namespace tallybench {

// A call and the writes around it. Rows below `sure_rows` were acknowledged before it was first sent, so it must see
// them. Rows from `possible_rows` on were sent after its answer came, so it cannot. The same holds for the corrections
// that come with those rows.
struct Question {
  Call call;
  int64_t sure_rows = 0;
  int64_t possible_rows = 0;
};

// The bounds differ if a write or a replacement of a matching row raced the call.
struct CountBounds {
  int64_t low = 0;
  int64_t high = 0;

  bool raced() const { return low != high; }
};

// Answers questions from the ledger's definition alone. It regenerates the rows a batch at a time and shows each batch
// to all the questions, so a year of rows needs no more memory than a day.
class Oracle {
 public:
  Oracle(const Traffic& traffic, size_t threads) : traffic_(&traffic), threads_(threads) {}

  std::vector<CountBounds> counts(std::span<const Question> questions) const;
  // The routes' answers to questions that no write raced.
  std::vector<Json> answers(std::span<const Question> questions) const;

 private:
  const Traffic* traffic_;
  size_t threads_;
};

}  // namespace tallybench

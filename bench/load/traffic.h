#pragma once

#include "ledger.h"

namespace tallybench {

constexpr int kTopK = 20;
constexpr int64_t kVelocityWindowS = 60;
constexpr std::string_view kMix = "AAAAAABBCD";

enum class Filter : uint8_t { kNone, kMinAmount, kMinRisk, kCountry };

struct Call {
  // A: summary of a list. B: summary. C: top-accounts. D: top-merchants. V: velocity, which is not in the mix.
  char type = 'B';
  Filter filter = Filter::kNone;
  bool settled = false;  // ends two hours before the present
  int32_t filter_value = 0;
  uint32_t list = 0;  // for type A
  int64_t from_us = 0;
  int64_t to_us = 0;

  bool is_summary() const { return type == 'A' || type == 'B'; }
  std::string path() const;
};

struct TrafficShape {
  uint64_t seed = fresh_seed();
  bool whales = false;
  uint32_t lists = 2000;
  uint32_t min_list = 50;
  uint32_t max_list = 1000;
  double window_scale = 1;
};

// The account lists of one run, and calls drawn over them. Immutable, so any thread may use it.
class Traffic {
 public:
  Traffic(const Ledger& ledger, const TrafficShape& shape);

  const Ledger& ledger() const { return *ledger_; }
  // Distinct account ranks.
  const std::vector<std::vector<uint32_t>>& lists() const { return lists_; }
  // Draws one of `types`, which may repeat a letter to give it more weight.
  Call draw(Random& random, std::string_view types, int64_t present_us, bool may_be_settled = true) const;
  std::string body(const Call& call) const;

 private:
  const Ledger* ledger_;
  double window_scale_;
  Distribution popularity_;
  std::vector<std::vector<uint32_t>> lists_;
  std::vector<std::string> list_texts_;
};

}  // namespace tallybench

// What each route of the risk service makes of the rows that it is given.
#pragma once

#include "traffic.h"

namespace tallybench {

class Summary {
 public:
  void add(const Row& row) {
    Total& total = kinds_[row.kind];  // NOLINT(*-constant-array-index): the ledger draws it below kKinds.size()
    total.count += 1;
    total.sum += row.amount;
    min_ = std::min(min_, row.amount);
    max_ = std::max(max_, row.amount);
  }
  void merge(const Summary& other);
  int64_t count() const;
  Json json() const;

 private:
  struct Total {
    int64_t count = 0, sum = 0;
  };
  std::array<Total, kKinds.size()> kinds_;
  int32_t min_ = INT32_MAX;
  int32_t max_ = INT32_MIN;
};

// A ranking of accounts or merchants by their sums, or one of merchants for each country.
class TopSums {
 public:
  TopSums(const Ledger& ledger, const Call& call);
  static size_t size_bytes(const Ledger& ledger, Route route);

  void add(uint32_t key, int32_t amount) { sums_[key] = (sums_[key] == kAbsent ? 0 : sums_[key]) + amount; }
  static uint32_t key_in_country(const Row& row) { return (row.merchant_id * kCountries) + row.country; }
  Json json() const;

 private:
  static constexpr int64_t kAbsent = INT64_MIN;
  Json ranking(uint32_t group, uint32_t groups) const;

  const Ledger* ledger_;
  Call call_;
  std::vector<int64_t> sums_;
};

class ChargebackRates {
 public:
  void add(const Row& row) {
    if (row.merchant_id >= merchants_.size()) merchants_.resize(row.merchant_id + 1);
    merchants_[row.merchant_id].count += 1;
    merchants_[row.merchant_id].chargebacks += row.kind == kChargeback ? 1 : 0;
  }
  Json json(const Ledger& ledger) const;

 private:
  struct Counts {
    int64_t count = 0, chargebacks = 0;
  };
  std::vector<Counts> merchants_;
};

class WidestMerchants {
 public:
  void add(const Row& row) { visits_.emplace_back(row.merchant_id, row.account); }
  Json json(const Ledger& ledger);

 private:
  std::vector<std::pair<uint32_t, uint32_t>> visits_;
};

class Velocity {
 public:
  void add(const Row& row) { events_.emplace_back(row.account, row.ts); }
  Json json(const Ledger& ledger);

 private:
  std::vector<std::pair<uint32_t, int64_t>> events_;
};

}  // namespace tallybench

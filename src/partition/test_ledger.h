#pragma once

// For benchmarks: one partition's share of a ledger of 4.56 M rows an hour over 1,200 partitions and 10 M accounts.

#include <algorithm>
#include <cmath>
#include <ctime>
#include <numbers>

#include "fake/random.h"
#include "rows/column/row_batch.h"

namespace th::rig {

// Leaves out the time that the thread waited for a core.
inline double thread_seconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

class LedgerPartition {
 public:
  static constexpr std::uint32_t kPartitions = 1200;
  static constexpr std::int64_t kHourUs = 3'600'000'000;
  static constexpr std::int64_t kStartUs = 1'767'225'600'000'000;
  static constexpr ColumnId kAccount{2}, kTime{3}, kMerchant{4}, kAmount{5}, kKind{6}, kCountry{7}, kRisk{8};

  static const Schema& schema() {
    using enum ColumnType;
    static const Schema kSchema{.columns = {{ColumnId(1), "txn_id", int64},
                                            {kAccount, "account_id", int64},
                                            {kTime, "ts", timestamp},
                                            {kMerchant, "merchant_id", int64},
                                            {kAmount, "amount", int64},
                                            {kKind, "kind", string},
                                            {kCountry, "country", string},
                                            {kRisk, "risk_score", int32}},
                                .partition_by = kAccount,
                                .order_by = kTime,
                                .primary_key = {kAccount, ColumnId(1)}};
    return kSchema;
  }

  // It holds every 1,200th account by activity, starting with this rank. The skews are Zipf exponents.
  explicit LedgerPartition(std::uint32_t first_rank, double account_skew = 0.8, double merchant_skew = 1,
                           std::uint64_t seed = 0)
      : first_rank_(first_rank), merchant_skew_(merchant_skew), random_(first_rank + seed * kPartitions) {
    double total = 0;
    for (std::uint32_t rank = first_rank; rank <= kAccounts; rank += kPartitions)
      activity_.push_back(total += std::pow(rank, -account_skew));
    mean_gap_us_ = kHourUs / (kRowsAnHour * total / all_activity(account_skew));
  }

  // An account drawn by activity. Nothing if it is among the 100 busiest of the ledger.
  std::optional<std::int64_t> ordinary_account(fake::Random& random) const {
    const std::uint64_t rank = draw_rank(random);
    return rank > 100 ? std::optional(id_of(rank)) : std::nullopt;
  }

  std::int64_t any_account(fake::Random& random) const { return id_of(draw_rank(random)); }

  static std::int64_t draw_amount(fake::Random& random) {
    const double normal = std::sqrt(-2 * std::log(uniform(random))) * std::cos(2 * std::numbers::pi * uniform(random));
    return static_cast<std::int64_t>(std::exp(8 + 1.2 * normal)) * (random.chance(0.08) ? -1 : 1);
  }

  bool before(std::int64_t end_us) const { return now_us_ < end_us; }

  Bytes next_batch(std::uint32_t most_rows, std::int64_t end_us) {
    static constexpr std::array<std::string_view, 8> kKinds{"purchase", "purchase", "purchase",   "purchase",
                                                            "refund",   "transfer", "withdrawal", "chargeback"};
    RowBatchBuilder builder(schema());
    while (builder.rows() < most_rows && before(end_us)) {
      now_us_ += 1 + static_cast<std::int64_t>(-std::log(uniform(random_)) * mean_gap_us_);
      last_id_ = std::max(last_id_ + 1,
                          static_cast<std::int64_t>(static_cast<double>(now_us_ - kStartUs) * kRowsAnHour / kHourUs));
      const auto late_us = static_cast<std::int64_t>(random_.chance(0.02) ? random_.below(kHourUs) : 0);
      const std::int64_t amount = draw_amount(random_);
      const auto merchant = draw_merchant_rank() * 7919 % 200'000;
      const std::uint64_t country = random_.below(1 + random_.below(40));
      const std::array code{static_cast<char>('A' + country / 8), static_cast<char>('A' + country % 8)};
      const std::int64_t account = id_of(draw_rank(random_));
      if (last_id_ % kSampledOneIn == 0) sampled_.push_back({last_id_, account, now_us_ - late_us});
      builder.append(std::array<Value, 8>{last_id_, account, now_us_ - late_us, merchant, amount, random_.pick(kKinds),
                                          std::string_view(code.data(), code.size()),
                                          static_cast<std::int64_t>(random_.below(1000))});
    }
    return std::move(builder).finish();
  }

  // Other values for an earlier row, of any age.
  Bytes correction() {
    const auto [id, account, time_us] = random_.pick(sampled_);
    RowBatchBuilder builder(schema());
    builder.append(std::array<Value, 8>{id, account, time_us, draw_merchant_rank(), draw_amount(random_),
                                        std::string_view("refund"), std::string_view("AA"), std::int64_t{0}});
    return std::move(builder).finish();
  }

 private:
  static constexpr std::uint32_t kAccounts = 10'000'000;
  static constexpr double kRowsAnHour = 4'560'000;
  static constexpr std::int64_t kSampledOneIn = 64;
  static constexpr double kMerchants = 200'000;

  // About the sum of rank^-skew, for a skew below 1.
  static double all_activity(double skew) {
    return 1 + (std::pow(kAccounts, 1 - skew) - std::pow(1.5, 1 - skew)) / (1 - skew);
  }

  std::int64_t draw_merchant_rank() {
    const double rest = 1 - merchant_skew_;
    const double share = uniform(random_);
    return static_cast<std::int64_t>(rest == 0 ? std::pow(kMerchants, share)
                                               : std::pow(1 + share * (std::pow(kMerchants, rest) - 1), 1 / rest));
  }

  static double uniform(fake::Random& random) { return static_cast<double>((random.next() >> 11) + 1) * 0x1p-53; }
  static std::int64_t id_of(std::uint64_t rank) { return static_cast<std::int64_t>(fake::Random(rank).next() >> 1); }

  std::uint64_t draw_rank(fake::Random& random) const {
    const auto drawn = std::ranges::lower_bound(activity_, uniform(random) * activity_.back());
    return first_rank_ + static_cast<std::uint64_t>(drawn - activity_.begin()) * kPartitions;
  }

  std::uint32_t first_rank_;
  double merchant_skew_;
  fake::Random random_;
  std::vector<double> activity_;  // Cumulative.
  double mean_gap_us_ = 0;
  std::int64_t now_us_ = kStartUs;
  std::int64_t last_id_ = 0;
  std::vector<std::array<std::int64_t, 3>> sampled_;  // The id, account and time of some rows.
};

}  // namespace th::rig

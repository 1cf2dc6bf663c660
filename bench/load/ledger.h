#pragma once

#include <array>
#include <string>
#include <string_view>

#include "random.h"
#include "util.h"

namespace tallybench {

constexpr int64_t kRowsAnHour = 4'560'000;
constexpr int64_t kMaxLatenessUs = kHourUs;
constexpr uint32_t kCountries = 40;
constexpr int kRiskScores = 1000;
constexpr std::array<std::string_view, 5> kKinds = {"purchase", "refund", "transfer", "withdrawal", "chargeback"};

struct LedgerShape {
  uint64_t seed = 1;
  uint32_t accounts = 10'000'000;
  uint32_t merchants = 200'000;
  double account_skew = 0.8;
  double merchant_skew = 1.0;
  double refund_share = 0.08;
  double late_share = 0.02;
  int64_t slice = 1;  // one node's part of a larger ledger: rows arrive this many times more slowly
  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(LedgerShape, seed, accounts, merchants, account_skew, merchant_skew,
                                              refund_share, late_share, slice)
};

// A row's number is its txn_id.
struct Row {
  int64_t ts;
  uint32_t account;  // the rank by activity, from 0; see Ledger::account_id
  uint32_t merchant_id;
  int32_t amount;
  uint16_t risk_score;
  uint8_t kind;
  uint8_t country;
};

// An endless ledger in which each row is a function of the shape and the row's number. Immutable, so any thread may
// use it. Row n arrives at clock(n), and clock(n) - kMaxLatenessUs <= ts < clock(n + 1).
class Ledger {
 public:
  explicit Ledger(const LedgerShape& shape);

  int64_t clock(int64_t number) const;
  // A row number before which every ts is below `time_us`.
  int64_t first_row_at(int64_t time_us) const;

  const LedgerShape& shape() const { return shape_; }
  Row row(int64_t number) const;
  uint32_t account_of(int64_t number) const { return accounts_.draw(bits(number, Field::kAccount)); }
  bool is_late(int64_t number) const { return unit(bits(number, Field::kLate)) < shape_.late_share; }
  int64_t account_id(uint32_t rank) const;
  // Rows [first, end) with a header line.
  std::string csv(int64_t first, int64_t end) const;

  uint32_t draw_account(Random& random) const { return accounts_.draw(random.next()); }
  int32_t draw_amount(Random& random) const { return static_cast<int32_t>(amounts_.draw(random.next()) + 1); }

 private:
  enum class Field : uint8_t { kAccount, kLate, kTime, kMerchant, kAmount, kKind, kCountry, kRisk };
  uint64_t bits(int64_t number, Field field) const {
    return mix(key_ + ((static_cast<uint64_t>(number) * 8 + static_cast<uint64_t>(field)) * kGoldenRatio));
  }

  LedgerShape shape_;
  uint64_t key_;
  Distribution accounts_, merchants_, amounts_, kinds_, countries_;
  std::vector<uint32_t> merchant_ids_;
};

std::string_view country_name(uint32_t country);
void append_rfc3339(std::string& out, int64_t time_us);

}  // namespace tallybench

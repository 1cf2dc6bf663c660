#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "random.h"
#include "util.h"

namespace tallybench {

constexpr int64_t kRowsAnHour = 4'560'000;
constexpr int64_t kRowsAReplacement = 20;  // 1,000 replacements a second beside 20,000 new rows
constexpr int64_t kMaxLatenessUs = kHourUs;
constexpr uint32_t kCountries = 40;
constexpr int kRiskScores = 1000;
constexpr std::array<std::string_view, 5> kKinds = {"purchase", "refund", "transfer", "withdrawal", "chargeback"};
constexpr uint8_t kChargeback = 4;

struct LedgerShape {
  uint64_t seed = 1;
  uint32_t accounts = 10'000'000;
  uint32_t merchants = 200'000;
  double account_skew = 0.8;
  double merchant_skew = 1.0;
  double refund_share = 0.08;
  double late_share = 0.02;
  int64_t slice = 1;  // one node's part of a larger ledger: rows arrive this many times more slowly
  // The part holds the accounts whose rank by activity is `first_rank + i * rank_stride`, each with its true activity.
  uint32_t first_rank = 0;
  uint32_t rank_stride = 1;
  int64_t origin_us = 1'767'225'600 * kSecondUs;  // 2026-01-01T00:00:00Z
  bool random_ids = false;                        // otherwise a row's txn_id is its number
  bool string_ids = false;                        // accounts and merchants are strings of 20 bytes
  bool risky_merchants = false;                   // one in fifty has ten times the share of chargebacks
  // The stretches [first, end) of row numbers that bring replacements with them, in ascending order.
  std::vector<std::pair<int64_t, int64_t>> replacing;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(LedgerShape, seed, accounts, merchants, account_skew, merchant_skew,
                                              refund_share, late_share, slice, first_rank, rank_stride, origin_us,
                                              random_ids, string_ids, risky_merchants, replacing)
};

// A new amount for row `target`. It is written together with the later row `with`, so one row number tells how far
// both the rows and the replacements have come.
struct Replacement {
  int64_t target;
  int64_t with;
  int32_t amount;
};

struct Row {
  int64_t ts;
  uint32_t account;  // numbered from 0 by activity among those that the ledger holds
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
  uint32_t held_accounts() const { return (shape_.accounts - shape_.first_rank - 1) / shape_.rank_stride + 1; }
  // The account of a rank among all accounts, if this ledger holds it.
  std::optional<uint32_t> held_account(uint32_t rank) const;
  // The row as it was first written.
  Row row(int64_t number) const;
  int64_t txn_id(int64_t number) const;
  // Those that come with rows [first, end), in the order in which they take effect.
  std::vector<Replacement> replacements(int64_t first, int64_t end) const;
  uint32_t account_of(int64_t number) const { return accounts_.draw(bits(number, Field::kAccount)); }
  uint32_t merchant_of(int64_t number) const { return merchant_ids_[merchants_.draw(bits(number, Field::kMerchant))]; }
  bool is_late(int64_t number) const { return unit(bits(number, Field::kLate)) < shape_.late_share; }
  int64_t account_id(uint32_t account) const;
  // The id that the table has for a row's `merchant_id`.
  int64_t stored_merchant(uint32_t merchant_id) const;
  // An account's or a merchant's id as the service takes and gives it. The strings sort as their numbers do.
  Json id_json(int64_t id) const;
  // Rows [first, end) with a header line.
  std::string csv(int64_t first, int64_t end) const;
  std::string csv(std::span<const Replacement> replacements) const;

  int32_t draw_amount(Random& random) const { return static_cast<int32_t>(amounts_.draw(random.next()) + 1); }
  uint32_t draw_busy_merchant(Random& random) const { return merchant_ids_[merchants_.draw(random.next())]; }

 private:
  enum class Field : uint8_t { kAccount, kLate, kTime, kMerchant, kAmount, kKind, kCountry, kRisk };
  uint64_t bits(int64_t number, Field field) const {
    return mix(key_ + ((static_cast<uint64_t>(number) * 8 + static_cast<uint64_t>(field)) * kGoldenRatio));
  }

  LedgerShape shape_;
  uint64_t key_;
  Distribution accounts_, merchants_, amounts_, kinds_, risky_kinds_, countries_;
  std::vector<uint32_t> merchant_ids_;
};

std::string_view country_name(uint32_t country);
void append_rfc3339(std::string& out, int64_t time_us);

}  // namespace tallybench

#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "drift.h"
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

// Corrections of old rows. Of the rows [first, end), one in `every` brings `corrections` with it. They evenly insert,
// change or delete, anywhere in the two months before row `stored`.
struct Backfill {
  int64_t stored = 0, first = 0, end = 0, every = 1, corrections = 0;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Backfill, stored, first, end, every, corrections)
};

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
  // The heavy merchants change, volume follows the hour and the weekday, and a merchant has a usual country.
  bool drift = false;
  std::vector<int64_t> takeovers;  // with drift, the rows at which an unknown merchant becomes the heaviest
  std::vector<Backfill> backfills;
  // The stretches [first, end) of row numbers that bring replacements with them, in ascending order.
  std::vector<std::pair<int64_t, int64_t>> replacing;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(LedgerShape, seed, accounts, merchants, account_skew, merchant_skew,
                                              refund_share, late_share, slice, first_rank, rank_stride, origin_us,
                                              random_ids, string_ids, risky_merchants, drift, takeovers, backfills,
                                              replacing)
};

enum class Action : uint8_t {
  kReplace,  // gives the row a new amount, and stores it again if it was deleted
  kDelete,
  kInsert,  // stores the row's twin, which nothing changes afterwards
};

// A correction of row `target`. It is written together with the later row `with`, so one row number tells how far
// both the rows and the corrections have come.
struct Correction {
  int64_t target;
  int64_t with;
  int32_t amount = 0;
  Action action = Action::kReplace;
};

// Groups of one action each, which have the effect of all the corrections in whatever order they are written.
std::vector<std::vector<Correction>> independent_groups(std::span<const Correction> corrections);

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
  // A row that only a backfill stores. It has the time and the txn_id of row `number`, and another account.
  Row twin(int64_t number) const;
  int64_t txn_id(int64_t number) const;
  // Those that come with rows [first, end), in the order in which they take effect.
  std::vector<Correction> corrections(int64_t first, int64_t end) const;
  uint32_t account_of(int64_t number) const { return accounts_.draw(bits(number, Field::kAccount)); }
  uint32_t merchant_of(int64_t number) const { return draw_merchant(bits(number, Field::kMerchant), number); }
  bool is_late(int64_t number) const { return unit(bits(number, Field::kLate)) < shape_.late_share; }
  int64_t account_id(uint32_t account) const;
  // The id that the table has for a row's `merchant_id`.
  int64_t stored_merchant(uint32_t merchant_id) const;
  // An account's or a merchant's id as the service takes and gives it. The strings sort as their numbers do.
  Json id_json(int64_t id) const;
  // Rows [first, end) with a header line.
  std::string csv(int64_t first, int64_t end) const;
  std::string csv(std::span<const Correction> corrections) const;

  int32_t draw_amount(Random& random) const { return static_cast<int32_t>(amounts_.draw(random.next()) + 1); }
  // By activity at the time of row `number`.
  uint32_t draw_merchant(uint64_t random_bits, int64_t number) const {
    const uint32_t rank = merchants_.draw(random_bits);
    return ranks_ ? ranks_->holder(rank, number) : merchant_ids_[rank];
  }

 private:
  enum class Field : uint8_t { kAccount, kLate, kTime, kMerchant, kAmount, kKind, kCountry, kRisk };
  uint64_t bits(int64_t number, Field field) const {
    return mix(key_ + ((static_cast<uint64_t>(number) * 8 + static_cast<uint64_t>(field)) * kGoldenRatio));
  }
  // With the time of row `number`, and the other values that `source` gives.
  Row draw_row(int64_t number, int64_t source) const;
  uint32_t draw_country(uint64_t random_bits, uint32_t merchant_id) const;
  Correction draw_replacement(Random& random, int64_t target, int64_t with) const;
  void add_backfill(std::vector<Correction>& found, const Backfill& backfill, int64_t first, int64_t end) const;

  LedgerShape shape_;
  uint64_t key_;
  Distribution accounts_, merchants_, amounts_, kinds_, risky_kinds_, countries_;
  std::vector<uint32_t> merchant_ids_;
  std::optional<DriftingRanks> ranks_;
};

std::string_view country_name(uint32_t country);
void append_rfc3339(std::string& out, int64_t time_us);

}  // namespace tallybench

#include "ledger.h"

#include <fmt/compile.h>

#include <numeric>

namespace tallybench {
namespace {

constexpr int64_t kOriginUs = 1'767'225'600 * kSecondUs;  // 2026-01-01T00:00:00Z
constexpr uint32_t kMaxAmount = 100'000'000;
constexpr uint8_t kRefund = 1;

// An hour's microseconds over its rows, in lowest terms.
constexpr int64_t kStepUs = kHourUs / std::gcd(kHourUs, kRowsAnHour);
constexpr int64_t kStepRows = kRowsAnHour / std::gcd(kHourUs, kRowsAnHour);

Distribution kind_distribution(double refunds) {
  const double rest = (1 - refunds) / 92;
  const std::array shares = {70 * rest, refunds, 12 * rest, 9 * rest, rest};
  return {kKinds.size(), [&](double kind, double) { return shares.at(static_cast<size_t>(kind)); }};
}

template <typename Format, typename... Args>
void append(std::string& out, const Format& format, const Args&... args) {
  std::array<char, 96> text;  // NOLINT(*-member-init): longer than any piece of a row
  out.append(text.data(), fmt::format_to(text.data(), format, args...));
}

}  // namespace

Ledger::Ledger(const LedgerShape& shape)
    : shape_(shape),
      key_(mix(shape.seed + kGoldenRatio)),
      accounts_(Distribution::zipf(shape.accounts, shape.account_skew)),
      merchants_(Distribution::zipf(shape.merchants, shape.merchant_skew)),
      amounts_(Distribution::log_normal(kMaxAmount, 8.0, 1.5)),
      kinds_(kind_distribution(shape.refund_share)),
      countries_(Distribution::zipf(kCountries, 1.0)),
      merchant_ids_(shape.merchants) {
  Random random(shape.seed, 1);
  for (uint32_t i = 0; i < shape.merchants; ++i) {
    merchant_ids_[i] = i + 1;
    std::swap(merchant_ids_[i], merchant_ids_[random.between(0, i + 1)]);
  }
}

int64_t Ledger::clock(int64_t number) const { return kOriginUs + (number * kStepUs * shape_.slice / kStepRows); }

int64_t Ledger::first_row_at(int64_t time_us) const {
  return std::max<int64_t>(0, (time_us - kOriginUs) * kStepRows / (kStepUs * shape_.slice));
}

Row Ledger::row(int64_t number) const {
  const auto kind = static_cast<uint8_t>(kinds_.draw(bits(number, Field::kKind)));
  const auto amount = static_cast<int32_t>(amounts_.draw(bits(number, Field::kAmount)) + 1);
  const uint64_t time = bits(number, Field::kTime);
  const int64_t offset_us = is_late(number) ? -static_cast<int64_t>(scale(time, kMaxLatenessUs))
                                            : static_cast<int64_t>(scale(time, kStepUs * shape_.slice / kStepRows));
  return {.ts = clock(number) + offset_us,
          .account = account_of(number),
          .merchant_id = merchant_ids_[merchants_.draw(bits(number, Field::kMerchant))],
          .amount = kind == kRefund ? -amount : amount,
          .risk_score = static_cast<uint16_t>(scale(bits(number, Field::kRisk), kRiskScores)),
          .kind = kind,
          .country = static_cast<uint8_t>(countries_.draw(bits(number, Field::kCountry)))};
}

int64_t Ledger::account_id(uint32_t rank) const {
  // Each step permutes the 63-bit numbers, so no two accounts share an id.
  constexpr uint64_t kMask = INT64_MAX;
  uint64_t id = (key_ + rank) & kMask;
  for (int round = 0; round < 3; ++round) id = ((id ^ (id >> 31)) * kGoldenRatio) & kMask;
  return static_cast<int64_t>(id ^ (id >> 31));
}

std::string Ledger::csv(int64_t first, int64_t end) const {
  std::string out = "txn_id,account_id,ts,merchant_id,amount,kind,country,risk_score\n";
  out.reserve((end - first + 1) * 100);
  for (int64_t number = first; number < end; ++number) {
    const Row r = row(number);
    append(out, FMT_COMPILE("{},{},"), number, account_id(r.account));
    append_rfc3339(out, r.ts);
    append(out, FMT_COMPILE(",{},{},{},{},{}\n"), r.merchant_id, r.amount, kKinds.at(r.kind), country_name(r.country),
           r.risk_score);
  }
  return out;
}

std::string_view country_name(uint32_t country) {
  constexpr std::string_view kCodes =
      "USGBDEFRINBRJPCAAUESITNLMXKRSEPLCHIEBEATSGNODKFIPTNZZAAETRIDCZGRHUROCLARCOTHMYPH";
  static_assert(kCodes.size() == size_t{2} * kCountries);
  return kCodes.substr(size_t{2} * country, 2);
}

void append_rfc3339(std::string& out, int64_t time_us) {
  const std::chrono::sys_time<std::chrono::microseconds> time{std::chrono::microseconds(time_us)};
  const auto midnight = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(midnight);
  const int64_t us = (time - midnight).count();
  append(out, FMT_COMPILE("{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:06}Z"), static_cast<int>(date.year()),
         static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()), us / kHourUs, us / kMinuteUs % 60,
         us / kSecondUs % 60, us % kSecondUs);
}

}  // namespace tallybench

#include "ledger.h"

#include <fmt/compile.h>

#include <charconv>
#include <map>
#include <numeric>
#include <unordered_map>

namespace tallybench {
namespace {

constexpr std::string_view kHeader = "txn_id,account_id,ts,merchant_id,amount,kind,country,risk_score\n";
constexpr int64_t kOldestReplacedUs = 120 * kDayUs;
constexpr int64_t kOldestBackfilledUs = 61 * kDayUs;
constexpr double kUsualCountryShare = 0.8;
constexpr uint32_t kMaxAmount = 100'000'000;
constexpr uint8_t kRefund = 1;
constexpr uint32_t kRiskyOneIn = 50;
constexpr double kRiskyFactor = 10;

// An hour's microseconds over its rows, in lowest terms.
constexpr int64_t kStepUs = kHourUs / std::gcd(kHourUs, kRowsAnHour);
constexpr int64_t kStepRows = kRowsAnHour / std::gcd(kHourUs, kRowsAnHour);

Distribution kind_distribution(double refunds, double chargebacks) {
  const double rest = (1 - refunds) / 92;
  const std::array shares = {(71 - chargebacks) * rest, refunds, 12 * rest, 9 * rest, chargebacks * rest};
  return {kKinds.size(), [&](double kind, double) { return shares.at(static_cast<size_t>(kind)); }};
}

constexpr size_t kMostRowBytes = 160;

template <typename Out>
Out write_string_id(Out out, int64_t id) {
  return fmt::format_to(out, FMT_COMPILE("i{:019}"), id);
}

// Writes times in RFC 3339. Most rows have the second of the row before, so it keeps that text.
class TimeWriter {
 public:
  char* write(char* out, int64_t time_us) {
    const std::chrono::sys_time<std::chrono::microseconds> time{std::chrono::microseconds(time_us)};
    if (const auto second = std::chrono::floor<std::chrono::seconds>(time); second != second_) start(second);
    out = std::copy_n(text_.data(), text_.size(), out);
    // The leading 1 keeps the zeros, and gives way to the point.
    char* end = fmt::format_to(out, FMT_COMPILE("{}Z"), kSecondUs + (time - second_).count());
    *out = '.';
    return end;
  }

 private:
  void start(std::chrono::sys_seconds second) {
    second_ = second;
    const auto midnight = std::chrono::floor<std::chrono::days>(second);
    const std::chrono::year_month_day date(midnight);
    const int64_t s = (second - midnight).count();
    fmt::format_to_n(text_.data(), text_.size(), "{:04}-{:02}-{:02}T{:02}:{:02}:{:02}", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()), s / 3600, s / 60 % 60,
                     s % 60);
  }

  std::chrono::sys_seconds second_ = std::chrono::sys_seconds::min();
  std::array<char, sizeof "2026-01-01T00:00:00" - 1> text_{};
};

void append_row(std::string& out, const Ledger& ledger, TimeWriter& times, int64_t number, const Row& row) {
  std::array<char, kMostRowBytes> text;  // NOLINT(*-member-init): written before it is read
  char* end = text.data();
  const auto put = [&](auto value) {
    end = std::to_chars(end, text.end(), value).ptr;
    *end++ = ',';
  };
  const auto put_id = [&](int64_t id) {
    if (!ledger.shape().string_ids) return put(id);
    end = write_string_id(end, id);
    *end++ = ',';
  };
  put(ledger.txn_id(number));
  put_id(ledger.account_id(row.account));
  end = times.write(end, row.ts);
  *end++ = ',';
  put_id(ledger.stored_merchant(row.merchant_id));
  put(row.amount);
  for (const std::string_view name : {kKinds.at(row.kind), country_name(row.country)}) {
    end = std::ranges::copy(name, end).out;
    *end++ = ',';
  }
  put(row.risk_score);
  end[-1] = '\n';
  out.append(text.data(), static_cast<size_t>(end - text.data()));
}

// Each step permutes the 63-bit numbers, so no two numbers share a result.
int64_t scatter(uint64_t number) {
  constexpr uint64_t kMask = INT64_MAX;
  uint64_t id = number & kMask;
  for (int round = 0; round < 3; ++round) id = ((id ^ (id >> 31)) * kGoldenRatio) & kMask;
  return static_cast<int64_t>(id ^ (id >> 31));
}

int64_t round_up(int64_t number, int64_t step) { return (number + step - 1) / step * step; }

}  // namespace

std::vector<std::vector<Correction>> independent_groups(std::span<const Correction> corrections) {
  std::unordered_map<int64_t, Action> last;
  for (const Correction& each : corrections) {
    if (each.action != Action::kInsert) last[each.target] = each.action;
  }
  std::map<Action, std::vector<Correction>> by_action;
  for (const Correction& each : corrections) {
    if (each.action == Action::kInsert || each.action == last[each.target]) by_action[each.action].push_back(each);
  }
  std::vector<std::vector<Correction>> groups;
  groups.reserve(by_action.size());
  for (auto& [action, group] : by_action) groups.push_back(std::move(group));
  return groups;
}

Ledger::Ledger(const LedgerShape& shape)
    : shape_(shape),
      key_(mix(shape.seed + kGoldenRatio)),
      accounts_(Distribution::zipf(held_accounts(), shape.account_skew, shape.first_rank, shape.rank_stride)),
      merchants_(Distribution::zipf(shape.merchants, shape.merchant_skew)),
      amounts_(Distribution::log_normal(kMaxAmount, 8.0, 1.5)),
      kinds_(kind_distribution(shape.refund_share, 1)),
      risky_kinds_(kind_distribution(shape.refund_share, kRiskyFactor)),
      countries_(Distribution::zipf(kCountries, 1.0)),
      merchant_ids_(shape.merchants) {
  Random random(shape.seed, 1);
  for (uint32_t i = 0; i < shape.merchants; ++i) {
    merchant_ids_[i] = i + 1;
    std::swap(merchant_ids_[i], merchant_ids_[random.between(0, i + 1)]);
  }
  const double rows_a_day = 24.0 * kRowsAnHour / static_cast<double>(shape.slice);
  if (shape.drift) ranks_.emplace(merchant_ids_, rows_a_day, shape.takeovers, mix(key_));
}

int64_t Ledger::clock(int64_t number) const {
  const int64_t elapsed_us = number * kStepUs * shape_.slice / kStepRows;
  return shape_.drift ? from_steady_us(to_steady_us(shape_.origin_us) + elapsed_us) : shape_.origin_us + elapsed_us;
}

int64_t Ledger::first_row_at(int64_t time_us) const {
  if (time_us <= shape_.origin_us) return 0;
  const int64_t elapsed_us =
      shape_.drift ? to_steady_us(time_us) - to_steady_us(shape_.origin_us) : time_us - shape_.origin_us;
  return elapsed_us * kStepRows / (kStepUs * shape_.slice);
}

Row Ledger::row(int64_t number) const { return draw_row(number, number); }

Row Ledger::twin(int64_t number) const {
  Row twin = draw_row(number, ~number);
  if (twin.account == account_of(number)) twin.account = (twin.account + 1) % held_accounts();
  return twin;
}

Row Ledger::draw_row(int64_t number, int64_t source) const {
  const uint32_t merchant_id = draw_merchant(bits(source, Field::kMerchant), number);
  const Distribution& kinds = shape_.risky_merchants && merchant_id % kRiskyOneIn == 0 ? risky_kinds_ : kinds_;
  const auto kind = static_cast<uint8_t>(kinds.draw(bits(source, Field::kKind)));
  const auto amount = static_cast<int32_t>(amounts_.draw(bits(source, Field::kAmount)) + 1);
  const uint64_t time = bits(number, Field::kTime);
  const int64_t arrival_us = clock(number);
  const int64_t step_us = shape_.drift ? clock(number + 1) - arrival_us : kStepUs * shape_.slice / kStepRows;
  const int64_t offset_us =
      is_late(number) ? -static_cast<int64_t>(scale(time, kMaxLatenessUs)) : static_cast<int64_t>(scale(time, step_us));
  return {.ts = arrival_us + offset_us,
          .account = account_of(source),
          .merchant_id = merchant_id,
          .amount = kind == kRefund ? -amount : amount,
          .risk_score = static_cast<uint16_t>(scale(bits(source, Field::kRisk), kRiskScores)),
          .kind = kind,
          .country = static_cast<uint8_t>(draw_country(bits(source, Field::kCountry), merchant_id))};
}

uint32_t Ledger::draw_country(uint64_t random_bits, uint32_t merchant_id) const {
  const bool is_usual = shape_.drift && unit(mix(~random_bits)) < kUsualCountryShare;
  return countries_.draw(is_usual ? Random(~key_, merchant_id).next() : random_bits);
}

int64_t Ledger::txn_id(int64_t number) const { return shape_.random_ids ? scatter(~key_ + number) : number; }

int64_t Ledger::account_id(uint32_t account) const {
  return scatter(key_ + shape_.first_rank + (uint64_t{account} * shape_.rank_stride));
}

int64_t Ledger::stored_merchant(uint32_t merchant_id) const {
  return shape_.string_ids ? scatter(mix(key_) + merchant_id) : merchant_id;
}

Json Ledger::id_json(int64_t id) const {
  if (!shape_.string_ids) return id;
  std::string text;
  write_string_id(std::back_inserter(text), id);
  return text;
}

std::optional<uint32_t> Ledger::held_account(uint32_t rank) const {
  if (rank % shape_.rank_stride != shape_.first_rank) return std::nullopt;
  return rank / shape_.rank_stride;
}

Correction Ledger::draw_replacement(Random& random, int64_t target, int64_t with) const {
  const int32_t amount = draw_amount(random);
  return {.target = target, .with = with, .amount = row(target).kind == kRefund ? -amount : amount};
}

void Ledger::add_backfill(std::vector<Correction>& found, const Backfill& backfill, int64_t first, int64_t end) const {
  const int64_t oldest = first_row_at(clock(backfill.stored) - kOldestBackfilledUs);
  for (int64_t with = round_up(std::max(first, backfill.first), backfill.every); with < std::min(end, backfill.end);
       with += backfill.every) {
    Random random(key_, ~with);
    for (int64_t i = 0; i < backfill.corrections; ++i) {
      found.push_back(draw_replacement(random, random.between(oldest, backfill.stored), with));
      found.back().action = static_cast<Action>(random.between(0, 3));
    }
  }
}

std::vector<Correction> Ledger::corrections(int64_t first, int64_t end) const {
  std::vector<Correction> found;
  for (const auto& [stretch_first, stretch_end] : shape_.replacing) {
    const int64_t begin = std::max({first, stretch_first, int64_t{1}});
    for (int64_t with = round_up(begin, kRowsAReplacement); with < std::min(end, stretch_end);
         with += kRowsAReplacement) {
      Random random(key_, with);
      const int64_t oldest_us = std::clamp(clock(with) - clock(0), kMinuteUs, kOldestReplacedUs);
      const int64_t age_us = std::llround(random.log_uniform(kMinuteUs, static_cast<double>(oldest_us)));
      found.push_back(draw_replacement(random, std::min(first_row_at(clock(with) - age_us), with - 1), with));
    }
  }
  for (const Backfill& backfill : shape_.backfills) add_backfill(found, backfill, first, end);
  std::ranges::stable_sort(found, {}, &Correction::with);
  return found;
}

std::string Ledger::csv(int64_t first, int64_t end) const {
  std::string out(kHeader);
  out.reserve((end - first + 1) * 100);
  TimeWriter times;
  // Rows that are drawn together wait for memory together.
  std::array<Row, 64> rows{};
  for (int64_t begin = first; begin < end; begin += std::ssize(rows)) {
    const int64_t count = std::min(std::ssize(rows), end - begin);
    for (int64_t at = 0; at < count; ++at) rows[at] = row(begin + at);
    for (int64_t at = 0; at < count; ++at) append_row(out, *this, times, begin + at, rows[at]);
  }
  return out;
}

std::string Ledger::csv(std::span<const Correction> corrections) const {
  std::string out(kHeader);
  TimeWriter times;
  for (const Correction& correction : corrections) {
    Row written = correction.action == Action::kInsert ? twin(correction.target) : row(correction.target);
    if (correction.action == Action::kReplace) written.amount = correction.amount;
    append_row(out, *this, times, correction.target, written);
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
  std::array<char, kMostRowBytes> text{};
  out.append(text.data(), TimeWriter().write(text.data(), time_us));
}

}  // namespace tallybench

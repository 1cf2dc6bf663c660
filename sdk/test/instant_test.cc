// An Instant behaves as its count of nanoseconds would, in 128 bits.

#include <gmock/gmock.h>

#include <random>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

using detail::Nanoseconds;
using testing::AllOf;
using testing::HasSubstr;

constexpr Column<"instants.ts", std::optional<Time>> ts;

static_assert(!std::is_constructible_v<Time, Instant>);
static_assert(std::is_convertible_v<std::chrono::sys_days, Instant>);

Instant at(Int128 since_epoch_ns) { return Instant() + Nanoseconds(since_epoch_ns); }

bool passes(const Filter& filter, std::int64_t cell) {
  const abi::Filter& condition = filter.conditions.at(0).second;
  const auto& values = std::get<std::vector<std::int64_t>>(condition.values);
  using enum abi::Compare;
  switch (condition.compare) {
    case eq:
      return cell == values.at(0);
    case ne:
      return cell != values.at(0);
    case lt:
      return cell < values.at(0);
    case le:
      return cell <= values.at(0);
    case gt:
      return cell > values.at(0);
    case ge:
      return cell >= values.at(0);
    case in:
      return std::ranges::count(values, cell) != 0;
    case is_null:
      return false;
    case not_null:
      return true;
  }
}

TEST(Instant, ComparesExactlyWithCellsAndInFilters) {
  for (std::int64_t bound_ns = -2001; bound_ns <= 2001; ++bound_ns) {
    for (std::int64_t cell_us = -3; cell_us <= 3; ++cell_us) {
      const auto is_exact = [&](auto compare) {
        const bool exact = compare(cell_us * 1000, bound_ns);
        return compare(detail::from_int<Time>(cell_us), at(bound_ns)) == exact &&
               passes(compare(ts, at(bound_ns)), cell_us) == exact;
      };
      ASSERT_TRUE(is_exact(std::equal_to()) && is_exact(std::not_equal_to()) && is_exact(std::less()) &&
                  is_exact(std::less_equal()) && is_exact(std::greater()) && is_exact(std::greater_equal()))
          << cell_us << " and " << bound_ns;
      ASSERT_EQ(passes(ts.in(std::vector{at(bound_ns)}), cell_us), cell_us * 1000 == bound_ns);
    }
  }
}

TEST(Instant, KeepsEveryDigitWhenMovedSentOrPrinted) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): a failure must repeat.
  std::uniform_int_distribution<std::int64_t> any_us(detail::to_int(parse_time("0000-01-01T00:00:00Z").value()),
                                                     detail::to_int(parse_time("9999-12-31T00:00:00Z").value()));
  const auto draw = [&] {
    const Int128 whole_us = any_us(random);
    return whole_us * 1000 + random() % 1000;
  };
  const auto sent = [](const Instant& instant) {
    std::string bytes;
    detail::put_sortable<Instant>(bytes, instant);
    return bytes;
  };
  for (int round = 0; round < 2000; ++round) {
    const Int128 a = draw();
    const Int128 b = round % 2 == 0 ? draw() : a + random() % 3000 - 1500;
    ASSERT_TRUE(at(a) - at(b) == Nanoseconds(a - b));
    ASSERT_EQ(at(b) + (at(a) - at(b)), at(a));
    ASSERT_EQ(at(a) - (at(a) - at(b)), at(b));
    ASSERT_EQ(at(a) - std::chrono::days(1), at(a - 86'400'000'000'000));
    ASSERT_EQ(at(a) < at(b), a < b);
    ASSERT_EQ(sent(at(a)) < sent(at(b)), a < b);
    ASSERT_EQ(detail::from_sortable<Instant>(sent(at(a))), at(a));
    ASSERT_EQ(parse_instant(format_time(at(a))), at(a));
  }
}

TEST(Instant, ASpanComputesAsADurationDoes) {
  using std::chrono::microseconds;
  const auto span = at(2500) - Time();
  EXPECT_EQ(Time() + (2 * span + span * Int<1>(2) - microseconds(1)) / 4, at(2250));
  EXPECT_EQ(Time() - -span % microseconds(1), at(500));
  EXPECT_EQ(span / microseconds(1), 2);
  EXPECT_EQ(microseconds(10) / span, 4);
  EXPECT_EQ(std::chrono::duration<double>(span).count(), 2.5e-6);
  EXPECT_THROW(std::ignore = (Instant(Time::max()) - Time()) / std::chrono::nanoseconds(1), Failed);
}

TEST(Instant, EndsTheCallBeyondTheRangeOfATime) {
  const std::chrono::nanoseconds tick(1);
  EXPECT_THROW(std::ignore = (Instant(Time::max()) + tick).ceil(), Failed);
  EXPECT_THROW(std::ignore = Instant(Time::min()) - tick, Failed);
}

struct Times {
  std::optional<Time> time;
  std::optional<Instant> instant;
  TH_FIELDS(time, instant)
};

std::string read(const std::string& query) {
  Times times;
  const detail::Verdict wrong = detail::read_arguments({.query = query}, "/", times);
  return wrong ? wrong->sentence() : Json(times).text();
}

TEST(Instant, AnArgumentKeepsItsDigitsOrIsRefused) {
  EXPECT_EQ(read("time=2024-02-29T00:00:00.000001000000Z&instant=2024-02-29T01:00:00.000001001000+01:00"),
            R"({"time":"2024-02-29T00:00:00.000001Z","instant":"2024-02-29T00:00:00.000001001Z"})");
  EXPECT_THAT(read("time=2024-02-29T00:00:00.0000011Z"),
              AllOf(HasSubstr("time must have at most six"), HasSubstr("Instant")));
  EXPECT_THAT(read("instant=2024-02-29T00:00:00.0000000001Z"), HasSubstr("instant must have at most nine"));
  EXPECT_THAT(read("time=2016-12-31T23:59:60Z"), HasSubstr("leap second"));
  EXPECT_THAT(read("instant=2016-12-31T23:59:60Z"), HasSubstr("leap second"));
}

}  // namespace
}  // namespace tallyhost::test

// No condition of a plan vanishes or changes on its way from the request.

#include <gmock/gmock.h>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

using testing::HasSubstr;

constexpr Column<"plans.ts", Time> ts;
constexpr Column<"plans.land", std::optional<std::string>> land;

struct Base {
  struct Args {
    std::optional<Instant> at;
    std::optional<std::vector<std::string>> lands;
    TH_FIELDS(at, lands)
  };
  struct Partial {
    Min<Time> first;
    Tally<std::optional<std::string>, Count> lands;
    TH_FIELDS(first, lands)
  };
  static void partition(Rows<land> rows, Partial& out) {
    for (auto [each] : rows) ++out.lands[each];
  }
};

template <auto Decide>
struct Reducing : Base {
  static Decision reduce(const Args& args, const Partial& all) { return Decide(args, all); }
};

// The filter of the next round, after one row whose land is null.
template <auto Decide>
Filter next_filter() {
  const detail::StageCall call = detail::call_stage<Reducing<Decide>>({});
  const std::string merged = run_partitions(call, {{{{Cell{}}}}}, {});
  return std::get<Plan>(detail::StageAdapter<Reducing<Decide>>::reduce(call.state, merged)).filter();
}

TEST(Plans, OnlyAnAbsentArgumentTurnsAFilterOff) {
  constexpr auto kGiven = [](auto& args, auto&) { return scan(ts < if_given(args.at), land.in(if_given(args.lands))); };
  constexpr auto kBare = [](auto& args, auto&) { return scan(ts.between(Time(), args.at), ts < if_given(args.at)); };
  constexpr auto kBareList = [](auto& args, auto&) { return scan(land.in(args.lands)); };
  constexpr auto kEmptyMin = [](auto& args, auto& all) {
    return scan(ts >= all.first.value(), ts < if_given(args.at));
  };
  constexpr auto kCopied = [](auto&, auto& all) { return scan(ts >= std::optional<Time>(all.first.value())); };
  constexpr auto kNullKey = [](auto&, auto& all) { return scan(land == all.lands.keys().at(0)); };
  const auto names = [](const std::string& column) {
    return testing::ThrowsMessage<Failed>(testing::AllOf(HasSubstr(column), HasSubstr("if_given")));
  };
  EXPECT_TRUE(next_filter<kGiven>().conditions.empty());
  EXPECT_THAT(&next_filter<kBare>, names("plans.ts"));
  EXPECT_THAT(&next_filter<kBareList>, names("plans.land"));
  EXPECT_THAT(&next_filter<kEmptyMin>, names("plans.ts"));
  EXPECT_THAT(&next_filter<kCopied>, names("plans.ts"));
  EXPECT_THAT(&next_filter<kNullKey>, names("plans.land"));
}

template <auto Decide>
struct Handling {
  using Args = Base::Args;
  static Decision handle(const Request& /*request*/, const Args& args) { return Decide(args); }
};

// The body of the response, or the value of the plan's last filter.
template <auto Decide>
std::string ask(const std::string& query) {
  const Decision decision = detail::handle_route<Handling<Decide>>({.query = query}, "/");
  if (const auto* response = std::get_if<Response>(&decision)) return response->body;
  const abi::Values& values = std::get<Plan>(decision).filter().conditions.back().second.values;
  return format_time(detail::from_int<Time>(std::get<0>(values).at(0)));
}

TEST(Plans, ATimeBetweenTwoMicrosecondsIsRoundedAsEachComparisonNeeds) {
  using std::chrono::days;
  const std::string query = "at=2026-01-31T23:59:59.9999999Z";
  EXPECT_EQ(ask<[](auto& args) { return scan(ts.between(Time(), args.at)); }>(query), "2026-02-01T00:00:00Z");
  EXPECT_EQ(ask<[](auto& args) { return scan(ts >= *args.at - days(1)); }>(query), "2026-01-31T00:00:00Z");
  EXPECT_EQ(ask<[](auto& args) { return scan(ts <= args.at); }>(query), "2026-01-31T23:59:59.999999Z");
  EXPECT_EQ(ask<[](auto& args) { return scan(ts > args.at); }>(query), "2026-01-31T23:59:59.999999Z");
  EXPECT_EQ(ask<[](auto& args) { return scan(ts >= std::chrono::floor<days>(args.at->floor())); }>(query),
            "2026-01-31T00:00:00Z");
  EXPECT_EQ(ask<[](auto& args) { return json(args.at); }>(query), R"("2026-01-31T23:59:59.999999900Z")");
  EXPECT_THAT(ask<[](auto& args) { return scan(ts < args.at); }>("at=2026-01-31T23:59:60.5Z"),
              HasSubstr("leap second"));
  EXPECT_EQ(ask<[](auto& args) { return scan(ts <= args.at); }>("at=2026-01-31T09:00:00.000000000Z"),
            "2026-01-31T09:00:00Z");
}

TEST(Plans, AListOfStringsWhoseOnlyCommasAreEncodedIsRefused) {
  constexpr auto kEcho = [](auto& args) { return json(args.lands); };
  EXPECT_THAT(ask<kEcho>("lands=DE%2CFR"), HasSubstr("lands is ambiguous"));
  EXPECT_EQ(ask<kEcho>("lands=DE,FR"), R"(["DE","FR"])");
  EXPECT_EQ(ask<kEcho>("lands=DE%2CFR,"), R"(["DE,FR"])");
  EXPECT_EQ(ask<kEcho>("lands=DE%2CFR,US"), R"(["DE,FR","US"])");
}

TEST(Plans, ASecondListOfKeysNarrowsTheFirst) {
  using List = std::vector<std::int64_t>;
  EXPECT_EQ(scan().keys(List{3, 1, 2}).keys(List{9, 3}).keys(Keys<>()).selected_keys(), abi::Values(List{3}));
  EXPECT_THROW(std::ignore = scan().keys(List{1}).keys(std::vector{Time()}), Failed);
}

constexpr PartitionColumn<"plans.card", std::int64_t> card;
constexpr Column<"plans.shop", std::int64_t> shop;
constexpr PartitionColumn<"shops.id", std::int64_t> shop_id;

template <bool Joins>
struct TwoInputs {
  using Args = NoArgs;
  struct Partial {
    Count found;
    TH_FIELDS(found)
  };
  static void partition(const Lookup<shop_id>& shops, Rows<card, shop> sales, Partial& out) {
    const Map<std::int64_t, bool> scratch;
    for (auto [payer, id] : sales) {
      if (Joins ? shops.find(id) == nullptr : scratch.find(id) == nullptr) ++out.found;
    }
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.found); }
};

TEST(Plans, AJoinIsRefusedThoughNoPartitionHasBothSidesAndAScratchMapIsNot) {
  const std::vector<Partition> apart{{{{1}}, {}}, {{}, {{2, 1}}}};
  EXPECT_THROW(answer<TwoInputs<true>>(apart, {}, {.hosts = 2}), Failed);
  EXPECT_EQ(answer<TwoInputs<false>>(apart, {}, {.hosts = 2}), "1");
}

}  // namespace
}  // namespace tallyhost::test

#include "cli/follow/topic_rules.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

namespace th::follow {
namespace {

using enum Order;
using Offsets = std::vector<std::uint64_t>;

std::string spell(const Result<TopicStart>& start) {
  if (!start) return fmt::format("{}: {}", start.error().reason, start.error().detail);
  Offsets majors;
  for (const FeedPosition position : start->positions) majors.push_back(position.major);
  return fmt::format("at {}; {}", fmt::join(majors, " "),
                     start->losses.empty() ? "whole" : fmt::to_string(fmt::join(start->losses, "; ")));
}

TEST(TopicRules, WhereAFollowerStarts) {
  struct Case {
    Order order;
    Offsets read;
    TopicLook look;
    const char* outcome;  // Its beginning.
  };
  for (const auto& [order, read, look, outcome] : std::vector<Case>{
           {offsets, {}, {"other", {0, 7}, {3, 9}}, "at 0 7; whole"},
           {offsets, {2, 7}, {"ours", {0, 7}, {3, 9}}, "at 2 7; whole"},
           {offsets, {3, 9}, {"ours", {3, 9}, {3, 9}}, "at 3 9; whole"},
           {offsets, {2, 6}, {"ours", {0, 7}, {3, 9}}, "at 2 7; partition 1 has dropped the offsets 6 to 6"},
           {versions, {2}, {"ours", {5}, {9}}, "at 5; partition 0 has dropped the offsets 2 to 4"},
           {none, {2}, {"ours", {5}, {9}}, "at 5; partition 0 has dropped the offsets 2 to 4"},
           {offsets, {2}, {"ours", {0, 0}, {3, 1}}, "at 2 0; the topic has grown from 1 to 2 partitions"},
           {versions, {2}, {"ours", {0, 0}, {3, 1}}, "at 2 0; whole"},
           {none, {2}, {"ours", {0, 0}, {3, 1}}, "at 2 0; whole"},
           {versions, {2}, {"ours", {0, 1}, {3, 1}}, "at 2 1; partition 1 has dropped the offsets 0 to 0"},
           {versions, {4}, {"ours", {0}, {3}}, "other_topic: the topic ends before offset 4 of partition 0"},
           {versions, {2, 0}, {"ours", {0}, {3}}, "other_topic: the topic ends before offset 0 of partition 1"},
           {versions, {2}, {"other", {0}, {3}}, "other_topic: the source was followed in another cluster"},
           {versions, {2}, {"ours", {0}, {3, 0}}, "kafka: the topic's partitions are changing"},
           {versions, {}, {"ours", Offsets(513), Offsets(513)}, "kafka: the topic has 513 partitions"},
       }) {
    std::vector<FeedPosition> positions;
    for (const std::uint64_t offset : read) positions.push_back({offset});
    EXPECT_THAT(spell(plan_start(order, "ours", positions, look)), testing::StartsWith(outcome));
  }
}

TEST(TopicRules, WhatAGapCanHide) {
  struct Case {
    std::optional<Compaction> compaction;
    std::int64_t lag_us;
    bool is_first_reading;
    bool is_harmless;
  };
  for (const Case& one : std::vector<Case>{
           {std::nullopt, INT64_MAX, false, true},
           {Compaction{0, 10}, 9, false, true},
           {Compaction{0, 10}, 9, true, true},
           {Compaction{0, 10}, 10, false, false},
           {Compaction{0, 10}, 10, true, false},
           {Compaction{20, 10}, 19, false, true},
           {Compaction{20, 10}, 19, true, false},
           {Compaction{20, 10}, 20, false, false},
       }) {
    EXPECT_EQ(check_gap({0, 1, 2}, one.compaction, Duration(one.lag_us), one.is_first_reading).has_value(),
              one.is_harmless)
        << one.lag_us << " " << one.is_first_reading;
  }
}

}  // namespace
}  // namespace th::follow

#include "archive/standby/route.h"

#include <gtest/gtest.h>

namespace th::archive {
namespace {

Span span(std::uint64_t base, std::uint64_t first, std::uint64_t end, std::uint64_t from, std::uint64_t until) {
  return {
      .base = Epoch(base), .first_segment = first, .end_segment = end, .from = {Epoch(from)}, .until = {Epoch(until)}};
}

std::string route_of(const Head& head, std::uint64_t segment) {
  const Result<Route> route = choose_route(head, {.base = Epoch(100), .segment = segment, .writer = Epoch(50)});
  if (!route) return "wait";
  if (route->needs_fill) return fmt::format("fill from {}", route->span.base);
  return fmt::format("follow {} at {}", route->span.base, route->segment);
}

TEST(StandbyRoute, FollowsOnlyLogsWithoutABreak) {
  const Span own = span(100, 0, 10, 110, 300);
  Span lost = span(400, 12, 20, 410, 500);
  lost.has_lost = true;
  struct Case {
    const char* archive;
    std::vector<Span> spans;
    std::uint64_t segment;
    const char* route;
    std::map<std::uint64_t, Epoch> writers{{0, Epoch(50)}};
  };
  const std::vector<Case> cases{
      {"as it was filled from", {own}, 0, "follow 100 at 0"},
      {"idle", {own}, 10, "follow 100 at 10"},
      {"a new base beside the logs", {own, span(200, 8, 20, 300, 500)}, 5, "follow 100 at 5"},
      {"the same, once they overlap", {own, span(200, 8, 20, 300, 500)}, 9, "follow 200 at 9"},
      {"a new base of an idle cluster", {own, span(200, 10, 20, 300, 500)}, 10, "follow 200 at 10"},
      {"a break, before its end", {own, span(400, 10, 20, 410, 500)}, 9, "follow 100 at 9"},
      {"a break without a segment", {own, span(400, 10, 20, 410, 500)}, 10, "fill from 400"},
      {"a break", {own, span(400, 12, 20, 410, 500)}, 10, "fill from 400"},
      {"a break, and a damaged base", {own, lost}, 10, "wait"},
      {"a purge that it has passed", {span(200, 8, 20, 300, 500)}, 9, "follow 200 at 9"},
      {"a purge that has overtaken it", {span(200, 8, 20, 300, 500)}, 8, "fill from 200"},
      {"a new writer", {own}, 7, "follow 100 at 7", {{0, Epoch(50)}, {7, Epoch(60)}}},
      {"it has read a deposed writer", {own}, 11, "follow 100 at 7", {{0, Epoch(50)}, {7, Epoch(60)}}},
      {"a folder that went back", {own}, 11, "wait"},
      {"to before its base", {span(90, 0, 10, 95, 99)}, 5, "wait"},
      {"no heads", {}, 5, "wait"},
  };
  for (const Case& one : cases)
    EXPECT_EQ(route_of({.spans = one.spans, .writers = one.writers}, one.segment), one.route) << one.archive;
}

}  // namespace
}  // namespace th::archive

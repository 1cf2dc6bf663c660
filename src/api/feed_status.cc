#include "api/feed_status.h"

#include "base/metrics.h"

namespace th {
namespace {

constexpr Duration kNotableLag = 60s;  // Longer than the restart of a follower, a node or a database.

// A deposed leader may report a feed too, as it was earlier.
std::map<std::pair<std::string, std::string>, FeedReport> feeds_of(const ClusterReport& report) {
  std::map<std::pair<std::string, std::string>, FeedReport> feeds;
  for (const NodeReport& node : report.nodes) {
    for (const FeedReport& feed : node.feeds) {
      FeedReport& known = feeds.try_emplace({feed.table, feed.source}, feed).first->second;
      if (feed.lag_us < known.lag_us) known = feed;
    }
  }
  return feeds;
}

}  // namespace

Json describe_feeds(const ClusterReport& report) {
  Json list = Json::array();
  for (const auto& [names, feed] : feeds_of(report)) {
    list.push_back({{"table", feed.table},
                    {"name", feed.source},
                    {"lag_us", feed.lag_us},
                    {"copying", feed.copying},
                    {"rejected", feed.rejected}});
  }
  return list;
}

std::vector<Problem> diagnose_feeds(const ClusterReport& report) {
  std::vector<Problem> problems;
  for (const auto& [names, feed] : feeds_of(report)) {
    const Duration lag(feed.lag_us);
    if (lag <= kNotableLag) continue;
    problems.push_back({"warning",
                        fmt::format("Table {} is {} seconds behind {}{}", feed.table, lag / 1s, feed.source,
                                    feed.copying ? ", whose first copy is not whole" : ""),
                        "See what its `tallyhost follow` prints, or start it again. If you no longer follow that "
                        "source, run that command once with --end."});
  }
  return problems;
}

std::string feed_metrics(const std::vector<FeedReport>& feeds) {
  if (feeds.empty()) return feed_metrics({FeedReport()});  // So that a rule never lacks data.
  Metrics metrics;
  for (const FeedReport& feed : feeds) {
    const Metrics::Labels labels{{"table", feed.table}, {"source", feed.source}};
    metrics.gauge("source_lag_seconds", "How far a table is behind a source that it follows.", labels)
        .Set(static_cast<double>(feed.lag_us) / 1e6);
    metrics.counter("source_rejects_total", "Records of a followed source that could not be stored.", labels)
        .Increment(static_cast<double>(feed.rejected));
  }
  return metrics.text();
}

}  // namespace th

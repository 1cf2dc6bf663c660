#pragma once

#include "api/json.h"
#include "cluster/status/diagnosis.h"

// How `status` and the metrics show the feeds that followers read.
namespace th {

// For `sources` in GET /v1/cluster.
Json describe_feeds(const ClusterReport& report);
std::vector<Problem> diagnose_feeds(const ClusterReport& report);
// They are made for each scrape, so a series ends when its source is forgotten or its partition has another leader.
std::string feed_metrics(const std::vector<FeedReport>& feeds);

}  // namespace th

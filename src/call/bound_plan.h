#pragma once

#include <memory>

#include "base/limits.h"
#include "catalog/catalog.h"
#include "sandbox/program.h"
#include "shard/run/protocol.h"

namespace th {
namespace query {
class Round;
}

// What a call keeps from start to end: one artifact, one route and one version of the catalog. Only a query
// changes its version and program, between its plans.
struct CallScope {
  std::shared_ptr<const Catalog> catalog;
  const ServiceVersion* version = nullptr;  // In `catalog`, unless the call is a query.
  std::shared_ptr<const Program> program;
  std::uint32_t route = 0;
  FlowId flow;
  abi::Budget budget;
  bool wants_receipt = false;
  bool is_query = false;
  Since<3, Priority> priority;
};

// A guest's plan, checked and ready to send.
struct BoundPlan {
  std::uint32_t stage = 0;
  Bytes job;        // An encoded Job.
  Targets targets;  // Ascending.
  Bytes state;
  bool is_ranking = false;                             // Only its best keys need to reach the coordinator.
  bool is_composite = false;                           // As its job.
  Bytes forecast;                                      // As in the job.
  std::optional<std::array<std::uint64_t, 4>> topics;  // Of its forecasts, if a worker has found them for the loop.
  std::shared_ptr<const query::Round> round;           // If it is a stage of a query, which has its own program.
};

// The manifest's route for a request. Of several that match, it is the first, unless a later one matches only a part of
// its paths. Code::not_found names the routes that there are.
Result<std::uint32_t> match_route(const abi::Manifest& manifest, std::string_view method, std::string_view path);

// A route's caps: the defaults where it asks for nothing, and never above the ceiling.
abi::Budget grant_budget(const abi::Budget& asked, const Limits& limits);

// The caps of a call from the plan on that runs this stage: those so far, raised to what the stage asks for.
abi::Budget plan_budget(const CallScope& scope, std::uint32_t stage, const Limits& limits);

Result<BoundPlan> bind_plan(const CallScope& scope, abi::Plan plan, const Limits& limits);

}  // namespace th

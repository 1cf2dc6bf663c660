#include "call/pinning.h"

#include "base/contains.h"
#include "base/ensure.h"

namespace th {
namespace {

constexpr std::size_t kMostRoutes = 4096;
// Starting over doubles the cost of a plan, and a needless pin adds a few percent.
constexpr unsigned kSinglePlansUntilForgotten = 32;

}  // namespace

void Pinning::add_to(Order& order, NodeId receiver) {
  order.pin = pin_;
  if (order.legs.empty()) hosts_.insert(receiver);
  for (const Leg& leg : order.legs) hosts_.insert(leg.host);
}

Result<bool> Pinning::take(const Report& report) {
  TH_ENSURE(report.details.size() == report.covered.size(), "a host names each version that a pinned plan has read");
  for (std::size_t at = 0; at < report.covered.size(); ++at) {
    const LogIndex index = report.details[at].index;
    if (std::exchange(read_at_[report.covered[at].partition.value], index).value_or(index) != index) return false;
  }
  return true;
}

// The program of a query's stage reads nothing else.
void Pinning::end_plan(const CallScope& scope) {
  for (const abi::Stage& stage : scope.program->manifest().stages) {
    for (const abi::Input& input : stage.inputs) {
      const TableInfo* const table = scope.catalog->find_table(input.table);
      if (table != nullptr && !contains(tables_, table->id)) tables_.push_back(table->id);
    }
  }
}

void Pinning::release() {
  for (const NodeId host : std::exchange(hosts_, {})) waves_.unpin_in_passing(host, id_);
}

void RoutesWithRounds::note_rounds(const CallScope& scope) {
  if (calls_left_.size() == kMostRoutes) calls_left_.clear();
  calls_left_[name_of(scope)] = kSinglePlansUntilForgotten;
}

void RoutesWithRounds::note_single_plan(const CallScope& scope) {
  const auto found = calls_left_.find(name_of(scope));
  if (found != calls_left_.end() && --found->second == 0) calls_left_.erase(found);
}

}  // namespace th

// Erases stored results, and takes what was deleted off every disk.

#include "api/backup_protocol.h"
#include "api/endpoints.h"
#include "cluster/ask_all.h"
#include "cluster/proposer.h"

namespace th {
namespace {

constexpr Duration kAskTimeout = 5s;
constexpr Duration kPurgeTimeout = 6h;  // A node may have to rewrite all its blocks. One that dies fails at once.

struct PurgeFiles {
  static constexpr MessageKind kKind{811, Lane::calls};
  using Reply = void;
  std::vector<LogIndex> through;  // By GroupId.
};

// One purge. It learns from each group's leader how far the log is committed, which covers every acknowledged delete,
// and has every node purge its files through there.
class Purge : public std::enable_shared_from_this<Purge> {
 public:
  Purge(ApiParts& parts, Done<Unheard> done) : parts_(parts), done_(std::move(done)) {}

  void start(const ClusterReport& report) {
    catalog_ = parts_.cluster.catalog();
    if (const Result<> possible = check(report); !possible) return done_(std::unexpected(possible.error()));
    through_.resize(report.groups.size());
    unfenced_ = report.groups.size();
    for (GroupId group; group.value < report.groups.size(); group = group.next()) {
      parts_.bus.ask(report.groups[group.value].hint.leader, FenceGroup{group}, kAskTimeout,
                     [self = shared_from_this(), group](const Result<Fenced>& fenced) { self->take(group, fenced); });
    }
  }

 private:
  // A group that moves could bring deleted rows to a node that is already done.
  static std::unexpected<Error> moving() {
    return fail(Code::unavailable, "moving", "replicas are moving, and a purge needs them to stay where they are");
  }

  static std::unexpected<Error> leaderless(GroupId group) {
    return fail(Code::unavailable, "no_leader", "no leader answered for group {}", group);
  }

  Result<> check(const ClusterReport& report) const {
    for (const NodeReport& node : report.nodes) {
      if (node.reachable || catalog_->find(node.id)->state == NodeState::removed) continue;
      return fail(Code::unavailable, "not_everywhere",
                  "node {} does not answer; start it, or drain it and destroy its disk", node.id);
    }
    for (GroupId group; group.value < report.groups.size(); group = group.next()) {
      if (!report.groups[group.value].hint.leader) return leaderless(group);
    }
    return catalog_->moving.empty() ? Result<>() : moving();
  }

  void take(GroupId group, const Result<Fenced>& fenced) {
    if (fenced && fenced->passed) {
      through_[group.value] = fenced->index;
    } else {
      failed_group_ = group;
    }
    if (--unfenced_ > 0) return;
    if (failed_group_) return done_(leaderless(*failed_group_));
    // A removed node may be gone for good, so it gets little time. It has nothing but its log to cut.
    std::vector<NodeId> removed = cluster::ids_of(catalog_->nodes);
    std::erase_if(removed, [&](NodeId node) { return catalog_->find(node)->state != NodeState::removed; });
    cluster::ask_all(parts_.bus, removed, PurgeFiles{through_}, 2 * kAskTimeout,
                     [self = shared_from_this()](const auto& replies) { self->purge_members(replies); });
  }

  void purge_members(const cluster::Replies<PurgeFiles>& of_removed) {
    for (const auto& [node, reply] : of_removed) {
      if (!reply) unheard_.push_back(node);
    }
    cluster::ask_all(parts_.bus, catalog_->current_nodes(), PurgeFiles{through_}, kPurgeTimeout,
                     [self = shared_from_this()](const auto& replies) { self->done_(self->conclude(replies)); });
  }

  Result<Unheard> conclude(const cluster::Replies<PurgeFiles>& replies) const {
    for (const auto& [node, reply] : replies) {
      if (!reply) return fail(Code::unavailable, "not_everywhere", "node {}: {}", node, reply.error().detail);
    }
    const Catalog& now = *parts_.cluster.catalog();
    const bool stayed =
        now.moving.empty() && std::ranges::equal(now.placement, catalog_->placement, std::ranges::is_permutation);
    return stayed ? Result<Unheard>(unheard_) : moving();
  }

  ApiParts& parts_;
  Done<Unheard> done_;
  std::shared_ptr<const Catalog> catalog_;
  std::vector<LogIndex> through_;
  std::size_t unfenced_ = 0;
  std::optional<GroupId> failed_group_;
  Unheard unheard_;
};

}  // namespace

void serve_purges(ApiParts& parts) {
  parts.bus.serve<PurgeFiles>([&parts](NodeId /*from*/, PurgeFiles request, Done<> done) {
    parts.replicas.purge(std::move(request.through), std::move(done));
  });
}

// The tables share each node's log, so all are purged together. The name may so be that of a dropped table.
Result<> purge_table(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  const auto purge = std::make_shared<Purge>(parts, exchange.answer<Unheard>(render_unheard));
  parts.cluster.report([purge](const ClusterReport& report) { purge->start(report); });
  return {};
}

// Another principal's call looks like no call at all.
Result<> erase_call(ApiParts& parts, Exchange& exchange) {
  const std::optional<CallId> id = parse_call_id(exchange.parameters[0]);
  if (!id) return unknown_call();
  const PrincipalInfo& principal = *exchange.caller.principal;
  const EraseResult erasure{*id, principal.rights.admin ? std::nullopt : std::optional(principal.id)};
  parts.cluster.proposer().submit({{id->group, encode(ResultCommand(erasure)), /*from_reserve=*/true}}, kAskTimeout,
                                  [done = exchange.acknowledge()](const std::vector<Result<Bytes>>& outcomes) mutable {
                                    const Result<> erased = [&]() -> Result<> {
                                      return TH_TRY(decode<Result<>>(TH_TRY(outcomes[0])));
                                    }();
                                    done(!erased && erased.error().code == Code::not_found ? unknown_call() : erased);
                                  });
  return {};
}

}  // namespace th

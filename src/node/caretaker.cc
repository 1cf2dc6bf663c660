#include "node/caretaker.h"

#include "base/limits.h"
#include "base/log.h"
#include "replica/set_aside.h"
#include "results/result_store.h"

namespace th {
namespace {

constexpr Duration kReadInterval = 1s;
constexpr Duration kBetweenLastLooks = 1s;
// Each lasts half a second, so an error that passes within three seconds costs no copy.
constexpr unsigned kReadsBeforeGivingUp = 3;

bool counts_as_sound(const ClusterReport& report, GroupId group, NodeId voter) {
  const auto node = std::ranges::find(report.nodes, voter, &NodeReport::id);
  return kind_of(group) != GroupKind::results || (node != report.nodes.end() && !node->doubts_results);
}

std::size_t count_sound(const ClusterReport& report, GroupId group, NodeId except) {
  return std::ranges::count_if(report.groups[group.value].sound,
                               [&](NodeId voter) { return voter != except && counts_as_sound(report, group, voter); });
}

// A look at what was set aside and the next one lie within the time that docs/erasure.md gives for deleted rows.
Duration between_looks(const Limits& limits) { return std::max<Duration>(limits.scrub_interval, 10s) / 2; }

// Blocks.
bool has_results(KeyValueStore& store, GroupId group) {
  const results::Keys keys(group);
  bool found = false;
  std::ignore = store.scan(keys.begin(), keys.end(), [&](std::string_view /*key*/, std::string_view /*value*/) {
    found = true;
    return false;
  });
  return found;
}

}  // namespace

bool others_hold(const ClusterReport& report, NodeId node, GroupId first, GroupId end) {
  if (first >= end || end.value > report.groups.size()) return false;
  for (GroupId group = first; group < end; group = group.next()) {
    const GroupReport& seen = report.groups[group.value];
    if (!seen.serving() || 2 * count_sound(report, group, node) <= seen.replicas.size()) return false;
  }
  return true;
}

Caretaker::Caretaker(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster)
    : env_(env), replicas_(replicas), cluster_(cluster), results_timer_(env.loop), set_aside_timer_(env.loop) {
  bus.serve<AskIfSpare>([this](NodeId from, AskIfSpare /*request*/, Done<bool> done) {
    cluster_.report([from, done = std::move(done)](const ClusterReport& report) mutable {
      done(others_hold(report, from, GroupId(0), GroupId(report.groups.size())));
    });
  });
  results_timer_.start(kReadInterval, [this] { watch_results(); });
  await_look(env.loop.now());
}

void Caretaker::watch_results() {
  // The store may have been set aside, which an idle group would not notice.
  if (const std::uint64_t removals = env_.key_values.removals(); std::exchange(removals_, removals) != removals)
    offload(env_, Pool::storage, roll_call(), [] {});
  if (!env_.key_values.is_suspect()) return judge_results(/*unreadable=*/false);
  offload(
      env_, Pool::storage, [&store = env_.key_values] { return store.has_bad_sector(); },
      [this](bool unreadable) { judge_results(unreadable); });
}

void Caretaker::judge_results(bool unreadable) {
  failed_reads_ = unreadable ? failed_reads_ + 1 : 0;
  if (failed_reads_ < kReadsBeforeGivingUp) return results_timer_.start(kReadInterval, [this] { watch_results(); });
  giving_up_ = true;
  cluster_.report([this](const ClusterReport& report) {
    if (others_hold(report, env_.self, result_group(0), group_of(PartitionId(0)))) return give_up_results();
    if (failed_reads_ == kReadsBeforeGivingUp)
      log::warn("the result store has a bad sector, and stays until the peers hold every group without it");
    giving_up_ = false;
    results_timer_.start(kReadInterval, [this] { watch_results(); });
  });
}

// The groups report their loss before this node stops saying that it doubts them.
void Caretaker::give_up_results() {
  offload(
      env_, Pool::storage, [&store = env_.key_values] { return store.set_aside(); },
      [this](const Result<>& moved) {
        if (!moved) log::warn("the result store stays where it is: {}", moved.error().detail);
        offload(env_, Pool::storage, roll_call(), [this] {
          giving_up_ = false;
          judge_results(/*unreadable=*/false);
        });
      });
}

Task Caretaker::roll_call() const {
  std::vector<std::shared_ptr<ResultStore>> stores;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    if (auto machine = replicas_.machine(result_group(ordinal)))
      stores.push_back(std::static_pointer_cast<ResultStore>(std::move(machine)));
  }
  return [stores = std::move(stores)] {
    for (const auto& store : stores) store->report_if_lost();
  };
}

bool Caretaker::is_removed() const {
  const NodeInfo* self = cluster_.catalog()->find(env_.self);
  return self != nullptr && self->state == NodeState::removed;
}

// A node that has been drained is about to be stopped, so it cannot wait for the interval.
void Caretaker::await_look(Instant last) {
  const Instant due = last + between_looks(env_.limits);
  set_aside_timer_.start(std::clamp<Duration>(due - env_.loop.now(), 0s, kBetweenLastLooks), [this, last, due] {
    env_.loop.now() >= due || is_removed() ? watch_set_aside() : await_look(last);
  });
}

void Caretaker::watch_set_aside() {
  std::vector<GroupId> absent;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    if (!replicas_.machine(result_group(ordinal))) absent.push_back(result_group(ordinal));
  }
  offload(
      env_, Pool::storage,
      [&env = env_, roll_call = roll_call(), absent = std::move(absent)]() mutable {
        Leftovers found{replica::list_set_aside(env.disk).value_or(std::vector<std::string>()),
                        std::ranges::any_of(absent, std::bind_front(has_results, std::ref(env.key_values)))};
        if (found != Leftovers()) roll_call();
        return found;
      },
      [this](Leftovers found) { judge_set_aside(std::move(found)); });
}

// It takes two looks in a row, which leaves a fault that was unknown at the first some time to show.
void Caretaker::judge_set_aside(Leftovers found) {
  const auto look_again = [this] { await_look(env_.loop.now()); };
  const bool needless_before = std::exchange(needless_, {}) == found;
  if (found == Leftovers() || contains(found.names, replica::kForkMark)) return look_again();
  cluster_.report([this, found = std::move(found), needless_before, look_again](const ClusterReport& report) {
    if (!needs_nothing_set_aside(report)) return look_again();
    if (!needless_before) {
      needless_ = found;
      return look_again();
    }
    log::info("every group is whole, so what this node had set aside is deleted");
    if (found.stray_results) replicas_.discard_stray_results();
    offload(
        env_, Pool::storage,
        [&disk = env_.disk, names = found.names] { return replica::remove_set_aside(disk, names); },
        [look_again](const Result<>& removed) {
          if (!removed) log::warn("it stays for now: {}", removed.error().detail);
          look_again();
        });
  });
}

// Groups that went on without a disk that was declared lost may lack what only that disk had acknowledged.
bool Caretaker::needs_nothing_set_aside(const ClusterReport& report) const {
  // A removed node gets no lease, and needs none: its catalog is newer than the last replica that it held.
  if (!is_removed() && (!cluster_.ready() || !cluster_.holds_lease())) return false;
  if (std::ranges::count(cluster_.catalog()->lost, env_.self, &Member::node) > 0) return false;
  for (GroupId group; group.value < report.groups.size(); group = group.next()) {
    const GroupReport& seen = report.groups[group.value];
    if (!seen.serving() || !seen.set_aside.empty() || count_sound(report, group, NodeId()) < seen.replicas.size())
      return false;
  }
  return true;
}

}  // namespace th

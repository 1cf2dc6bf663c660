#include "node/result_scrubber.h"

#include "base/background.h"
#include "base/contains.h"
#include "base/limits.h"

namespace th {
namespace {

constexpr Duration kLeastRest = 1s;
constexpr Duration kLatestFirstPass = 1min;

Duration pause_after(std::uint64_t size_bytes, const Limits& limits) {
  return Duration(size_bytes * 1'000'000 / std::max<std::uint64_t>(limits.scrub_bytes_per_s, 1));
}

Duration until_first_pass(const Limits& limits) {
  return std::clamp(limits.scrub_interval, kLeastRest, kLatestFirstPass);
}

bool holds_results(const Catalog& catalog, NodeId node) {
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    if (contains(catalog.holders(result_group(ordinal)), node)) return true;
  }
  return false;
}

bool peers_can_repair(const ClusterReport& report, NodeId node) {
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    const GroupId group = result_group(ordinal);
    if (group.value >= report.groups.size() ||
        std::ranges::all_of(report.groups[group.value].sound, [&](NodeId voter) { return voter == node; }))
      return false;
  }
  return true;
}

}  // namespace

ResultScrubber::ResultScrubber(Env& env, Cluster& cluster) : env_(env), cluster_(cluster), timer_(env.loop) {
  timer_.start(until_first_pass(env.limits), [this] { begin_pass(); });
}

void ResultScrubber::begin_pass() {
  const auto wait = [this] { timer_.start(until_first_pass(env_.limits), [this] { begin_pass(); }); };
  if (!cluster_.ready()) return wait();
  const auto begin = [this] {
    pass_began_ = env_.loop.now();
    check_file_before(UINT64_MAX);
  };
  // A report asks every node, and nodes that started together would all do so at once.
  if (!holds_results(*cluster_.catalog(), env_.self)) return begin();
  cluster_.report(
      [this, wait, begin](const ClusterReport& report) { peers_can_repair(report, env_.self) ? begin() : wait(); });
}

void ResultScrubber::check_file_before(std::uint64_t number) {
  if (!BackgroundWork::may_start())
    return timer_.start(BackgroundWork::kRetryDelay, [this, number] { check_file_before(number); });
  offload(env_, Pool::storage,
          in_the_background([&store = env_.key_values, number] { return store.check_file_before(number); }),
          [this](const std::optional<KeyValueStore::CheckedFile>& file) {
            if (file) {
              return timer_.start(pause_after(file->size_bytes, env_.limits),
                                  [this, next = file->number] { check_file_before(next); });
            }
            const Duration rest = pass_began_ + env_.limits.scrub_interval - env_.loop.now();
            timer_.start(std::max(rest, kLeastRest), [this] { begin_pass(); });
          });
}

}  // namespace th

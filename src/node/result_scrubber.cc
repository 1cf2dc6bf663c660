#include "node/result_scrubber.h"

#include "base/limits.h"
#include "results/result_store.h"

namespace th {
namespace {

constexpr Duration kLeastRest = 1s;
constexpr Duration kLatestFirstPass = 1min;

Duration pause_after(std::uint64_t size_bytes, const Limits& limits) {
  return Duration(size_bytes * 1'000'000 / std::max<std::uint64_t>(limits.scrub_bytes_per_s, 1));
}

}  // namespace

ResultScrubber::ResultScrubber(Env& env, Replicas& replicas) : env_(env), replicas_(replicas), timer_(env.loop) {
  timer_.start(std::clamp(env.limits.scrub_interval, kLeastRest, kLatestFirstPass), [this] { begin_pass(); });
}

void ResultScrubber::begin_pass() {
  pass_began_ = env_.loop.now();
  check_file_before(UINT64_MAX);
}

void ResultScrubber::check_file_before(std::uint64_t number) {
  offload(
      env_, Pool::storage, [&store = env_.key_values, number] { return store.check_file_before(number); },
      [this](const std::optional<KeyValueStore::CheckedFile>& file) {
        if (!file) return check(env_.key_values.is_damaged() ? 0 : kResultGroups, {});
        timer_.start(pause_after(file->size_bytes, env_.limits),
                     [this, next = file->number] { check_file_before(next); });
      });
}

void ResultScrubber::check(std::uint32_t ordinal, Bytes from) {
  if (ordinal == kResultGroups) {
    const Duration rest = pass_began_ + env_.limits.scrub_interval - env_.loop.now();
    return timer_.start(std::max(rest, kLeastRest), [this] { begin_pass(); });
  }
  const auto store = std::static_pointer_cast<ResultStore>(replicas_.machine(result_group(ordinal)));
  if (!store) return check(ordinal + 1, {});
  // The group itself reports any damage. Nothing was published by the epoch zero, so the page stays small.
  offload(
      env_, Pool::storage, [store, from = std::move(from)] { return store->read_page(from, Epoch()); },
      [this, ordinal](const Result<results::DumpPage>& page) {
        if (!page || page->next.empty()) return check(ordinal + 1, {});
        const Duration pause = pause_after(env_.limits.transfer_chunk_bytes, env_.limits);
        timer_.start(pause, [this, ordinal, next = page->next] { check(ordinal, next); });
      });
}

}  // namespace th

#include "shard/host/kept_store.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/limits.h"
#include "cluster/routing/detour.h"

namespace th {
namespace {

// Trying the direct link again costs a call half of its time, and a detour only some of the coordinator's bandwidth.
constexpr Duration kDetourLasts = 1min;
// A slice of a shuffle takes up to about an eighth of this, and so do the copies of a large answer.
constexpr std::uint64_t kMemoryForAStep = 512_MiB;
// The answers, their merge, and what is written of that.
constexpr std::uint64_t kCopiesOfASlice = 4;
// A plan sends a host fewer orders than this, so smaller tallies cannot fill the store by themselves.
constexpr std::uint64_t kLargeTalliesInAStore = 256;

}  // namespace

KeptStore::KeptStore(Env& env, Bus& bus) : env_(env), bus_(bus), last_id_(env.loop.random() >> 1) {
  detour::serve<FetchSlice>(bus, [this](NodeId, FetchSlice fetch, Done<Bytes> done) {
    answer_locally(fetch.kept, std::move(fetch.question), std::move(done));
  });
  // The owner has died, or its releases may be lost. If it still wants the tallies, it orders them again.
  bus.on_peer_reset([this](NodeId peer, Lane lane) {
    if (lane != Lane::calls) return;
    std::vector<KeptId> orphans;
    for (const auto& [id, kept] : kept_) {
      if (kept.owner == peer) orphans.push_back(id);
    }
    for (const KeptId id : orphans) release(id);
  });
}

bool KeptStore::is_large(const Limits& limits, std::uint64_t size_bytes) {
  return size_bytes > limits.kept_tally_bytes / kLargeTalliesInAStore;
}

Result<KeptId> KeptStore::keep(std::shared_ptr<const KeptTallies> tallies, Origin origin, NodeId owner,
                               Instant deadline) {
  auto answer = [this, tallies](Bytes question, Done<Bytes> done) {
    MemoryAccount::Lease lease;  // A question may bring a whole table of labels.
    if (Result<> room = lease.adopt(question.size()); !room) return done(std::unexpected(std::move(room).error()));
    auto work = [tallies, question = std::move(question), lease = std::move(lease)] {
      return tallies->answer(question);
    };
    if (tallies->size_bytes() <= MemoryAccount::kSmallBytes)
      return offload(env_, Pool::request, std::move(work), std::move(done));
    large_answers_.waiting.emplace_back([this, work = std::move(work), done = std::move(done)]() mutable {
      offload(env_, Pool::request, std::move(work), [this, done = std::move(done)](Result<Bytes> bytes) mutable {
        done(std::move(bytes));
        --large_answers_.running;
        large_answers_.start_next(env_.loop);
      });
    });
    large_answers_.start_next(env_.loop);
  };
  return keep({tallies->size_bytes(), std::move(answer), nullptr, std::move(origin)}, owner, deadline);
}

// A plan may send a host several orders. One call needs at least this much, whichever calls the tallies belong to.
std::uint64_t KeptStore::bytes_of_whole_job(const Holding& holding) const {
  std::set<PartitionId> counted(holding.origin.partitions.begin(), holding.origin.partitions.end());
  if (counted.empty()) return 0;
  std::uint64_t size_bytes = holding.size_bytes;
  for (const auto& [id, kept] : kept_) {
    const auto& [job, partitions] = kept.holding.origin;
    const auto is_counted = [&](PartitionId partition) { return counted.contains(partition); };
    if (job != holding.origin.job || kept.holding.is_relayed != holding.is_relayed) continue;
    if (partitions.empty() || std::ranges::any_of(partitions, is_counted)) continue;
    counted.insert(partitions.begin(), partitions.end());
    size_bytes += kept.holding.size_bytes;
  }
  return size_bytes;
}

Result<KeptId> KeptStore::keep(Holding holding, NodeId owner, Instant deadline) {
  // The last eighth is for the tallies of cheap calls. An empty store takes any, or no retry would ever find room.
  const std::uint64_t most = env_.limits.kept_tally_bytes;
  const bool dear = holding.size_bytes > MemoryAccount::kSmallBytes;
  const std::uint64_t room = most - (dear ? most / 8 : 0);
  // One call may need this node as a host and as a relay, so neither role counts against the other.
  const std::uint64_t with_it =
      (holding.is_relayed ? relayed_bytes_ : kept_bytes_ - relayed_bytes_) + holding.size_bytes;
  // Which relay gets how much of a call varies, so that never ends one for good.
  if (with_it > std::max(room, holding.size_bytes) && !(holding.is_relayed && bytes_of_whole_job(holding) == with_it)) {
    if (!holding.is_relayed && bytes_of_whole_job(holding) > std::max(room, holding.size_bytes)) {
      return fail(
          Code::budget, "memory",
          "the tallies of this top-K take more than node {}'s kept_tally_bytes of {} MiB, which grows with its memory",
          env_.self, most / 1_MiB);
    }
    return fail(Code::unavailable, "overloaded", "node {} has no room for more top-K tallies", env_.self);
  }
  MemoryAccount::Lease lease;
  TH_TRY(lease.adopt(holding.size_bytes));
  kept_bytes_ += holding.size_bytes;
  if (holding.is_relayed) relayed_bytes_ += holding.size_bytes;
  const KeptId id = last_id_ = last_id_.next();
  const Duration lifetime = std::max(deadline - env_.loop.now(), Duration{});
  kept_.emplace(id, Kept{std::move(holding), owner, env_.loop.start_timer(lifetime, [this, id] { release(id); }),
                         std::move(lease)});
  return id;
}

bool KeptStore::crowded() const { return kept_bytes_ > env_.limits.kept_tally_bytes / 8; }

void KeptStore::release(KeptId id) {
  const auto entry = kept_.extract(id);
  if (!entry) return;
  auto& [holding, owner, expiry, lease] = entry.mapped();
  kept_bytes_ -= holding.size_bytes;
  if (holding.is_relayed) relayed_bytes_ -= holding.size_bytes;
  env_.loop.cancel_timer(expiry);
  if (holding.on_release) holding.on_release();
}

void KeptStore::answer(NodeId asker, Question question, Done<Bytes> done) {
  if (question.slice_of.empty()) return answer_locally(question.kept, std::move(question.bytes), std::move(done));
  const std::pair shuffle(question.slice_of.front().host, question.slice_of.front().kept);
  shuffles_[shuffle].waiting.emplace_back([=, this, question = std::move(question), done = std::move(done)]() mutable {
    answer_slice(asker, std::move(question), [=, this, done = std::move(done)](Result<Bytes> winners) mutable {
      done(std::move(winners));
      --shuffles_.at(shuffle).running;
      start_slices(shuffle);
    });
  });
  start_slices(shuffle);
}

void KeptStore::Line::start_next(Loop& loop) {
  const std::uint64_t places = std::max<std::uint64_t>(MemoryAccount::of_process().bound_bytes() / kMemoryForAStep, 1);
  for (; !waiting.empty() && running < places; waiting.pop_front()) {
    ++running;
    loop.post(std::move(waiting.front()));
  }
}

// All slices together hold every tally several times over. Each call has its own line, as a slice may wait for a host.
void KeptStore::start_slices(ShuffleId id) {
  Line& line = shuffles_.at(id);
  line.start_next(env_.loop);
  if (line.running == 0) shuffles_.erase(id);
}

void KeptStore::answer_locally(KeptId id, Bytes question, Done<Bytes> done) {
  const auto entry = kept_.find(id);
  if (entry == kept_.end()) {
    TH_PROBE("kept_tallies_gone");
    return done(fail(Code::not_found, "tallies_gone", "node {} no longer has those tallies", env_.self));
  }
  entry->second.holding.answer(std::move(question), std::move(done));
}

// The asker has heard from every source. So if the link between two of them is cut, the slice goes through it.
void KeptStore::fetch(NodeId host, NodeId asker, const FetchSlice& request, Duration patience, Done<Bytes> done) {
  const bool has_detour = asker != host && asker != env_.self && host != env_.self;
  if (!has_detour) return void(bus_.ask(host, request, patience, std::move(done)));
  if (env_.loop.now() < cut_until_[host]) {
    detour::ask(bus_, {host, asker}, request, patience, [this, host, done = std::move(done)](auto slice) mutable {
      if (!slice) cut_until_.erase(host);
      done(std::move(slice));
    });
    return;
  }
  bus_.ask(host, request, patience, [=, this, done = std::move(done)](Result<Bytes> slice) mutable {
    if (slice || !slice.error().retryable()) return done(std::move(slice));
    cut_until_[host] = env_.loop.now() + kDetourLasts;
    fetch(host, asker, request, patience, std::move(done));
  });
}

void KeptStore::answer_slice(NodeId asker, Question question, Done<Bytes> done) {
  struct Gathering {
    Question question;
    Done<Bytes> done;  // Null once it has failed.
    std::vector<Bytes> answers;
    std::uint64_t size_bytes = 0;
    MemoryAccount::Lease lease;
  };
  const auto all = std::make_shared<Gathering>(std::move(question), std::move(done));
  const Duration patience = std::max(env_.limits.give_up_host_after, Duration(all->question.time_left_us / 2));
  for (const KeptSource& source : all->question.slice_of) {
    fetch(source.host, asker, {source.kept, all->question.bytes}, patience, [this, all](Result<Bytes> slice) {
      if (!all->done) return;
      if (!slice) return std::exchange(all->done, nullptr)(std::move(slice));
      all->lease.count(kCopiesOfASlice * (all->size_bytes += slice->size()));
      all->answers.push_back(*std::move(slice));
      if (all->answers.size() < all->question.slice_of.size()) return;
      const abi::Budget budget = all->question.slice_budget.value_or(env_.limits.default_budget);
      offload(
          env_, Pool::request, [all, budget] { return merge_slice(all->question.bytes, all->answers, budget); },
          std::move(all->done));
    });
  }
}

}  // namespace th

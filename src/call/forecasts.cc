#include "call/forecasts.h"

#include <array>

#include "base/codec.h"
#include "partial/focus.h"
#include "query/query.h"

namespace th {
namespace {

constexpr std::uint64_t kEntryBytes = 64;
constexpr int kUsesOfAGuess = 32;
constexpr std::uint64_t kCapacityForEachGuessed = 4;

// A route keeps its forecasts through a deploy, or all its tops would need more rounds at once. One that does not fit
// the new version is of no use, and does no harm.
std::uint64_t stage_topic(const CallScope& scope, const BoundPlan& plan) {
  const std::uint64_t stage_of_route = scope.flow.value << 32 | plan.stage;
  const Digest query = query::is_query(scope.version->native) ? scope.version->native : Digest();
  return checksum({reinterpret_cast<const char*>(query.data()), sizeof(Digest)}, stage_of_route);
}

// Of the bounds of ranges. One with two ends counts by its length and rough place, so a window that slides keeps it.
std::uint64_t hash_of_bounds(std::span<const BoundFilter> filters, std::uint64_t hash) {
  const auto number_in = [](const BoundFilter& filter) {
    const auto* numbers = std::get_if<std::vector<std::int64_t>>(&filter.values);
    return numbers != nullptr && numbers->size() == 1 ? std::optional<std::uint64_t>(numbers->front()) : std::nullopt;
  };
  for (std::size_t at = 0; at < filters.size(); ++at) {
    const bool has_two_ends = at + 1 < filters.size() && filters[at + 1].column == filters[at].column;
    const auto from = number_in(filters[at]);
    const auto to = has_two_ends ? number_in(filters[++at]) : std::nullopt;
    hash = checksum(
        from && to && from != to ? encode(std::pair(*to - *from, *to / (*to - *from))) : encode(filters[at].values),
        hash);
  }
  return hash;
}

// The narrowest comes first.
std::array<std::uint64_t, 4> topics_of(std::uint64_t stage, const BoundPlan& plan) {
  if (plan.topics) return *plan.topics;
  Job job = decode<Job>(plan.job).value();
  std::uint64_t bounds = 0;
  for (ScanSpec& input : job.inputs) {
    bounds = hash_of_bounds(input.filters, bounds);
    for (BoundFilter& filter : input.filters) {
      using enum abi::Compare;
      if (filter.compare != eq && filter.compare != ne && filter.compare != in) filter.values = {};
    }
  }
  const std::uint64_t rows = checksum(encode(job.inputs), checksum(encode(plan.targets.keys), stage));
  const std::uint64_t question = checksum(job.args, checksum(encode(job.ranks), rows));
  return {checksum(encode(bounds), question), question, rows, stage};
}

std::uint64_t topic_of_guess(std::uint64_t stage, const CallScope& scope, const BoundPlan& plan) {
  const Digest& artifact = scope.version->native;
  return checksum({reinterpret_cast<const char*>(artifact.data()), sizeof artifact}, topics_of(stage, plan)[0]);
}

}  // namespace

const Bytes* Forecasts::find(std::uint64_t topic) const {
  for (const Generation* generation : {&young_, &old_}) {
    if (const auto found = generation->find(topic); found != generation->end()) return &found->second;
  }
  return nullptr;
}

Bytes Forecasts::find_leads(std::uint64_t stage, const BoundPlan& plan) const {
  if (find(stage) == nullptr) return {};
  for (const std::uint64_t topic : topics_of(stage, plan)) {
    if (const Bytes* forecast = find(topic)) return *forecast;
  }
  return {};
}

Bytes Forecasts::find(const CallScope& scope, const BoundPlan& plan) {
  const std::uint64_t stage = stage_topic(scope, plan);
  Bytes leads = find_leads(stage, plan);
  const auto guess =
      guessed_stages_.contains(stage) ? guesses_.find(topic_of_guess(stage, scope, plan)) : guesses_.end();
  if (guess == guesses_.end() || guess->second.uses_left == 0) return leads;
  --guess->second.uses_left;
  return with_focus(leads, focus_of(guess->second.forecast));
}

void Forecasts::remember_guess(const CallScope& scope, const BoundPlan& plan, const Bytes& guess) {
  if (guess.empty() && (plan.forecast.empty() || guesses_.empty())) return;
  const std::uint64_t stage = stage_topic(scope, plan);
  const std::uint64_t topic = topic_of_guess(stage, scope, plan);
  if (const auto last = guesses_.extract(topic)) guess_bytes_ -= kEntryBytes + last.mapped().forecast.size();
  const std::uint64_t size_bytes = kEntryBytes + guess.size();
  if (guess.empty() || size_bytes > capacity_bytes_ / kCapacityForEachGuessed) return;
  if (guess_bytes_ + kEntryBytes * guessed_stages_.size() + size_bytes > capacity_bytes_ / kCapacityForEachGuessed) {
    guesses_.clear();
    guessed_stages_.clear();
    guess_bytes_ = 0;
  }
  guess_bytes_ += size_bytes;
  guesses_[topic] = {guess, kUsesOfAGuess};
  guessed_stages_.insert(stage);
}

void Forecasts::remember(const CallScope& scope, const BoundPlan& plan, const Bytes& forecast) {
  if (forecast.empty()) return;
  const auto topics = topics_of(stage_topic(scope, plan), plan);
  const std::uint64_t most_bytes = topics.size() * (kEntryBytes + forecast.size());
  if (most_bytes > capacity_bytes_ / 2) return;
  if (young_bytes_ + most_bytes > capacity_bytes_ / 2) {
    old_ = std::exchange(young_, {});
    young_bytes_ = 0;
  }
  for (const std::uint64_t topic : topics) {
    const auto [entry, added] = young_.try_emplace(topic);
    young_bytes_ += forecast.size() - entry->second.size() + (added ? kEntryBytes : 0);
    entry->second = Bytes(forecast);
  }
}

void find_topics(const CallScope& scope, BoundPlan& plan) { plan.topics = topics_of(stage_topic(scope, plan), plan); }

void set_forecast(BoundPlan& plan, Bytes forecast) {
  if (forecast == plan.forecast) return;
  Job job = decode<Job>(plan.job).value();
  job.forecast = plan.forecast = std::move(forecast);
  plan.job = encode(job);
}

}  // namespace th

#include "partial/running_partial.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/check.h"
#include "partial/seating.h"
#include "partial/tally_sum.h"

namespace th {
namespace {

// Leaders that were chosen from few keys serve until they have seen this many times as many.
constexpr std::uint64_t kMostGrowth = 24;
// A local top need only beat its ceiling with the help of all hosts, so it is abridged this much sooner.
constexpr std::uint32_t kLocalSooner = 16;

constexpr std::uint32_t kWastefulDepth = 32;
constexpr std::uint64_t kFewKeys = 256;
constexpr std::uint64_t kRowsForAListedKey = 4;

auto unfit() { return fail(Code::failed, "partials_differ", "an output does not fit a cached partial"); }

// How many keys to keep exact, or nothing if the tally is to stay whole.
std::optional<std::size_t> leaders_for(const abi::TallyHeader& header, std::size_t keys, std::uint32_t whole_keys) {
  if (header.ranking == abi::Ranking::none) return std::nullopt;
  const bool local = header.ranking == abi::Ranking::local;
  const std::size_t most_whole = local ? whole_keys / kLocalSooner : whole_keys;
  const std::size_t count = std::max(4 * std::size_t{header.keep}, local ? most_whole / 4 : most_whole / 32);
  return keys > std::max(most_whole, 2 * count) ? std::optional(count) : std::nullopt;
}

// Without rows, and laid out like this one.
abi::TallyView empty_like(const abi::TallyView& tally) {
  abi::TallyView empty{.header = tally.header};
  for (const abi::ColumnView& column : tally.columns) empty.columns.push_back({.header = column.header});
  return empty;
}

// `leaders` are those of `base`, if it is abridged, and become those of the sum.
Result<> write_tally(TallyWriter& out, const abi::TallyView* base, const abi::TallyView& further,
                     std::optional<Leaders>& leaders, std::uint32_t whole_keys, std::span<const std::int64_t> known,
                     std::uint32_t fineness) {
  const abi::TallyHeader header = base != nullptr ? TH_TRY(common_header(*base, further)) : further.header;
  if (!leaders && Seating::suits(further) && (base == nullptr || Seating::suits(*base))) {
    const std::array both{&further, base};
    const auto inputs = std::span(both).first(base != nullptr ? 2 : 1);
    if (const auto count = leaders_for(header, further.size() + (base != nullptr ? base->size() : 0), whole_keys)) {
      TH_PROBE("running_partial.abridged");
      leaders.emplace(inputs, *count, known, fineness);
      if (base != nullptr && !leaders->add(*base)) return unfit();
    }
  }
  if (leaders) {
    if (!Seating::suits(further) || !leaders->add(further)) return unfit();
    leaders->write(out, header);
    return {};
  }
  return base != nullptr ? write_sum(out, *base, further) : write_sum(out, empty_like(further), further);
}

}  // namespace

void LeaderHints::learn(std::string_view guest_output) {
  constexpr std::size_t kMostLearnt = 1024;
  constexpr std::size_t kOutputsRemembered = 3;
  const auto tallies = read_tallies(guest_output);
  if (!tallies) return;
  keys.resize(tallies->size());
  for (std::size_t at = 0; at < keys.size(); ++at) {
    const abi::TallyView& tally = (*tallies)[at];
    if (tally.header.ranking == abi::Ranking::none || !Seating::suits(tally)) continue;
    const std::size_t count = std::min<std::size_t>(deepen(tally.header.keep, kDepth), kMostLearnt);
    std::vector<std::int64_t> latest;
    for (const std::uint32_t row : best_rows(tally, count)) latest.push_back(tally.keys.narrow(row));
    const absl::flat_hash_set<std::int64_t> fresh(latest.begin(), latest.end());
    std::ranges::copy_if(keys[at], std::back_inserter(latest), [&](std::int64_t key) { return !fresh.contains(key); });
    latest.resize(std::min(latest.size(), kOutputsRemembered * count));
    keys[at] = std::move(latest);
  }
}

template <class Write>
Result<RunningPartial> RunningPartial::sum_with(std::string_view guest_output, const abi::Budget& budget,
                                                Write write) const {
  const std::vector<abi::TallyView> further = TH_TRY(read_tallies(guest_output));
  TH_TRY(Footprint::of(further).check(budget));
  if (further.empty() || (tallies_ && tallies_->views().size() != further.size())) return unfit();
  RunningPartial sum;
  sum.leaders_ = leaders_;
  sum.leaders_.resize(further.size());
  Bytes bytes;
  bytes.reserve(kUsualPartialBytes + (tallies_ ? tallies_->bytes().size() + tallies_->bytes().size() / 8 : 0));
  TallyWriter out(further.size(), {&bytes});
  for (std::size_t at = 0; at < further.size(); ++at) {
    TH_TRY(write(out, at, tallies_ ? &tallies_->views()[at] : nullptr, further[at], sum.leaders_[at]));
  }
  if (bytes.capacity() > bytes.size() + bytes.size() / 4 + kUsualPartialBytes) bytes.shrink_to_fit();
  sum.tallies_ = TH_TRY(Tallies::read(std::move(bytes)));

  // Keys that are left out count against the caps as if none had been repeated.
  Footprint most = Footprint::of(sum.tallies_->views());
  sum.listed_keys_ = most.keys;
  sum.size_bytes_ = sum.tallies_->bytes().capacity();
  for (const abi::TallyView& tally : sum.tallies_->views())
    sum.size_bytes_ += sizeof tally + sizeof leaders_[0] + tally.columns.size() * sizeof(abi::ColumnView);
  for (const std::optional<Leaders>& leaders : sum.leaders_) {
    if (!leaders) continue;
    most.keys += leaders->added();
    most.bytes += leaders->added() * (Footprint::kKeyBytes + Footprint::kValueBytes);
    sum.size_bytes_ += leaders->size_bytes();
  }
  TH_TRY(most.check(budget));
  return sum;
}

Result<RunningPartial> RunningPartial::plus(Bytes guest_output, std::uint32_t whole_keys, const LeaderHints& hints,
                                            const abi::Budget& budget) const {
  return sum_with(
      guest_output, budget, [&](TallyWriter& out, std::size_t at, auto* base, auto& further, auto& leaders) {
        const auto known = at < hints.keys.size() ? std::span(hints.keys[at]) : std::span<const std::int64_t>();
        return write_tally(out, base, further, leaders, whole_keys, known, hints.fineness);
      });
}

// A key that the others' local top has cut off may be above the ceiling, but enough listed keys beat it.
Result<RunningPartial> RunningPartial::beside(Bytes guest_output, const abi::Budget& budget) const {
  return sum_with(guest_output, budget,
                  [](TallyWriter& out, std::size_t /*at*/, auto* base, auto& further, auto& leaders) {
                    if (leaders && base->header.ranking == abi::Ranking::local) return write_sum(out, *base, further);
                    return write_tally(out, base, further, leaders, UINT32_MAX, {}, 1);
                  });
}

Partial RunningPartial::listed() const {
  Partial partial;
  partial.only_ = tallies_;
  return partial;
}

bool RunningPartial::abridged() const { return std::ranges::any_of(leaders_, &std::optional<Leaders>::has_value); }

Abridgement RunningPartial::abridgement() const {
  Abridgement all;
  for (const std::optional<Leaders>& leaders : leaders_) {
    auto& unlisted = all.unlisted.emplace_back();
    if (leaders) unlisted = {leaders->ceiling(), leaders->added()};
  }
  return all;
}

bool RunningPartial::outgrown(std::uint32_t whole_keys) const {
  return std::ranges::any_of(leaders_, [=](const std::optional<Leaders>& leaders) {
    return leaders && leaders->chosen_from() < whole_keys / 2 &&
           leaders->added() > kMostGrowth * leaders->chosen_from();
  });
}

std::uint64_t RunningPartial::best_step_rows(std::uint32_t whole_keys) const {
  // Each step copies what is listed.
  return std::max<std::uint64_t>(abridged() ? whole_keys / 2 : whole_keys, kRowsForAListedKey * listed_keys_) +
         kFewKeys;
}

bool RunningPartial::wasteful(std::uint32_t whole_keys) const {
  return std::ranges::any_of(tallies_->views(), [&](const abi::TallyView& tally) {
    return tally.header.ranking == abi::Ranking::local && !Seating::suits(tally) &&
           tally.size() > std::max<std::uint64_t>(whole_keys / 4, deepen(tally.header.keep, kWastefulDepth));
  });
}

void RunningPartial::prefetch() const {
  constexpr std::size_t kLineBytes = 64;
  constexpr std::size_t kMostBytes = 1024;
  if (!tallies_) return;
  __builtin_prefetch(leaders_.data());
  const Bytes& bytes = tallies_->bytes();
  for (std::size_t at = 0; at < std::min(bytes.size(), kMostBytes); at += kLineBytes) __builtin_prefetch(&bytes[at]);
  for (const abi::TallyView& tally : tallies_->views()) __builtin_prefetch(tally.columns.data());
}

}  // namespace th

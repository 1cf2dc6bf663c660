#include <algorithm>
#include <map>
#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
#include "partial/contest.h"
#include "partial/forecast.h"
#include "partial/intake.h"
#include "partial/partial.h"
#include "partial/relabelling.h"
#include "partial/roll_call.h"
#include "partial/top_k.h"

namespace th {
namespace {

constexpr std::uint64_t kRoundBytes = 2_MiB;
constexpr std::uint64_t kSliceKeys = 128 * 1024;
constexpr std::uint64_t kSliceBytes = 2_MiB;
constexpr std::uint64_t kRollCallBytes = 32;  // At most, for each tally of a slice.

using disclosure::bad_answer;

}  // namespace

struct Combiner::State {
  struct Ranked {
    TopK proof;
    TopK::Next next = TopK::Next::round;
  };

  struct Ordered {
    Contest contest;
    Contest::Next next = Contest::Next::probe;
  };
  // A tally that the hosts merge by key.
  struct Shuffled {
    disclosure::Withheld held;
    bool adds_to_told = false;  // Otherwise the slices have all of it.
  };

  Result<> take_probes(std::span<const Bytes> answers);
  Result<> take_slice(std::string_view bytes);
  Result<Step> advance();
  Round ask_round();
  Result<Round> ask_probes();
  Result<> choose_shuffled();
  enum class Spread : std::uint8_t { affordable, none };
  Shuffle ask_slices(Spread spread_of_groups);
  Result<Step> take_slices(std::span<const Bytes> answers, std::uint64_t most_bytes);
  Result<Step> finish();

  Intake intake;
  Bytes forecast;
  std::map<std::uint32_t, Ranked> spanning;  // By position of the tally.
  std::map<std::uint32_t, Ordered> ordered;
  std::map<std::uint32_t, Relabelling> labelled;
  Step asked;
  std::vector<std::function<Result<>(std::string_view)>> probing;  // Who takes each answer, in a round of probes.
  std::vector<Shuffled> shuffled;
  bool slices_have_losers = false;
  bool winners_are_too_large = false;
};

Result<> Combiner::State::take_probes(std::span<const Bytes> answers) {
  if (answers.size() != probing.size()) return bad_answer();
  for (std::size_t i = 0; i < answers.size(); ++i) TH_TRY(probing[i](answers[i]));
  probing.clear();
  return {};
}

Result<> Combiner::State::take_slice(std::string_view bytes) {
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(bytes));
  if (tallies.size() != shuffled.size() + 1) return bad_answer();
  for (std::size_t i = 0; i < shuffled.size(); ++i) {
    const auto& [held, adds_to_told] = shuffled[i];
    TH_ENSURE(hosts_on_roll(tallies, held.tally) == held.hosts, "each slice has the rows of each host once");
    MergedTally& winners = intake.merged().tallies()[held.tally];
    const std::size_t keys = winners.keys().size() + tallies[i].size();
    TH_TRY(winners.add(tallies[i]));
    TH_ENSURE(adds_to_told || winners.keys().size() == keys, "no key is in two slices of a shuffle");
    if (held.ordering) TH_TRY(winners.keep_winners(*held.ordering));
  }
  return intake.merged().check(intake.budget());
}

Result<Combiner::Step> Combiner::State::advance() {
  const auto any = [this](TopK::Next next) {
    return std::ranges::any_of(spanning, [next](const auto& each) { return each.second.next == next; });
  };
  for (auto& [position, ranked] : spanning) {
    if (ranked.next != TopK::Next::round) continue;
    const std::uint64_t room_keys = intake.budget().keys - intake.merged().footprint().keys;
    ranked.next = ranked.proof.plan(std::min(kRoundBytes, intake.bytes_left() / 4 / spanning.size()),
                                    room_keys / spanning.size());
  }
  const auto matter = [](const auto& each) { return each.second.rest().keys != 0; };
  if (any(TopK::Next::round) || std::ranges::any_of(intake.gaps(), matter)) return asked = ask_round();
  if (Round probes = TH_TRY(ask_probes()); !probing.empty()) return asked = std::move(probes);
  TH_TRY(choose_shuffled());
  if (!shuffled.empty()) return asked = ask_slices(Spread::affordable);
  return finish();
}

Combiner::Round Combiner::State::ask_round() {
  std::vector<std::vector<disclosure::Ask>> by_source(intake.sources());
  for (const auto& [position, ranked] : spanning) {
    for (std::size_t source = 0; ranked.next == TopK::Next::round && source < by_source.size(); ++source) {
      if (const auto ask = ranked.proof.ask(source)) by_source[source].emplace_back(*ask).tally = position;
    }
  }
  for (const auto& [position, gaps] : intake.gaps()) gaps.ask(position, gaps.bar(), by_source);
  return round_of(std::move(by_source));
}

Result<Combiner::Round> Combiner::State::ask_probes() {
  Round round;
  for (auto& [position, each] : ordered) {
    if (each.next != Contest::Next::probe) continue;
    each.next = TH_TRY(each.contest.plan(intake.bytes_left() / 4 / ordered.size()));
    if (each.next != Contest::Next::probe) continue;
    for (const std::uint32_t source : intake.withheld().at(position).sources) {
      round.questions.push_back({source, each.contest.question()});
      probing.emplace_back(std::bind_front(&Contest::take, &each.contest));
    }
  }
  for (auto& [position, relabelling] : labelled) {
    if (!TH_TRY(relabelling.plan())) continue;
    for (std::uint32_t source = 0; source < intake.sources(); ++source) {
      round.questions.push_back({source, relabelling.question(source)});
      probing.emplace_back(std::bind_front(&Relabelling::take, &relabelling, source));
    }
  }
  return round;
}

// What was told of a ranked tally is forgotten: each slice gives the exact leaders among its own keys.
Result<> Combiner::State::choose_shuffled() {
  const std::span<MergedTally> known = intake.merged().tallies();
  for (const auto& [position, ranked] : spanning) {
    if (ranked.next != TopK::Next::shuffle) continue;
    TH_PROBE("top_k.shuffle");
    const Evidence& evidence = intake.spanning().at(position);
    shuffled.push_back({{position, evidence.hosts(), evidence.total_keys(), evidence.bytes_per_key()}});
    known[position].retain({});
  }
  for (const auto& [position, holders] : intake.withheld()) {
    const auto each = ordered.find(position);
    if (const auto by_labels = labelled.find(position); by_labels != labelled.end()) {
      known[position] = std::move(by_labels->second).totals();
    } else if (each == ordered.end()) {
      shuffled.push_back({.held = holders.together, .adds_to_told = true});
    } else if (each->second.next == Contest::Next::proved) {
      TH_PROBE("contest.proved");
      known[position] = TH_TRY(std::move(each->second.contest).winners());
    } else {
      TH_PROBE("contest.shuffle");
      shuffled.push_back({holders.together});
    }
  }
  return {};
}

Combiner::Shuffle Combiner::State::ask_slices(Spread spread_of_groups) {
  std::uint64_t keys = 0;
  std::uint64_t bytes = 0;
  for (const Shuffled& each : shuffled) {
    keys += each.held.keys;
    bytes += each.held.keys * each.held.bytes_per_key;
  }
  const std::uint64_t slice_keys = std::clamp<std::uint64_t>(intake.budget().keys / 2, 1, kSliceKeys);
  disclosure::Slice slice{
      .count = static_cast<std::uint32_t>(std::min<std::uint64_t>(std::max(keys / slice_keys, bytes / kSliceBytes),
                                                                  disclosure::Slice::kMostSlices - 1) +
                                          1)};
  const Bytes headers = intake.merged().write([](std::uint32_t, const MergedTally&) { return TallyRows(); });
  Shuffle shuffle{.most_bytes =
                      intake.budget().call_bytes + slice.count * (headers.size() + kRollCallBytes * shuffled.size())};
  slices_have_losers = false;
  for (const auto& [held, adds_to_told] : shuffled) {
    // Each slice that has a part of a group sends `keep` keys of it. So more hosts, and so more slices, must not
    // spread a group further than the call can afford.
    const std::uint32_t keep =
        held.ordering ? held.ordering->keep : intake.merged().tallies()[held.tally].header().keep;
    const std::uint64_t groups = held.ordering && !held.ordering->group.empty() ? held.groups : 1;
    const std::uint64_t affordable_keys = intake.budget().call_bytes / 2 / shuffled.size() / held.bytes_per_key;
    const bool all_win = adds_to_told || keep == abi::kKeepAll;
    const std::uint64_t affordable =
        held.keys <= affordable_keys ? slice.count : affordable_keys / groups / std::max(keep, 1U);
    const std::uint64_t spread = all_win ? slice.count : spread_of_groups == Spread::none ? 1 : affordable;
    slice.tallies.emplace_back(held.tally, std::clamp<std::uint64_t>(spread, 1, slice.count), held.ordering);
    slices_have_losers |= !all_win && slice.tallies.back().spread > 1;
  }
  for (; slice.index < slice.count; ++slice.index) shuffle.slices.push_back(encode(disclosure::Question(slice)));
  return shuffle;
}

Result<Combiner::Step> Combiner::State::take_slices(std::span<const Bytes> answers, std::uint64_t most_bytes) {
  std::uint64_t size_bytes = 0;
  for (const Bytes& answer : answers) size_bytes += answer.size();
  // The spread went by the usual length of a key, and those that lead are longer.
  if (size_bytes > most_bytes && slices_have_losers) return asked = ask_slices(Spread::none);
  if (size_bytes <= most_bytes) {
    for (const Bytes& answer : answers) TH_TRY(take_slice(answer));
    Step finished = TH_TRY(finish());
    if (size_bytes <= intake.bytes_left() || std::get<Finished>(finished).partial.size() <= intake.budget().call_bytes)
      return finished;
  }
  winners_are_too_large = true;
  return intake.over_the_cap();
}

Result<Combiner::Step> Combiner::State::finish() {
  asked = Finished{};
  Forecaster forecaster(forecast, intake.budget());
  Result<> sound;
  Bytes partial = intake.merged().write([&](std::uint32_t position, const MergedTally& tally) {
    const auto ranked = spanning.find(position);
    if (ranked == spanning.end() || ranked->second.next != TopK::Next::proved)
      return tally.final_rows(tally.all_rows());
    const TopK& proof = ranked->second.proof;
    TallyRows winners = tally.final_rows(proof.bounds().exact);
    if (sound) sound = proof.check_winners(winners);
    forecaster.add(position, intake.spanning().at(position), proof, winners);
    return winners;
  });
  TH_TRY(std::move(sound));
  return Finished{std::move(partial), forecaster.encode()};
}

Combiner::Combiner(const abi::Budget& budget) : state_(std::make_unique<State>(Intake(budget))) {}
Combiner::Combiner(Combiner&&) noexcept = default;
Combiner& Combiner::operator=(Combiner&&) noexcept = default;
Combiner::~Combiner() = default;

Result<Combiner::Step> Combiner::start(std::span<const std::string_view> replies, std::string_view forecast) {
  *state_ = State{Intake(state_->intake.budget()), Bytes(forecast)};
  TH_TRY(state_->intake.take_replies(replies, forecast));
  for (auto& [position, evidence] : state_->intake.spanning()) state_->spanning.emplace(position, TopK(evidence));
  for (const auto& [position, holders] : state_->intake.withheld()) {
    MergedTally& told = state_->intake.merged().tallies()[position];
    if (told.header().ranking != abi::Ranking::none) {
      return fail(Code::failed, "partials_differ", "the partials of one call differ in how many keys they keep");
    }
    if (!holders.together.pieces.empty()) {
      TH_ENSURE(holders.sources.size() == replies.size(), "each host has named its piece of the labels");
      state_->labelled.try_emplace(position, holders.together, state_->intake.budget());
    }
    if (!holders.together.ordering) continue;
    state_->ordered.emplace(position, Contest(holders.together, holders.sources.size(), told));
    told.retain({});
  }
  return state_->advance();
}

bool Combiner::can_never_fit() const {
  return state_->winners_are_too_large ||
         std::ranges::any_of(state_->labelled | std::views::values, &Relabelling::too_large);
}

Result<Combiner::Step> Combiner::resume(std::span<const Bytes> answers) {
  if (const auto* round = std::get_if<Round>(&state_->asked)) {
    for (const Bytes& answer : answers) TH_TRY(state_->intake.charge(answer.size()));
    TH_TRY(state_->probing.empty() ? state_->intake.take_answers(*round, answers) : state_->take_probes(answers));
    return state_->advance();
  }
  const auto* shuffle = std::get_if<Shuffle>(&state_->asked);
  if (shuffle == nullptr || answers.size() != shuffle->slices.size()) return bad_answer();
  return state_->take_slices(answers, shuffle->most_bytes);
}

}  // namespace th

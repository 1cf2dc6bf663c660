#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
#include "partial/forecast.h"
#include "partial/intake.h"
#include "partial/partial.h"
#include "partial/top_k.h"

namespace th {
namespace {

constexpr std::uint64_t kRoundBytes = 2_MiB;
constexpr std::uint64_t kSliceKeys = 128 * 1024;
constexpr std::uint64_t kSliceBytes = 2_MiB;
constexpr std::uint64_t kMostSlices = 64;

using disclosure::bad_answer;

}  // namespace

struct Combiner::State {
  struct Ranked {
    TopK proof;
    TopK::Next next = TopK::Next::round;
  };

  Result<> take_slice(std::string_view bytes);
  Result<Step> advance();
  Round ask_round();
  Shuffle ask_slices();
  Result<Step> finish();

  Intake intake;
  Bytes forecast;
  std::map<std::uint32_t, Ranked> spanning;  // By position of the tally.
  Step asked;
  std::vector<std::uint32_t> shuffled;
};

Result<> Combiner::State::take_slice(std::string_view bytes) {
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(bytes));
  if (tallies.size() != shuffled.size()) return bad_answer();
  for (std::size_t i = 0; i < tallies.size(); ++i) {
    MergedTally& winners = intake.merged().tallies()[shuffled[i]];
    const std::size_t keys = winners.keys().size() + tallies[i].size();
    TH_TRY(winners.add(tallies[i]));
    TH_ENSURE(winners.keys().size() == keys, "no key is in two slices of a shuffle");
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
  if (any(TopK::Next::shuffle)) return asked = ask_slices();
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

// What was told so far is forgotten: each slice gives the exact leaders among its own keys.
Combiner::Shuffle Combiner::State::ask_slices() {
  TH_PROBE("top_k.shuffle");
  std::uint64_t keys = 0;
  std::uint64_t bytes = 0;
  for (const auto& [position, ranked] : spanning) {
    if (ranked.next != TopK::Next::shuffle) continue;
    const Evidence& evidence = intake.spanning().at(position);
    keys += evidence.total_keys();
    bytes += evidence.total_keys() * evidence.bytes_per_key();
    shuffled.push_back(position);
    intake.merged().tallies()[position].retain({});
  }
  const std::uint64_t slice_keys = std::clamp<std::uint64_t>(intake.budget().keys / 2, 1, kSliceKeys);
  const auto count =
      static_cast<std::uint32_t>(std::min(std::max(keys / slice_keys, bytes / kSliceBytes) + 1, kMostSlices));
  Shuffle shuffle;
  for (std::uint32_t index = 0; index < count; ++index) {
    shuffle.slices.push_back(encode(disclosure::Question(disclosure::Slice{shuffled, index, count})));
  }
  return shuffle;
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
  return state_->advance();
}

Result<Combiner::Step> Combiner::resume(std::span<const Bytes> answers) {
  for (const Bytes& answer : answers) TH_TRY(state_->intake.charge(answer.size()));
  if (const auto* round = std::get_if<Round>(&state_->asked)) {
    TH_TRY(state_->intake.take_answers(*round, answers));
    return state_->advance();
  }
  const auto* shuffle = std::get_if<Shuffle>(&state_->asked);
  if (shuffle == nullptr || answers.size() != shuffle->slices.size()) return bad_answer();
  for (const Bytes& answer : answers) TH_TRY(state_->take_slice(answer));
  return state_->finish();
}

}  // namespace th

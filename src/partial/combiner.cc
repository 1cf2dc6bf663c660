#include <algorithm>
#include <map>
#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
#include "partial/contest.h"
#include "partial/forecast.h"
#include "partial/intake.h"
#include "partial/ordering.h"
#include "partial/partial.h"
#include "partial/relabelling.h"
#include "partial/roll_call.h"
#include "partial/sketch_proof.h"
#include "partial/top_k.h"

namespace th {
namespace {

constexpr std::uint64_t kRoundBytes = 2_MiB;
constexpr std::uint64_t kSliceKeys = 128 * 1024;
constexpr std::uint64_t kSliceBytes = 2_MiB;
constexpr std::uint64_t kRollCallBytes = 32;  // At most, for each tally of a slice.

using disclosure::bad_answer;

std::uint64_t size_of(std::span<const Bytes> answers) {
  std::uint64_t size_bytes = 0;
  for (const Bytes& answer : answers) size_bytes += answer.size();
  return size_bytes;
}

}  // namespace

struct Combiner::State {
  struct Ranked {
    TopK proof;
    TopK::Next next = TopK::Next::round;
    bool is_shuffled = false;
  };

  struct Ordered {
    Contest contest;
    Contest::Next next = Contest::Next::probe;
  };
  // A tally that the hosts merge by key.
  struct Shuffled {
    disclosure::Withheld held;
    bool adds_to_told = false;            // Otherwise the slices have all of it.
    std::shared_ptr<const Tallies> told;  // If it adds to that, and the shuffle may have to start again.
  };
  using Taker = std::function<Result<>(std::string_view)>;

  Result<Step> advance();
  bool sketches_fall_short() const;
  Result<Step> run_again(const disclosure::Focus& focus);
  Round ask_round();
  Result<Round> ask_probes();
  Result<Step> take_proofs(const Round& round, std::span<const Bytes> answers);
  Round ask_gaps();
  Result<Round> ask_labels();
  Result<> fold(std::span<const Bytes> answers, std::uint64_t most_bytes);
  void shuffle_tops();
  Result<> choose_shuffled();
  void plan_slices();
  Shuffle ask_slices();
  Result<> take_slice(std::string_view bytes);
  Result<Step> take_slices(std::span<const Bytes> answers, std::uint64_t most_bytes);
  Result<Step> fall_back(Error error);
  Result<Step> finish();
  bool has_rankings() const { return !spanning.empty() || !ordered.empty(); }

  Intake intake;
  Bytes forecast;
  std::map<std::uint32_t, Ranked> spanning;  // By position of the tally.
  std::map<std::uint32_t, Ordered> ordered;
  std::map<std::uint32_t, Relabelling> labelled;
  Step asked;
  bool is_proving = false;         // Whether a shuffle can take the place of the round that was asked.
  std::vector<Taker> takers;       // One for each answer, but none in a round of top-K.
  std::size_t width = SIZE_MAX;    // How many answers to fold at a time.
  std::uint64_t folded_bytes = 0;  // These are not charged to the intake.
  std::vector<Shuffled> shuffled;
  std::map<std::uint32_t, Bytes> open_slices;  // Their questions, by index.
  bool slices_have_losers = false;
  bool slices_are_finest = false;  // What each holds then depends on the rows alone.
  bool winners_are_too_large = false;
  std::optional<Bytes> next_forecast;
  Bytes guess;
};

// The sum of a tally's sketches is a source that answers no question, so the proof may only name keys that it has told.
bool Combiner::State::sketches_fall_short() const {
  return std::ranges::any_of(spanning, [this](const auto& each) {
    const auto& [position, ranked] = each;
    if (!intake.sketches().contains(position) || ranked.next == TopK::Next::proved) return false;
    return ranked.next == TopK::Next::shuffle || !ranked.proof.can_spare(intake.sources());
  });
}

Result<Combiner::Step> Combiner::State::run_again(const disclosure::Focus& focus) {
  TH_ENSURE(!focus_of(forecast).wants_tallies, "no host sends a sketch when whole tallies are wanted");
  next_forecast = with_focus(forecast, focus);
  return fail(Code::internal, "top_not_proved", "the hosts' sketches do not prove the top");
}

Result<Combiner::Step> Combiner::State::take_proofs(const Round& round, std::span<const Bytes> answers) {
  if (size_of(answers) > round.most_bytes) return fall_back(intake.over_the_cap().error());
  TH_TRY(intake.charge(size_of(answers)));
  if (takers.empty()) {
    if (Result<> taken = intake.take_answers(round, answers); !taken) return fall_back(std::move(taken).error());
  }
  for (std::size_t i = 0; i < takers.size(); ++i) TH_TRY(takers[i](answers[i]));
  return advance();
}

// If the answers pass `most_bytes`, the empty ones were not waited for. They are asked for again, fewer at a time.
Result<> Combiner::State::fold(std::span<const Bytes> answers, std::uint64_t most_bytes) {
  const bool is_cut_short = size_of(answers) > most_bytes;
  folded_bytes += size_of(answers);
  if (is_cut_short) width = std::max<std::size_t>(answers.size() - std::ranges::count(answers, Bytes()) - 1, 1);
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (!is_cut_short || !answers[i].empty()) TH_TRY(takers[i](answers[i]));
  }
  return {};
}

Result<> Combiner::State::take_slice(std::string_view bytes) {
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(bytes));
  if (tallies.size() != shuffled.size() + 1) return bad_answer();
  for (std::size_t i = 0; i < shuffled.size(); ++i) {
    const auto& [held, adds_to_told, told] = shuffled[i];
    TH_ENSURE(hosts_on_roll(tallies, held.tally) == held.hosts, "each slice has the rows of each host once");
    MergedTally& winners = intake.merged().tallies()[held.tally];
    const std::size_t keys = winners.keys().size() + tallies[i].size();
    TH_TRY(winners.add(tallies[i]));
    if (held.ordering && is_census(*held.ordering)) continue;
    TH_ENSURE(adds_to_told || winners.keys().size() == keys, "no key is in two slices of a shuffle");
    if (held.ordering) TH_TRY(winners.keep_winners(*held.ordering));
    winners.keep_leaders();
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
  if (sketches_fall_short()) return run_again({.wants_tallies = true});
  takers.clear();
  is_proving = true;
  if (any(TopK::Next::round)) return asked = ask_round();
  if (Round probes = TH_TRY(ask_probes()); !takers.empty()) return asked = std::move(probes);
  is_proving = false;
  shuffle_tops();
  if (Round gaps = ask_gaps(); !takers.empty()) return asked = std::move(gaps);
  if (Round labels = TH_TRY(ask_labels()); !takers.empty()) {
    asked = Round{.most_bytes = labels.most_bytes};  // The questions may hold a whole table.
    return labels;
  }
  TH_TRY(choose_shuffled());
  if (shuffled.empty()) return finish();
  plan_slices();
  return asked = ask_slices();
}

Combiner::Round Combiner::State::ask_round() {
  std::vector<std::vector<disclosure::Ask>> by_source(intake.sources());
  for (const auto& [position, ranked] : spanning) {
    for (std::size_t source = 0; ranked.next == TopK::Next::round && source < by_source.size(); ++source) {
      if (const auto ask = ranked.proof.ask(source)) by_source[source].emplace_back(*ask).tally = position;
    }
  }
  return {round_of(std::move(by_source)).questions, intake.bytes_left()};
}

Combiner::Round Combiner::State::ask_gaps() {
  std::vector<std::vector<disclosure::Ask>> by_source(intake.gaps().empty() ? 0 : intake.sources());
  for (const auto& [position, gaps] : intake.gaps()) gaps.ask(position, gaps.bar(), by_source);
  Round round{round_of(std::move(by_source)).questions, intake.budget().call_bytes};
  round.questions.resize(std::min(round.questions.size(), width));
  for (const Round::Question& question : round.questions) {
    takers.emplace_back([this, question](std::string_view answer) -> Result<> {
      TH_TRY(intake.take_answer(question, answer));
      Result<> fits = intake.merged().check(intake.budget());
      winners_are_too_large = !fits;
      return fits;
    });
  }
  return round;
}

Result<Combiner::Round> Combiner::State::ask_probes() {
  Round round{.most_bytes = intake.bytes_left()};
  for (auto& [position, each] : ordered) {
    if (each.next != Contest::Next::probe) continue;
    each.next = TH_TRY(each.contest.plan(intake.bytes_left() / 4 / ordered.size()));
    if (each.next != Contest::Next::probe) continue;
    for (const std::uint32_t source : intake.withheld().at(position).sources) {
      round.questions.push_back({source, each.contest.question()});
      takers.emplace_back(std::bind_front(&Contest::take, &each.contest));
    }
  }
  return round;
}

Result<Combiner::Round> Combiner::State::ask_labels() {
  Round round{.most_bytes = intake.budget().call_bytes};
  std::uint64_t asked_bytes = 0;
  for (auto& [position, relabelling] : labelled) {
    TH_TRY(relabelling.plan());
    for (const std::uint32_t source : relabelling.unanswered()) {
      if (takers.size() == width || asked_bytes > round.most_bytes) return round;
      asked_bytes += round.questions.emplace_back(source, relabelling.question(source)).bytes.size();
      takers.emplace_back(std::bind_front(&Relabelling::take, &relabelling, source));
    }
  }
  return round;
}

// What was told of a ranked tally is forgotten: each slice gives the exact leaders among its own keys.
void Combiner::State::shuffle_tops() {
  for (auto& [position, ranked] : spanning) {
    if (ranked.next != TopK::Next::shuffle || std::exchange(ranked.is_shuffled, true)) continue;
    TH_PROBE("top_k.shuffle");
    const Evidence& evidence = intake.spanning().at(position);
    shuffled.push_back({{position, evidence.hosts(), evidence.total_keys(), evidence.bytes_per_key()}});
    intake.merged().tallies()[position].retain({});
  }
}

Result<> Combiner::State::choose_shuffled() {
  const std::span<MergedTally> known = intake.merged().tallies();
  for (const auto& [position, holders] : intake.withheld()) {
    const auto each = ordered.find(position);
    if (const auto by_labels = labelled.find(position); by_labels != labelled.end()) {
      known[position] = std::move(by_labels->second).totals();
    } else if (each == ordered.end()) {
      shuffled.push_back({.held = holders.together, .adds_to_told = true});
      if (has_rankings()) shuffled.back().told = TH_TRY(known[position].freeze());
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

void Combiner::State::plan_slices() {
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
  if (slices_are_finest) slice.count = disclosure::Slice::kMostSlices;
  slices_have_losers = false;
  for (const auto& [held, adds_to_told, told] : shuffled) {
    // Each slice that has a part of a group sends `keep` keys of it. So more hosts, and so more slices, must not
    // spread a group further than the call can afford.
    const std::uint32_t keep =
        held.ordering ? held.ordering->keep : intake.merged().tallies()[held.tally].header().keep;
    const std::uint64_t groups = held.ordering && !held.ordering->group.empty() ? held.groups : 1;
    const std::uint64_t affordable_keys = intake.budget().call_bytes / 2 / shuffled.size() / held.bytes_per_key;
    const bool all_win = adds_to_told || keep == abi::kKeepAll;
    const std::uint64_t affordable =
        held.keys <= affordable_keys ? slice.count : affordable_keys / groups / std::max(keep, 1U);
    const std::uint64_t spread = all_win || slices_are_finest ? slice.count : affordable;
    slice.tallies.emplace_back(held.tally, std::clamp<std::uint64_t>(spread, 1, slice.count), held.ordering);
    slices_have_losers |= !all_win && slice.tallies.back().spread > 1;
  }
  width = SIZE_MAX;
  for (; slice.index < slice.count; ++slice.index) open_slices[slice.index] = encode(disclosure::Question(slice));
}

Combiner::Shuffle Combiner::State::ask_slices() {
  const Bytes headers = intake.merged().write([](std::uint32_t, const MergedTally&) { return TallyRows(); });
  Shuffle shuffle{.most_bytes = intake.budget().call_bytes};
  takers.clear();
  for (const auto& [index, question] : open_slices) {
    if (takers.size() == width) break;
    shuffle.slices.push_back(question);
    shuffle.most_bytes += headers.size() + kRollCallBytes * shuffled.size();
    takers.emplace_back([this, index](std::string_view answer) {
      open_slices.erase(index);
      return take_slice(answer);
    });
  }
  return shuffle;
}

Result<Combiner::Step> Combiner::State::take_slices(std::span<const Bytes> answers, std::uint64_t most_bytes) {
  if (size_of(answers) > most_bytes && !slices_have_losers) {
    winners_are_too_large = true;
    return intake.over_the_cap();
  }
  if (Result<> folded = fold(answers, most_bytes); !folded) {
    Result<Step> other_way = fall_back(std::move(folded).error());
    winners_are_too_large = !other_way;
    return other_way;
  }
  if (open_slices.empty()) return finish();
  return asked = ask_slices();
}

Result<Combiner::Step> Combiner::State::fall_back(Error error) {
  const bool can_cut_finer = std::holds_alternative<Shuffle>(asked) && has_rankings() && !slices_are_finest;
  if (!is_too_large(error) || !(is_proving || can_cut_finer)) return std::unexpected(std::move(error));
  if (!intake.sketches().empty()) return run_again({.wants_tallies = true});
  // Even a top that is proved holds losers, which take room.
  for (Ranked& ranked : spanning | std::views::values) ranked.next = TopK::Next::shuffle;
  if (is_proving) {
    for (Ordered& each : ordered | std::views::values) {
      if (each.next == Contest::Next::probe) each.next = Contest::Next::shuffle;
    }
    return advance();
  }
  shuffle_tops();
  for (const Shuffled& each : shuffled) {
    MergedTally& known = intake.merged().tallies()[each.held.tally];
    known.retain({});
    if (each.told) TH_TRY(known.add(each.told->views()[0]));
  }
  slices_are_finest = true;
  plan_slices();
  return asked = ask_slices();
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
    if (!intake.sketches().contains(position)) forecaster.add(position, intake.spanning().at(position), proof, winners);
    return winners;
  });
  TH_TRY(std::move(sound));
  winners_are_too_large = folded_bytes > intake.bytes_left() && partial.size() > intake.budget().call_bytes;
  if (winners_are_too_large) return intake.over_the_cap();
  return Finished{std::move(partial), forecaster.encode(), std::move(guess)};
}

Combiner::Combiner(const abi::Budget& budget) : state_(std::make_unique<State>(Intake(budget))) {}
Combiner::Combiner(Combiner&&) noexcept = default;
Combiner& Combiner::operator=(Combiner&&) noexcept = default;
Combiner::~Combiner() = default;

Result<Combiner::Step> Combiner::start(std::span<const std::string_view> replies, std::string_view forecast,
                                       Context context) {
  *state_ = State{Intake(state_->intake.budget()), Bytes(forecast)};
  TH_TRY(state_->intake.take_replies(replies));
  const SketchVerdict verdict = TH_TRY(weigh_sketches(state_->intake, forecast, context));
  if (verdict.again) return state_->run_again(*verdict.again);
  if (!verdict.guess.openings.empty()) state_->guess = with_focus({}, verdict.guess);
  state_->intake.note_forecast(forecast);
  for (auto& [position, evidence] : state_->intake.spanning()) state_->spanning.emplace(position, TopK(evidence));
  for (const auto& [position, holders] : state_->intake.withheld()) {
    MergedTally& told = state_->intake.merged().tallies()[position];
    if (told.header().ranking != abi::Ranking::none) {
      return fail(Code::failed, "partials_differ", "the partials of one call differ in how many keys they keep");
    }
    if (!holders.together.pieces.empty()) {
      TH_ENSURE(holders.sources.size() == replies.size(), "each host has named its piece of the labels");
      state_->labelled.try_emplace(position, holders.together, replies.size(), state_->intake.budget());
    }
    if (!holders.together.ordering) continue;
    state_->ordered.emplace(position, Contest(holders.together, holders.sources.size(), told));
    told.retain({});
  }
  return state_->advance();
}

Result<Combiner::Step> Combiner::fall_back(Error error) { return state_->fall_back(std::move(error)); }

bool Combiner::can_never_fit() const {
  return state_->winners_are_too_large ||
         std::ranges::any_of(state_->labelled | std::views::values, &Relabelling::too_large);
}

const std::optional<Bytes>& Combiner::next_forecast() const { return state_->next_forecast; }

Result<Combiner::Step> Combiner::resume(std::span<const Bytes> answers) {
  if (const auto* round = std::get_if<Round>(&state_->asked)) {
    if (answers.size() != (state_->is_proving ? round->questions.size() : state_->takers.size())) return bad_answer();
    if (state_->is_proving) return state_->take_proofs(*round, answers);
    TH_TRY(state_->fold(answers, round->most_bytes));
    return state_->advance();
  }
  const auto* shuffle = std::get_if<Shuffle>(&state_->asked);
  if (shuffle == nullptr || answers.size() != shuffle->slices.size()) return bad_answer();
  return state_->take_slices(answers, shuffle->most_bytes);
}

}  // namespace th

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "partial/partial.h"
#include "partial/top_k.h"

namespace th {
namespace {

constexpr std::uint64_t kRoundBytes = 2_MiB;
constexpr std::uint64_t kSliceKeys = 128 * 1024;
constexpr std::uint64_t kSliceBytes = 2_MiB;
constexpr std::uint64_t kMostSlices = 64;

auto bad_answer() { return fail(Code::internal, "bad_answer", "a host's answer does not fit the top-K question"); }

}  // namespace

struct Combiner::State {
  struct Ranked {
    TopK proof;
    TopK::Next next = TopK::Next::round;
  };

  Result<> charge(std::uint64_t bytes);
  Result<> take_reply(std::size_t source, std::string_view bytes);
  Result<> take_answer(const Round::Question& question, std::string_view bytes);
  Result<> take_slice(std::string_view bytes);
  Result<Step> advance();
  Round ask_round();
  Shuffle ask_slices();
  Result<Step> finish();

  abi::Budget budget;
  std::uint64_t spent_bytes = 0;
  std::size_t sources = 0;
  MergedTallies merged;
  std::map<std::uint32_t, Ranked> spanning;  // By position of the tally.
  Step asked;
  std::vector<std::uint32_t> shuffled;
};

Result<> Combiner::State::charge(std::uint64_t bytes) {
  spent_bytes += bytes;
  if (spent_bytes <= budget.call_bytes) return {};
  return fail(Code::budget, "partial_bytes", "the partials of this call come to more than the cap of {} bytes",
              budget.call_bytes);
}

Result<> Combiner::State::take_reply(std::size_t source, std::string_view bytes) {
  TH_TRY(charge(bytes.size()));
  const auto reply = TH_TRY(decode<disclosure::Reply>(bytes));
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(reply.partial));
  TH_TRY(Footprint::of(tallies).check(budget));
  TH_TRY(merged.expect(tallies));
  for (std::uint32_t i = 0; i < tallies.size(); ++i) {
    MergedTally& known = merged.tallies()[i];
    const auto rest = std::ranges::find(reply.rests, i, &disclosure::Rest::tally);
    if (rest == reply.rests.end()) {
      if (tallies[i].size() != 0 && tallies[i].header.ranking == abi::Ranking::spanning) return bad_answer();
      TH_TRY(known.add(tallies[i]));
      continue;
    }
    if (tallies[i].header.ranking != abi::Ranking::spanning) return bad_answer();
    if (!spanning.contains(i)) spanning.emplace(i, Ranked{TopK(known, sources)});
    TH_TRY(spanning.at(i).proof.learn(source, tallies[i], *rest));
  }
  return merged.check(budget);
}

Result<> Combiner::State::take_answer(const Round::Question& question, std::string_view bytes) {
  const auto asks = std::get<0>(TH_TRY(decode<disclosure::Question>(question.bytes)));
  const auto reply = TH_TRY(decode<disclosure::Reply>(bytes));
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(reply.partial));
  if (tallies.size() != asks.size() || reply.rests.size() != asks.size()) return bad_answer();
  TH_TRY(Footprint::of(tallies).check(budget));
  for (std::size_t i = 0; i < asks.size(); ++i) {
    TH_TRY(spanning.at(asks[i].tally).proof.learn(question.reply, tallies[i], reply.rests[i]));
  }
  return merged.check(budget);
}

Result<> Combiner::State::take_slice(std::string_view bytes) {
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(bytes));
  if (tallies.size() != shuffled.size()) return bad_answer();
  for (std::size_t i = 0; i < tallies.size(); ++i) TH_TRY(merged.tallies()[shuffled[i]].add(tallies[i]));
  return merged.check(budget);
}

Result<Combiner::Step> Combiner::State::advance() {
  const auto any = [this](TopK::Next next) {
    return std::ranges::any_of(spanning, [next](const auto& each) { return each.second.next == next; });
  };
  for (auto& [position, ranked] : spanning) {
    if (ranked.next != TopK::Next::round) continue;
    ranked.next = ranked.proof.plan(std::min(kRoundBytes, (budget.call_bytes - spent_bytes) / 4 / spanning.size()));
  }
  if (any(TopK::Next::round)) return asked = ask_round();
  if (any(TopK::Next::shuffle)) return asked = ask_slices();
  return finish();
}

Combiner::Round Combiner::State::ask_round() {
  Round round;
  for (std::uint32_t source = 0; source < sources; ++source) {
    std::vector<disclosure::Ask> asks;
    for (const auto& [position, ranked] : spanning) {
      const auto ask = ranked.next == TopK::Next::round ? ranked.proof.ask(source) : std::nullopt;
      if (ask) asks.emplace_back(*ask).tally = position;
    }
    if (!asks.empty()) round.questions.push_back({source, encode(disclosure::Question(std::move(asks)))});
  }
  return round;
}

// What was told so far is forgotten: each slice gives the exact leaders among its own keys.
Combiner::Shuffle Combiner::State::ask_slices() {
  TH_PROBE("top_k.shuffle");
  std::uint64_t keys = 0;
  std::uint64_t bytes = 0;
  for (const auto& [position, ranked] : spanning) {
    if (ranked.next != TopK::Next::shuffle) continue;
    keys += ranked.proof.total_keys();
    bytes += ranked.proof.total_keys() * ranked.proof.bytes_per_key();
    shuffled.push_back(position);
    merged.tallies()[position].retain({});
  }
  const std::uint64_t slice_keys = std::clamp<std::uint64_t>(budget.keys / 2, 1, kSliceKeys);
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
  for (const auto& [position, ranked] : spanning) {
    if (ranked.next == TopK::Next::proved) merged.tallies()[position].retain(ranked.proof.exact_rows());
  }
  return Finished{rewrite(TH_TRY(merged.freeze())->views(), final_rows)};
}

Combiner::Combiner(const abi::Budget& budget) : state_(std::make_unique<State>(budget)) {}
Combiner::Combiner(Combiner&&) noexcept = default;
Combiner& Combiner::operator=(Combiner&&) noexcept = default;
Combiner::~Combiner() = default;

Result<Combiner::Step> Combiner::start(std::span<const std::string_view> replies) {
  *state_ = State{.budget = state_->budget, .sources = replies.size()};
  for (std::size_t source = 0; source < replies.size(); ++source) TH_TRY(state_->take_reply(source, replies[source]));
  return state_->advance();
}

Result<Combiner::Step> Combiner::resume(std::span<const Bytes> answers) {
  for (const Bytes& answer : answers) TH_TRY(state_->charge(answer.size()));
  if (const auto* round = std::get_if<Round>(&state_->asked)) {
    if (answers.size() != round->questions.size()) return bad_answer();
    for (std::size_t i = 0; i < answers.size(); ++i) TH_TRY(state_->take_answer(round->questions[i], answers[i]));
    return state_->advance();
  }
  const auto* shuffle = std::get_if<Shuffle>(&state_->asked);
  if (shuffle == nullptr || answers.size() != shuffle->slices.size()) return bad_answer();
  for (const Bytes& answer : answers) TH_TRY(state_->take_slice(answer));
  return state_->finish();
}

}  // namespace th

#include "partial/intake.h"

#include <algorithm>

#include "base/codec.h"
#include "base/ensure.h"
#include "partial/forecast.h"
#include "partial/ordering.h"

namespace th {

using disclosure::bad_answer;

namespace {

Result<> add_reply(MergedTally& known, const abi::TallyView& tally) {
  if (tally.header.ranking == abi::Ranking::local) TH_TRY(check_keys_are_new(known, tally));
  return known.add(tally);
}

}  // namespace

Combiner::Round round_of(std::vector<std::vector<disclosure::Ask>> by_source) {
  Combiner::Round round;
  for (std::uint32_t source = 0; source < by_source.size(); ++source) {
    if (by_source[source].empty()) continue;
    round.questions.push_back({source, encode(disclosure::Question(std::move(by_source[source])))});
  }
  return round;
}

Result<> Intake::charge(std::uint64_t bytes) {
  spent_bytes_ += bytes;
  return spent_bytes_ <= budget_.call_bytes ? Result<>() : over_the_cap();
}

std::unexpected<Error> Intake::over_the_cap() const {
  return fail(Code::budget, "partial_bytes", "the partials of this call come to more than the cap of {} bytes",
              budget_.call_bytes);
}

Result<> Intake::take_replies(std::span<const std::string_view> replies) {
  sources_ = replies.size();
  std::vector<abi::TallyView> scratch;
  for (std::size_t source = 0; source < replies.size(); ++source) TH_TRY(take_reply(source, replies[source], scratch));
  return {};
}

void Intake::note_forecast(std::string_view forecast) {
  for (auto& [position, evidence] : spanning_) {
    const auto expected = Expected::in(forecast, position, evidence.known().header());
    if (expected) evidence.note_forecast(expected->keys);
  }
}

Result<> Intake::take_reply(std::size_t source, std::string_view bytes, std::vector<abi::TallyView>& tallies) {
  TH_TRY(charge(bytes.size()));
  const auto reply = TH_TRY(decode<disclosure::Reply>(bytes));
  TH_TRY(read_tallies(reply.partial, tallies));
  TH_TRY(Footprint::of(tallies).check(budget_));
  TH_TRY(merged_.expect(tallies));
  std::size_t rests_taken = 0;
  for (std::uint32_t i = 0; i < tallies.size(); ++i) {
    MergedTally& known = merged_.tallies()[i];
    const auto rest = std::ranges::find(reply.rests, i, &disclosure::Rest::tally);
    if (rest == reply.rests.end()) {
      if (tallies[i].size() != 0 && tallies[i].header.ranking == abi::Ranking::spanning) return bad_answer();
      TH_TRY(add_reply(known, tallies[i]));
      continue;
    }
    ++rests_taken;
    if (tallies[i].header.ranking == abi::Ranking::none) return bad_answer();
    TH_TRY(known.expect(tallies[i]));
    if (tallies[i].header.ranking == abi::Ranking::local) {
      TH_TRY(add_reply(known, tallies[i]));
      gaps_.try_emplace(i, known, sources_).first->second.note(source, rest->next.value(), tallies[i].size() != 0);
    } else {
      TH_TRY(spanning_.try_emplace(i, known, sources_).first->second.learn(source, tallies[i], *rest));
    }
  }
  TH_ENSURE(rests_taken == reply.rests.size(), "all that a source holds back belongs to one of its tallies");
  for (const disclosure::Withheld& withheld : reply.withheld) TH_TRY(take_withheld(source, withheld, tallies));
  for (const disclosure::TopSketch& sketch : *reply.sketches) TH_TRY(take_sketch(sketch, tallies));
  return merged_.check(budget_);
}

Result<> Intake::take_sketch(const disclosure::TopSketch& sketch, std::span<const abi::TallyView> tallies) {
  if (sketch.tally >= tallies.size() || !can_sketch(tallies[sketch.tally])) return bad_answer();
  return sketches_.try_emplace(sketch.tally, tallies[sketch.tally]).first->second.add(sketch);
}

Result<> Intake::take_withheld(std::size_t source, const disclosure::Withheld& more,
                               std::span<const abi::TallyView> tallies) {
  if (more.tally >= tallies.size() || more.hosts == 0 || more.groups == 0 || more.bytes_per_key == 0 ||
      tallies[more.tally].header.ranking != abi::Ranking::none) {
    return bad_answer();
  }
  if (more.ordering) TH_TRY(check_ordering(*more.ordering, tallies[more.tally]));
  auto& [together, sources] = withheld_.try_emplace(more.tally, more).first->second;
  sources.push_back(static_cast<std::uint32_t>(source));
  if (sources.size() == 1) return {};
  TH_ENSURE(together.ordering == more.ordering && together.pieces.empty() == more.pieces.empty(),
            "all hosts treat a tally alike");
  std::ranges::copy(more.pieces, std::back_inserter(together.pieces));
  together.piece_bytes += more.piece_bytes;
  if (__builtin_add_overflow(together.hosts, more.hosts, &together.hosts)) return bad_answer();
  together.keys += more.keys;
  together.groups = std::max(together.groups, together.groups + more.groups);
  together.bytes_per_key = std::max(together.bytes_per_key, more.bytes_per_key);
  together.suffices &= more.suffices;
  return {};
}

Result<> Intake::take_answers(const Combiner::Round& round, std::span<const Bytes> answers) {
  if (answers.size() != round.questions.size()) return bad_answer();
  for (std::size_t i = 0; i < answers.size(); ++i) TH_TRY(take_answer(round.questions[i], answers[i]));
  return {};
}

Result<> Intake::take_answer(const Combiner::Round::Question& question, std::string_view bytes) {
  const auto asks = std::get<0>(TH_TRY(decode<disclosure::Question>(question.bytes)));
  const auto reply = TH_TRY(decode<disclosure::Reply>(bytes));
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(reply.partial));
  if (tallies.size() != asks.size() || reply.rests.size() != asks.size()) return bad_answer();
  TH_TRY(Footprint::of(tallies).check(budget_));
  for (std::size_t i = 0; i < asks.size(); ++i) {
    const auto gaps = gaps_.find(asks[i].tally);
    TH_ENSURE(reply.rests[i].tally == asks[i].tally && (gaps != gaps_.end() || spanning_.contains(asks[i].tally)),
              "an answer is about the ranked tally that was asked about");
    TH_TRY(gaps != gaps_.end() ? gaps->second.learn(question.reply, asks[i], tallies[i], reply.rests[i])
                               : spanning_.at(asks[i].tally).learn(question.reply, tallies[i], reply.rests[i]));
  }
  return merged_.check(budget_);
}

}  // namespace th

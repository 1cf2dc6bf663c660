#include "partial/merger.h"

#include <algorithm>
#include <deque>

#include "base/check.h"
#include "base/codec.h"
#include "base/ensure.h"
#include "partial/forecast.h"
#include "partial/intake.h"
#include "partial/windows.h"

namespace th {
namespace {

using disclosure::Ask;
using disclosure::bad_question;

// Chooses what one reply or answer says of one spanning tally.
class Telling {
 public:
  // The coordinator has the rows in `told` already.
  Telling(const Evidence& evidence, const TallyRows& told)
      : evidence_(evidence), bounds_(evidence.bound()), keys_(bounds_.upper.size(), Key::exact) {
    for (const std::uint32_t row : bounds_.inexact) keys_[row] = Key::inexact;
    for (const std::uint32_t row : told) keys_[row] = Key::told;
  }

  const Evidence::Bounds& bounds() const { return bounds_; }
  const TallyRows& rows() const { return rows_; }

  void tell(std::uint32_t row) {
    if (keys_[row] == Key::inexact) hinted_.push_back(row);
    if (keys_[row] == Key::exact) rows_.push_back(row);
    keys_[row] = Key::told;
  }

  // Tells or hints at the keys that may be above `threshold`, within `depth`. Call once, as the last step.
  disclosure::Rest tell_above(Int128 threshold, Depth depth) {
    // No hint helps with a key that is bounded as well by the hosts' ceilings.
    const Int128 floor = bounds_.open_hosts == 0 ? kBelowAll : bounds_.untold;
    TallyRows candidates;
    std::size_t above = 0;
    for (std::uint32_t row = 0; row < keys_.size(); ++row) {
      if (keys_[row] == Key::told || bounds_.upper[row] <= floor || !can_write(row)) continue;
      candidates.push_back(row);
      above += bounds_.upper[row] > threshold ? 1 : 0;
    }
    const std::size_t count = std::clamp(above, depth.least, depth.most);
    for (const std::uint32_t row : highest(std::move(candidates), bounds_.upper, count)) tell(row);

    Int128 next = floor;
    std::uint64_t held = bounds_.held_keys + hinted_.size();
    for (std::uint32_t row = 0; row < keys_.size(); ++row) {
      if (keys_[row] == Key::told) continue;
      next = std::max(next, bounds_.upper[row]);
      ++held;
    }
    write_hints();
    return {.keys = held,
            .next = abi::Wide::of(held == 0 ? 0 : next),
            .bytes_per_key = evidence_.bytes_per_key(),
            .hosts = evidence_.hosts(),
            .hints = hints_};
  }

 private:
  enum class Key : std::uint8_t { exact, inexact, told };

  Int128 slack(std::uint32_t row) const { return bounds_.upper[row] - bounds_.guess[row]; }
  bool can_write(std::uint32_t row) const {
    return std::max({slack(row), bounds_.guess[row], -bounds_.guess[row]}) <= kLargestValue;
  }

  void write_hints() {
    if (hinted_.empty()) return;
    TH_PROBE("top_k.hint");
    const KeySet& keys = evidence_.known().keys();
    TallyWriter out(1, {&hints_});
    keys.write(out, {.key_kind = keys.kind()}, 2, hinted_);
    out.column(abi::Merge::sum, hinted_.size(),
               [&](std::size_t i) { return abi::Wide::of(bounds_.guess[hinted_[i]]); });
    out.column(abi::Merge::sum, hinted_.size(), [&](std::size_t i) { return abi::Wide::of(slack(hinted_[i])); });
  }

  const Evidence& evidence_;
  const Evidence::Bounds bounds_;
  std::vector<Key> keys_;
  TallyRows rows_;
  TallyRows hinted_;
  Bytes hints_;
};

bool wants_more(const Ask& ask) { return ask.threshold < ask.told_above; }

// Whether what the hosts have told answers `ask`.
bool can_answer(const Evidence& evidence, const Evidence::Bounds& bounds, const Ask& ask, const abi::TallyView& names) {
  if (bounds.open_hosts == 0) return true;
  if (wants_more(ask)) return false;
  const TallyRows found = evidence.known().keys().find(names).numbers;
  const auto exact = [&](std::uint32_t row) { return std::ranges::binary_search(bounds.exact, row); };
  return found.size() == names.size() && std::ranges::all_of(found, exact);
}

// The hosts go a little deeper than their share, or every key that one of them tells would need a hint.
Int128 host_threshold(const Ask& ask, std::uint64_t open_hosts) {
  if (!wants_more(ask)) return kAboveAll;
  const Int128 threshold = ask.threshold.value();
  return threshold > 0 ? (threshold - threshold / 8) / open_hosts : threshold;
}

}  // namespace

struct Merger::State {
  struct FirstReply {
    TallyRows told;
    std::size_t depth = 0;
  };

  disclosure::Rest tell_first(std::uint32_t position, Telling& telling, std::uint32_t sources,
                              std::string_view forecast);
  Result<abi::TallyView> names_in(const Ask& ask);
  Result<Combiner::Round> split(const std::vector<Ask>& asks);
  Combiner::Round pass_on(std::string_view question, const disclosure::Probe* probe);
  Result<Bytes> answer(const std::vector<Ask>& asks);

  Intake intake;
  std::map<std::uint32_t, FirstReply> first;  // By position of the tally.
  bool holds_back = false;
};

disclosure::Rest Merger::State::tell_first(std::uint32_t position, Telling& telling, std::uint32_t sources,
                                           std::string_view forecast) {
  const Evidence& evidence = intake.spanning().at(position);
  const MergedTally& known = evidence.known();
  Depth depth = first_depth(known.header().keep, evidence.bytes_per_key(), evidence.hosts(), sources, intake.budget());
  const auto expected = Expected::in(forecast, position, known.header());
  const bool follows = expected && evidence.told_forecast();
  Int128 threshold = kBelowAll;
  if (follows) {
    const KeySet::Matches found = known.keys().find(expected->keys);
    Int128 winners = 0;
    for (std::size_t i = 0; i < found.rows.size(); ++i) {
      if (found.rows[i] < expected->lead.winners) winners += known.scores()[found.numbers[i]];
      telling.tell(found.numbers[i]);
    }
    threshold = telling.bounds().untold + expected->threshold(winners, Expected::kRelayPercent);
    depth = {depth.least / 4, std::max(depth.most, depth.whole)};
  }
  disclosure::Rest rest = telling.tell_above(threshold, depth);
  rest.tally = position;
  rest.told_forecast = follows;
  first[position] = {telling.rows(), depth.most};
  return rest;
}

Result<abi::TallyView> Merger::State::names_in(const Ask& ask) {
  const auto evidence = intake.spanning().find(ask.tally);
  if (evidence == intake.spanning().end()) return bad_question();
  auto names = read_key_list(ask.named, evidence->second.known().keys().kind());
  if (!names) return bad_question();
  return *std::move(names);
}

Result<Combiner::Round> Merger::State::split(const std::vector<Ask>& asks) {
  std::vector<std::vector<Ask>> by_source(intake.sources());
  for (const Ask& ask : asks) {
    if (const auto gaps = intake.gaps().find(ask.tally); gaps != intake.gaps().end()) {
      gaps->second.ask(ask.tally, ask.threshold.value(), by_source);
      continue;
    }
    const abi::TallyView names = TH_TRY(names_in(ask));
    const Evidence& evidence = intake.spanning().at(ask.tally);
    const Evidence::Bounds bounds = evidence.bound();
    if (can_answer(evidence, bounds, ask, names)) continue;
    const Int128 threshold = host_threshold(ask, bounds.open_hosts);
    for (std::size_t source = 0; source < by_source.size(); ++source) {
      const auto passed_on = evidence.ask(source, bounds, threshold, ask.most_keys, ask.named);
      if (passed_on) by_source[source].emplace_back(*passed_on).tally = ask.tally;
    }
  }
  return round_of(std::move(by_source));
}

// A probe goes to the hosts that hold its tally, and a slice to those that hold any.
Combiner::Round Merger::State::pass_on(std::string_view question, const disclosure::Probe* probe) {
  Combiner::Round round;
  for (std::uint32_t source = 0; source < intake.sources(); ++source) {
    const auto has_keys = [source](const auto& each) { return each.second.sources()[source].hosts != 0; };
    const auto holds = [&](const auto& each) {
      return (probe == nullptr || probe->tally == each.first) &&
             std::ranges::binary_search(each.second.sources, source);
    };
    if (std::ranges::any_of(intake.withheld(), holds) ||
        (probe == nullptr && std::ranges::any_of(intake.spanning(), has_keys))) {
      round.questions.push_back({source, Bytes(question)});
    }
  }
  return round;
}

Result<Bytes> Merger::State::answer(const std::vector<Ask>& asks) {
  disclosure::Reply reply;
  std::deque<Telling> tellings;
  Bytes told;
  TallyWriter out(asks.size(), {&told});
  for (const Ask& ask : asks) {
    if (const auto gaps = intake.gaps().find(ask.tally); gaps != intake.gaps().end()) {
      const MergedTally& known = intake.merged().tallies()[ask.tally];
      known.write(out, known.leaders());
      reply.rests.emplace_back(gaps->second.rest()).tally = ask.tally;
      continue;
    }
    const abi::TallyView names = TH_TRY(names_in(ask));
    Evidence& evidence = intake.spanning().at(ask.tally);
    evidence.note_looked_up(names);
    Telling& telling = tellings.emplace_back(evidence, first.at(ask.tally).told);
    for (const std::uint32_t row : evidence.known().keys().find(names).numbers) telling.tell(row);
    disclosure::Rest rest{.as_before = true};
    if (wants_more(ask)) {
      // A hint takes about twice the bytes of a key.
      const std::size_t more = telling.bounds().open_hosts == 0 ? ask.most_keys : ask.most_keys / 2;
      rest = telling.tell_above(ask.threshold.value(), {0, std::max(more, first.at(ask.tally).depth)});
    }
    reply.rests.emplace_back(rest).tally = ask.tally;
    evidence.known().write(out, telling.rows());
  }
  reply.partial = told;
  return encode(reply);
}

Merger::Merger(const abi::Budget& budget) : state_(std::make_unique<State>(Intake(budget))) {}
Merger::Merger(Merger&&) noexcept = default;
Merger& Merger::operator=(Merger&&) noexcept = default;
Merger::~Merger() = default;

Result<Bytes> Merger::start(std::span<const std::string_view> replies, std::uint32_t sources,
                            std::string_view forecast) {
  *state_ = State{Intake(state_->intake.budget())};
  Intake& intake = state_->intake;
  TH_TRY(intake.take_replies(replies));
  intake.note_forecast(forecast);
  disclosure::Reply reply;
  std::map<std::uint32_t, Telling> tellings;
  const Bytes told = intake.merged().write([&](std::uint32_t position, const MergedTally& tally) {
    const auto evidence = intake.spanning().find(position);
    if (evidence == intake.spanning().end()) return tally.leaders();
    Telling& telling = tellings.try_emplace(position, evidence->second, TallyRows()).first->second;
    reply.rests.push_back(state_->tell_first(position, telling, sources, forecast));
    return telling.rows();
  });
  for (const auto& [position, gaps] : intake.gaps()) {
    if (const disclosure::Rest rest = gaps.rest(); rest.keys != 0) reply.rests.emplace_back(rest).tally = position;
  }
  for (const auto& [position, holders] : intake.withheld()) {
    TH_ENSURE(holders.together.pieces.empty() || holders.sources.size() == replies.size(),
              "each host has named its piece of the labels");
    reply.withheld.push_back(holders.together);
  }
  std::vector<disclosure::TopSketch> sketches;
  for (const auto& [position, sum] : intake.sketches()) sum.write(position, sketches);
  // Its hosts have sent them, so the cluster has reached that level.
  reply.sketches.set(disclosure::kSketchLevel, std::move(sketches));
  state_->holds_back = !reply.rests.empty() || !reply.withheld.empty();
  reply.partial = told;
  return encode(reply);
}

bool Merger::holds_back() const { return state_->holds_back; }

std::uint64_t Merger::size_bytes() const {
  constexpr std::uint64_t kIndexBytesPerKey = 64;
  const Footprint footprint = state_->intake.merged().footprint();
  std::uint64_t total = sizeof(State) + footprint.bytes + footprint.keys * kIndexBytesPerKey;
  for (const auto& [position, evidence] : state_->intake.spanning()) total += evidence.size_bytes();
  return total;
}

Result<Combiner::Round> Merger::split(std::string_view question) {
  const auto decoded = TH_TRY(decode<disclosure::Question>(question));
  const auto* asks = std::get_if<std::vector<Ask>>(&decoded);
  return asks != nullptr ? state_->split(*asks) : state_->pass_on(question, std::get_if<disclosure::Probe>(&decoded));
}

Result<Bytes> Merger::join(std::string_view question, const Combiner::Round& asked, std::span<const Bytes> answers) {
  const auto decoded = TH_TRY(decode<disclosure::Question>(question));
  if (const auto* asks = std::get_if<std::vector<Ask>>(&decoded)) {
    TH_TRY(state_->intake.take_answers(asked, answers));
    return state_->answer(*asks);
  }
  if (answers.size() != asked.questions.size()) return disclosure::bad_answer();
  const auto* const probe = std::get_if<disclosure::Probe>(&decoded);
  // Totals by labels get the room that they have on a coordinator, so that a relay refuses no more than that would.
  const bool of_labels = probe != nullptr && (std::holds_alternative<disclosure::Relabel>(probe->wanted) ||
                                              std::holds_alternative<disclosure::Lend>(probe->wanted));
  const abi::Budget budget = of_labels ? budget_on_host(state_->intake.budget()) : state_->intake.budget();
  MergedTallies merged;
  const auto merge = [&]() -> Result<Bytes> {
    for (const Bytes& answer : answers) TH_TRY(merged.add(TH_TRY(read_tallies(answer)), budget));
    return merged.write_whole();
  };
  if (probe == nullptr) return merge();
  if (std::ranges::any_of(answers, &Bytes::empty)) return Bytes();
  Result<Bytes> found = merge();
  const bool too_large = found ? found->size() > probe->most_bytes : found.error().code == Code::budget;
  return too_large ? Bytes() : std::move(found);
}

}  // namespace th

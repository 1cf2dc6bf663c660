#pragma once

#include <map>

#include "partial/evidence.h"
#include "partial/gaps.h"
#include "partial/partial.h"
#include "partial/sketch_sum.h"

namespace th {

// Merges the replies and answers of several sources, within a budget: what a coordinator and a relay both do.
class Intake {
 public:
  struct Holders {
    disclosure::Withheld together;
    std::vector<std::uint32_t> sources;
  };

  explicit Intake(const abi::Budget& budget) : budget_(budget) {}

  // Call once. It charges for the replies.
  Result<> take_replies(std::span<const std::string_view> replies);
  // Call next, when the evidence has all its sources.
  void note_forecast(std::string_view forecast);
  Result<> take_answers(const Combiner::Round& round, std::span<const Bytes> answers);
  // Leaves it to the caller to check merged() against the budget.
  Result<> take_answer(const Combiner::Round::Question& question, std::string_view bytes);

  // Against Budget::call_bytes.
  Result<> charge(std::uint64_t bytes);
  std::unexpected<Error> over_the_cap() const;
  std::uint64_t bytes_left() const { return budget_.call_bytes - spent_bytes_; }

  const abi::Budget& budget() const { return budget_; }
  std::size_t sources() const { return sources_; }
  MergedTallies& merged() { return merged_; }
  // By position of the tally.
  std::map<std::uint32_t, Evidence>& spanning() { return spanning_; }
  std::map<std::uint32_t, Gaps>& gaps() { return gaps_; }
  const std::map<std::uint32_t, SketchSum>& sketches() const { return sketches_; }
  const std::map<std::uint32_t, Holders>& withheld() const { return withheld_; }

 private:
  Result<> take_reply(std::size_t source, std::string_view bytes, std::vector<abi::TallyView>& tallies);
  Result<> take_sketch(const disclosure::TopSketch& sketch, std::span<const abi::TallyView> tallies);
  Result<> take_withheld(std::size_t source, const disclosure::Withheld& more, std::span<const abi::TallyView> tallies);

  abi::Budget budget_;
  std::uint64_t spent_bytes_ = 0;
  std::size_t sources_ = 0;
  MergedTallies merged_;
  std::map<std::uint32_t, Evidence> spanning_;
  std::map<std::uint32_t, Gaps> gaps_;
  std::map<std::uint32_t, SketchSum> sketches_;
  std::map<std::uint32_t, Holders> withheld_;
};

Combiner::Round round_of(std::vector<std::vector<disclosure::Ask>> by_source);

}  // namespace th

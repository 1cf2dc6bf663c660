#pragma once

#include <map>

#include "partial/merged.h"
#include "partial/sieve.h"

namespace th {

// Proves the winners of an abi::Ordering over a tally that several hosts hold, or finds that only a shuffle can.
//
// 1. Each host has nominated the keys that lead by its own rows. They are looked up on all hosts, which makes them
// exact.
// 2. The last winner among those is each group's bar. Every host sifts its keys for those that could help one to the
// bar.
// 3. The keys that got enough help are the rivals. Once they are looked up too, no other key can win.
//
// Poor nominees make a low bar and many rivals, but never a wrong answer. No source remembers a question.
class Contest {
 public:
  enum class Next : std::uint8_t { proved, probe, shuffle };

  // `withheld` is of all sources together, and has a checked ordering. `nominees` is what they told.
  Contest(disclosure::Withheld withheld, std::size_t sources, MergedTally nominees);

  // Call first, and after the answers to each probe. Those will take at most `allowance_bytes` together.
  Result<Next> plan(std::uint64_t allowance_bytes);
  // After Next::probe: the question for every source, and where each answer goes.
  const Bytes& question() const { return question_; }
  Result<> take(std::string_view answer);
  // After Next::proved.
  Result<MergedTally> winners() &&;

 private:
  enum class Phase : std::uint8_t { start, nominees, sifting_by_score, sifting_by_conditions, rivals };

  Result<Next> look_up_nominees();
  Result<Next> sift_by_score();
  Result<Next> sift_by_conditions();
  Result<Next> look_up_rivals();
  Next sift(Phase phase);
  Next ask(Phase phase, disclosure::Probe::Wanted wanted);

  const abi::Ordering& ordering() const { return *withheld_.ordering; }
  std::uint64_t affordable_names() const { return most_bytes_ / withheld_.bytes_per_key; }

  disclosure::Withheld withheld_;
  std::size_t sources_;
  MergedTally exact_;  // At the start, the nominees.
  Phase phase_ = Phase::start;
  std::uint64_t most_bytes_ = 0;  // Of one answer.
  Bytes question_;
  Int128 answered_hosts_ = 0;
  bool declined_ = false;

  // Of the sifting.
  std::map<Bytes, Necessity, std::less<>> by_group_;
  Necessity of_other_groups_;
  std::optional<MergedTally> excesses_;
};

}  // namespace th

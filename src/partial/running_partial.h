#pragma once

#include "partial/leaders.h"
#include "partial/partial.h"

namespace th {

// What is known of tops like the one at hand. Nothing in it need be true.
struct LeaderHints {
  std::vector<std::vector<std::int64_t>> keys;  // By tally: some that have led, the latest first.
  std::uint32_t fineness = 1;                   // See Leaders.

  // The depth (see Partial) of the outputs that it learns most from.
  static constexpr std::uint32_t kDepth = 8;
  // `guest_output` is untrusted.
  void learn(std::string_view guest_output);
};

// A host's partial over some rows, from which the partial over more rows follows, and from that the next. A large top
// is abridged to its Leaders. Immutable and safe from any thread.
class RunningPartial {
 public:
  // The depth (see Partial) of the outputs that it takes.
  static constexpr std::uint32_t kDepth = kListRows;

  // Over no rows.
  RunningPartial() = default;

  // `guest_output` is untrusted. A top is abridged once it has more than `whole_keys`, or sooner if it is local. An
  // error means only that the sum cannot be had this way: it is possible that a cap holds for the tallies themselves.
  Result<RunningPartial> plus(Bytes guest_output, std::uint32_t whole_keys, const LeaderHints& hints,
                              const abi::Budget& budget) const;

  // The same for the output of other, whole partitions at any depth. No key of a local top is in both, so theirs are
  // listed beside the leaders. The sum is for listed() and abridgement() only.
  Result<RunningPartial> beside(Bytes guest_output, const abi::Budget& budget) const;

  // Asks the CPU for what plus() reads first.
  void prefetch() const;

  // With the leaders alone of an abridged top.
  Partial listed() const;
  bool abridged() const;
  // What listed() leaves out. The caller adds `whole`.
  Abridgement abridgement() const;

  // Whether leaders were chosen from too small a part of the rows to be of use for many more.
  bool outgrown(std::uint32_t whole_keys) const;
  // About how many rows the next output should be of: enough to choose leaders from, and few enough for the CPU's
  // cache.
  std::uint64_t best_step_rows(std::uint32_t whole_keys) const;
  // Whether it holds a local top in full that a plain scan would have kept far smaller.
  bool wasteful(std::uint32_t whole_keys) const;
  // Less what it may share with other partials, for each piece of which each_shared() calls visit(address, size_bytes).
  std::uint64_t size_bytes() const { return size_bytes_; }
  void each_shared(const auto& visit) const {
    for (const std::optional<Leaders>& leaders : leaders_) {
      if (leaders) visit(leaders->roster(), leaders->roster_bytes());
    }
  }

 private:
  // `write(out, position, base, further, leaders)` writes one tally of the sum.
  template <class Write>
  Result<RunningPartial> sum_with(std::string_view guest_output, const abi::Budget& budget, Write write) const;

  std::shared_ptr<const Tallies> tallies_;
  std::vector<std::optional<Leaders>> leaders_;  // By tally.
  std::uint64_t listed_keys_ = 0;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace th

#pragma once

#include <map>
#include <set>

#include "base/memory_account.h"
#include "partial/merged.h"
#include "partial/protocol.h"

namespace th {

// The coordinator's side of an abi::Reference. The first replies have named the pieces of the table (labels.h).
//
// It asks the hosts to add up by those, which usually ends it. If some lack a piece, as after a change to the table, it
// borrows that piece from its owner, and asks all of them again with it.
class Relabelling {
 public:
  // `withheld` is of all sources together.
  Relabelling(disclosure::Withheld withheld, std::size_t sources, const abi::Budget& budget)
      : withheld_(std::move(withheld)), sources_(sources), budget_(budget) {}

  // Call first, and after each round. A round may ask any of the unanswered sources. If none is left, it is done.
  Result<> plan();
  const std::set<std::uint32_t>& unanswered() const { return unanswered_; }
  Bytes question(std::uint32_t source) const;
  Result<> take(std::uint32_t source, std::string_view answer);
  // Whether it has failed for the size of the table or of the totals, which are the same whoever leads what.
  bool too_large() const { return too_large_; }
  // Once it has no more questions.
  MergedTally totals() && { return *std::move(totals_); }

 private:
  enum class Phase : std::uint8_t { start, asking, borrowing, asking_again, done };

  Result<> next_phase();
  Result<> make_room_for(std::uint64_t borrowed_bytes);

  disclosure::Withheld withheld_;
  std::size_t sources_;
  abi::Budget budget_;
  std::set<std::uint32_t> unanswered_;  // In this phase.
  Phase phase_ = Phase::start;
  Int128 answered_hosts_ = 0;
  bool too_large_ = false;
  std::optional<MergedTally> totals_;
  std::map<std::uint32_t, std::vector<Digest>> lacking_;  // By source.
  std::map<Digest, std::optional<Bytes>> borrowed_;
  MemoryAccount::Lease lease_;
};

}  // namespace th

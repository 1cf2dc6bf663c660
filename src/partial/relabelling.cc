#include "partial/relabelling.h"

#include <ranges>

#include "base/codec.h"
#include "base/ensure.h"
#include "partial/roll_call.h"
#include "partial/windows.h"

namespace th {

Result<> Relabelling::plan() {
  if (phase_ == Phase::done || !unanswered_.empty()) return {};
  TH_TRY(next_phase());
  for (std::uint32_t source = 0; phase_ != Phase::done && source < sources_; ++source) unanswered_.insert(source);
  return {};
}

// The pieces come in answers, and are copied into a round's questions and again into their messages.
Result<> Relabelling::make_room_for(std::uint64_t borrowed_bytes) {
  const std::uint64_t round_bytes = std::min(borrowed_bytes * lacking_.size(), budget_.call_bytes + borrowed_bytes);
  return lease_.grow_to(2 * (borrowed_bytes + round_bytes));
}

Result<> Relabelling::next_phase() {
  if (phase_ == Phase::start) {
    // Whether or not any host lacks a piece now, so that a restart cannot make a call fail.
    const std::uint64_t most_bytes = budget_.call_bytes - budget_.call_bytes / 4;
    if (withheld_.piece_bytes > most_bytes) {
      too_large_ = true;
      return fail(Code::budget, "partial_bytes",
                  "the labels of a TallyVia take {} bytes, and call_bytes has room for {}", withheld_.piece_bytes,
                  most_bytes);
    }
    std::vector<Digest>& digests = withheld_.pieces;
    std::ranges::sort(digests);
    digests.erase(std::ranges::unique(digests).begin(), digests.end());
    phase_ = Phase::asking;
    return {};
  }
  TH_ENSURE(std::exchange(answered_hosts_, 0) == withheld_.hosts, "each host has answered for its labels once");
  if (phase_ == Phase::borrowing) {
    const auto is_there = [](const auto& each) { return each.second.has_value(); };
    TH_ENSURE(std::ranges::all_of(borrowed_, is_there), "each piece of a table is on the host that named it");
    totals_.reset();
    phase_ = Phase::asking_again;
    std::uint64_t borrowed_bytes = 0;
    for (const auto& [digest, piece] : borrowed_) borrowed_bytes += piece->size();
    return make_room_for(borrowed_bytes);
  }
  if (phase_ == Phase::asking && !lacking_.empty()) {
    phase_ = Phase::borrowing;
    return make_room_for(withheld_.piece_bytes / withheld_.pieces.size() * borrowed_.size());
  }
  phase_ = Phase::done;
  return {};
}

Bytes Relabelling::question(std::uint32_t source) const {
  disclosure::Probe probe{withheld_.tally, budget_.call_bytes};
  if (phase_ == Phase::borrowing) {
    const auto digests = borrowed_ | std::views::keys;
    probe.wanted = disclosure::Lend{{digests.begin(), digests.end()}};
  } else {
    disclosure::Relabel relabel{withheld_.pieces};
    if (const auto lacking = lacking_.find(source); lacking != lacking_.end()) {
      for (const Digest& digest : lacking->second) relabel.pieces.emplace_back(*borrowed_.at(digest));
    }
    probe.wanted = std::move(relabel);
  }
  return encode(disclosure::Question(std::move(probe)));
}

Result<> Relabelling::take(std::uint32_t source, std::string_view answer) {
  unanswered_.erase(source);
  if (answer.empty()) {
    too_large_ = true;
    return fail(Code::budget, "partial_bytes", "a tally by labels takes more than the cap of {} bytes",
                budget_.call_bytes);
  }
  const std::vector<abi::TallyView> tallies = TH_TRY(read_tallies(answer));
  if (tallies.size() != (phase_ == Phase::borrowing ? 2 : 3)) return disclosure::bad_answer();
  answered_hosts_ += hosts_on_roll(tallies, withheld_.tally);
  const abi::TallyView& list = tallies[tallies.size() - 2];
  if (list.header.key_kind != abi::KeyKind::bytes) return disclosure::bad_answer();
  if (phase_ == Phase::borrowing) {
    for (std::size_t row = 0; row < list.size(); ++row) borrowed_[sha256(list.bytes_key(row))] = list.bytes_key(row);
    return {};
  }
  TH_ENSURE(phase_ == Phase::asking || list.size() == 0,
            "a host that was given the pieces that it lacked has them all");
  for (std::size_t row = 0; row < list.size(); ++row) {
    borrowed_.try_emplace(lacking_[source].emplace_back(TH_TRY(decode<Digest>(list.bytes_key(row)))));
  }
  if (!totals_) totals_.emplace(tallies[0]);
  TH_TRY(totals_->add(tallies[0]));
  Footprint footprint;
  totals_->count_into(footprint);
  Result<> fits = footprint.check(budget_on_host(budget_));
  too_large_ = !fits;
  return fits;
}

}  // namespace th

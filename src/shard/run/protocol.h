#pragma once

// What a coordinator and the hosts of partitions say to each other.

#include <algorithm>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "base/hash.h"
#include "base/level.h"
#include "base/served.h"
#include "replica/known_terms.h"
#include "rows/column/scan_spec.h"
#include "wire/bus.h"

namespace th {

// Names one order or question of one run of a coordinator, and with it the call, the attempt, the plan and the
// artifact. A reply whose id the coordinator no longer waits for is dropped.
using AskId = Id<struct AskTag, std::uint64_t>;
// Names the tallies that a host kept from one execution of one order.
using KeptId = Id<struct KeptTag, std::uint64_t>;
// Names the versions of partitions that hosts keep for one call, so that all its plans read them. Random.
using PinId = Id<struct PinTag, std::uint64_t>;
// Counts the polls of one run of a coordinator. See call/witnesses.h.
using PollId = Id<struct PollTag, std::uint64_t>;
// One principal's calls to one route of one service: the unit by which costs are learnt.
using FlowId = Id<struct FlowTag, std::uint64_t>;

inline FlowId flow_of(PrincipalId principal, std::string_view service, std::uint32_t route) {
  return FlowId(std::uint64_t{principal.value} << 32 | static_cast<std::uint32_t>(checksum(service, route)));
}
inline PrincipalId principal_of(FlowId flow) { return PrincipalId(static_cast<std::uint32_t>(flow.value >> 32)); }

// What all hosts of a plan do.
struct Job {
  using Window = std::vector<std::vector<BoundFilter>>;  // For each input, filters beside its own.
  struct Reference {
    std::uint32_t tally = 0;
    std::uint32_t stage = 0;
    ScanSpec input;
  };

  Digest native{};
  FlowId flow;
  std::uint32_t stage = 0;
  Bytes args;
  std::vector<ScanSpec> inputs;
  abi::Budget budget;
  bool wants_receipt = false;
  std::vector<abi::Rank> ranks;
  std::uint32_t partitions = 1;  // Of the cluster.
  Bytes forecast;                // For Partial::disclose() and Merger::start(). It has no effect on the partial.
  // These four are for shard/host/composite_run.h alone. See abi::Plan.
  std::vector<abi::Ordering> orderings;
  std::vector<Window> windows;
  std::optional<ColumnId> latest_by;  // The order column, if only the rows that are highest in it can matter.
  std::vector<Reference> references;

  bool is_composite() const { return !windows.empty() || !orderings.empty() || !references.empty(); }
  void narrow_to(const Window& window);
  // The job that reads the labels of one of its references.
  Job reading(const Reference& reference) const;
};

// Partitions to scan, and for each the keys to scan in it.
struct Targets {
  std::vector<PartitionId> partitions;
  std::optional<abi::Values> keys;      // Absent means all rows. Otherwise by partition, then ascending.
  std::vector<std::uint32_t> key_ends;  // Where each partition's keys end.

  // The partitions at these positions, with their keys.
  template <std::ranges::sized_range Positions>
  Targets select(const Positions& positions) const;
  // Replaces `out` with one partition's keys.
  void copy_keys(std::size_t position, abi::Values& out) const;
  std::uint32_t key_begin(std::size_t position) const { return position == 0 ? 0 : key_ends[position - 1]; }
};

template <std::ranges::sized_range Positions>
Targets Targets::select(const Positions& positions) const {
  Targets chosen{std::vector<PartitionId>(positions.size())};
  std::ranges::transform(positions, chosen.partitions.begin(), [this](std::size_t at) { return partitions[at]; });
  if (!keys) return chosen;
  chosen.key_ends.resize(positions.size());
  std::uint32_t count = 0;
  std::ranges::transform(positions, chosen.key_ends.begin(),
                         [&](std::size_t at) { return count += key_ends[at] - key_begin(at); });
  const auto pick = [&]<class List>(const List& all) -> abi::Values {
    List list(count);
    auto out = list.begin();
    for (const std::size_t at : positions) {
      // Most have one key, for which a call of memmove would cost more than the copy.
      for (std::uint32_t key = key_begin(at); key < key_ends[at]; ++key) *out++ = all[key];
    }
    return list;
  };
  chosen.keys = std::visit(pick, *keys);
  return chosen;
}

// A run of an order's targets, and the host that should lead them.
struct Leg {
  NodeId host;
  std::uint32_t end = 0;
};

inline std::uint32_t leg_begin(std::span<const Leg> legs, std::size_t leg) { return leg == 0 ? 0 : legs[leg - 1].end; }

// A call's place in the one order in which all hosts work. The node that admits the call gives it. It counts from the
// deadline, which each host knows on its own clock.
struct Priority {
  std::int64_t lead_us = 0;   // The call is due this long before its deadline. Zero: it has no place.
  std::uint32_t cost_us = 0;  // The CPU that calls like it take on their busiest host.

  bool operator==(const Priority&) const = default;
};

// Of a plan that is one of several. See call/pinning.h.
struct PlanPin {
  PinId id;
  bool is_last = false;          // No plan will follow this one.
  std::vector<TableId> earlier;  // What the plans before it have read.

  bool operator==(const PlanPin&) const = default;
};

struct Order {
  AskId id;
  std::int64_t time_left_us = 0;
  std::uint32_t sources = 0;  // About how many hosts share the plan.
  Bytes job;                  // An encoded Job.
  Targets targets;
  std::vector<Leg> legs;   // If there are any, the receiver is to relay the order.
  bool witnessed = false;  // Its coordinator counts the majority of the fence, so the host asks no voters.
  Since<3, Priority> priority;
  Since<4, PlanPin> pin;

  bool legs_fit() const;
  // About what it takes on the wire.
  std::uint64_t size_bytes() const;
};

struct KeptSource {
  NodeId host;
  KeptId kept;
};

// A top-K round's question. With `slice_of`, the host puts it to all of those and merges their answers.
struct Question {
  AskId id;
  std::int64_t time_left_us = 0;
  Bytes bytes;
  KeptId kept;
  std::vector<KeptSource> slice_of;
  std::optional<abi::Budget> slice_budget;
};

// Asks a host for its KnownTerms, or with `hosts`, a relay to ask those.
struct Poll {
  NodeId coordinator;
  PollId id;
  std::vector<NodeId> hosts;
};

// All that a coordinator has for one host at one moment.
struct Wave {
  static constexpr MessageKind kKind{300, Lane::calls};
  std::vector<Order> orders;
  std::vector<Question> questions;
  std::vector<KeptId> releases;
  std::vector<Poll> polls;
  std::int64_t hold_us = 0;        // How long a finished reply may wait for others.
  std::vector<AskId> withdrawals;  // Orders whose calls have ended. Each still gets a report.
  Since<4, std::vector<PinId>> unpins;
};

// A partition that passed the fence and is in the partial.
struct Covered {
  PartitionId partition;
  Term epoch;
};

struct CoveredDetail {
  LogIndex index;
  std::uint64_t rows = 0;
  std::uint64_t run_us = 0;
  NodeId host;
  Served served = Served::unknown;
  std::uint64_t read_rows = 0;  // That the function got.
};

struct Declined {
  PartitionId partition;
  LeaderHint hint;
};

// For the timings of a call, which no deadline lets come near 32 bits.
inline std::uint32_t count_us(Duration time) { return static_cast<std::uint32_t>(std::max(time, Duration{}).count()); }

// What an order waited for on its host.
struct HostWaits {
  std::uint32_t fence_us = 0;
  std::uint32_t queue_us = 0;  // For a worker, or for its sums to be made.
  std::uint32_t disk_us = 0;   // While it was parked.
  std::uint32_t hold_us = 0;   // As a finished reply, for the others of its wave.

  bool operator==(const HostWaits&) const = default;
};

// Whether asking again, perhaps elsewhere, cannot mend this error of an order.
bool ends_call(const Error& error);

// The reply to an order. Both lists keep the order's order.
struct Report {
  AskId id;
  std::vector<Covered> covered;
  std::vector<Declined> declined;
  Result<Bytes> partial;  // Of all the covered partitions.
  KeptId kept;
  std::vector<CoveredDetail> details;  // If the job wants a receipt, or the order has a pin.
  std::uint64_t rows = 0;
  PartitionId slowest;
  std::uint32_t slowest_us = 0;
  std::uint32_t worked_us = 0;      // By the workers of the host that had the most to do.
  NodeId last_host;                 // From a relay: whom it waited for longest,
  std::uint64_t relayed_bytes = 0;  // and what passed between it and its hosts.
  // For how long the next cheap order had waited on the host when this one ended. From a relay, the longest.
  Since<3, std::uint32_t> queue_us;
  Since<3, HostWaits> waits;  // A relay tells none.

  bool ends_call() const { return !partial && th::ends_call(partial.error()); }
  // Takes in all that another report says of its covered partitions, but its partial.
  void count_in(const Report& other);
  // About what it takes on the wire, if it has a partial.
  std::uint64_t size_bytes() const { return partial->size() + 3 * covered.size(); }
};

struct Answer {
  AskId id;
  Result<Bytes> bytes;  // Code::not_found if kept tallies are gone.
};

struct Testimony {
  NodeId coordinator;
  PollId poll;
  Bytes terms;  // Encoded KnownTerms, as they were after the poll had arrived.
};

// A host sends one at least every Limits::heartbeat_interval, or hold, while it owes a reply, so silence means failure.
struct Replies {
  static constexpr MessageKind kKind{301, Lane::calls};
  std::vector<Report> reports;
  std::vector<Answer> answers;
  std::vector<Testimony> testimonies;
  bool crowded = false;  // Its kept tallies take much of their room.
};

// Between hosts, for Question::slice_of.
struct FetchSlice {
  static constexpr MessageKind kKind{302, Lane::bulk};
  using Reply = Bytes;
  KeptId kept;
  Bytes question;
};

}  // namespace th

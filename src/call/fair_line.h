#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "base/ids.h"
#include "base/types.h"

namespace th {

// The calls that wait at a door, and which of them is next. A pure state machine.
//
// Principals get equal shares of CPU, by weighted fair queueing: the next call is that of the principal who, with it,
// will have had the least. One principal's cheaper calls go first. Those of about the same cost go by their lots, and
// then by age.
class FairLine {
 public:
  using Number = std::uint64_t;  // Of a call. They ascend.

  struct Entry {
    PrincipalId principal;
    Number number = 0;
    Duration cost{};
    std::uint32_t lot = 0;
  };

  // A principal who joins the line is behind or ahead of the others by at most `most_lead`, whatever it has used
  // before. So one who is mostly within its share gets through its own bursts, and through a moment of little room.
  explicit FairLine(Duration most_lead) : most_lead_(most_lead) {}

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Duration waiting_cost(PrincipalId principal) const;
  void add(const Entry& entry);
  void remove(const Entry& entry);
  // For CPU that a principal is expected to use, or has used beyond that. It is free while no call waits.
  void charge(PrincipalId principal, Duration cost) { served_[principal] += empty() ? 0us : cost; }

  // These two are not for an empty line.
  Number next();
  // The oldest call of the principal who has the most.
  Number first_to_shed() const;

 private:
  using Place = std::tuple<int, std::uint32_t, Number>;  // The class of its cost, its lot, and the call.
  // One principal's.
  struct Calls {
    const Duration* served = nullptr;
    absl::btree_map<Place, Duration> costs;
    absl::btree_set<Number> by_age;
    Duration cost{};
  };

  static Place place_of(const Entry& entry);

  const Duration most_lead_;
  std::map<PrincipalId, Duration> served_;
  std::map<PrincipalId, Calls> waiting_;
  Duration served_floor_{};  // What those who keep waiting have had.
  std::size_t size_ = 0;
};

}  // namespace th

#pragma once

#include "shard/sums/shelf.h"

namespace th::sums {

// The orders that would scan many rows whose sums are being made. If all did, the sums would get no core, and all
// would be late for minutes. So each first waits for about as long as its scan would take, and then only a few scan at
// a time. None is planned again before the keeper can have made what it lacks. Loop thread only, but for must_wait().
class MakingQueue {
 public:
  struct Wait {
    std::optional<Instant> scans_from;  // It stays from one try to the next.
    Instant deadline;
    std::uint64_t since_step = 0;  // See Shelf::led_steps().
    std::uint64_t since_completion = 0;
    std::uint64_t lacked_blocks = 0;
  };
  // The right to scan, which ends with its last copy.
  using Place = std::shared_ptr<const void>;

  // Both outlive it.
  MakingQueue(Env& env, const Shelf& shelf) : env_(env), shelf_(shelf) {}

  // For an order that would scan so many rows. If so, it has set `wait`. See Demand::is_coming().
  bool must_wait(std::uint64_t rows, bool is_coming, Instant deadline, Wait& wait) const;
  // Calls `go_on` with a place, or with null when the order is worth another try.
  void add(const Wait& wait, Fn<void(Place)> go_on);
  void end_scan(Place place, Duration worked);

 private:
  struct Waiting {
    Wait wait;
    Fn<void(Place)> go_on;
  };

  bool may_scan(const Wait& wait) const;
  void look();

  Env& env_;
  const Shelf& shelf_;
  const Place place_ = std::make_shared<char>();
  Instant scans_rest_until_;
  std::vector<Waiting> waiting_;
  Timer next_look_{env_.loop};
};

}  // namespace th::sums

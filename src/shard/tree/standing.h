#pragma once

#include <mutex>

#include "partial/running_partial.h"

namespace th {

// How a family of orders has fared on table copies, and what it has learnt from that. Safe from any thread.
class Standing {
 public:
  void succeed();
  // For an order that had to run again.
  void set_back();
  void give_up();
  // Whether the family is to stay off copies for a while. After that it gets a few more tries.
  bool take_rest();

  // From the output of a function that tallied all of an order's rows.
  void learn(std::string_view guest_output);
  std::shared_ptr<const LeaderHints> hints() const;

 private:
  mutable std::mutex mutex_;
  std::uint32_t setbacks_ = 0;
  std::shared_ptr<const LeaderHints> hints_ = std::make_shared<const LeaderHints>();
};

}  // namespace th

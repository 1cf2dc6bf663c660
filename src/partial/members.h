#pragma once

#include <map>
#include <string_view>

#include "base/result.h"

namespace th {

// Which members of a stage's partial have been added to. A member is one column of one tally, or a tally without any.
// For example, in `struct { Count payments, disputes; }` ordinary rows add to the first member alone.
class Members {
 public:
  Result<> note(std::string_view partial);
  void note(const Members& other);

  bool all_added_to() const;
  // Whether every member that was added to in `other` was here too.
  bool covers(const Members& other) const;

 private:
  std::map<std::pair<std::size_t, std::size_t>, bool> added_to_;  // By tally and column.
};

}  // namespace th

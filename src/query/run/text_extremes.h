#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/run/keys.h"

namespace th::query {

// The least and the greatest string of each group, so that no other need travel.
class TextExtremes {
 public:
  void add(std::string_view group, std::string_view text) {
    const auto [found, is_new] = by_group_.try_emplace(absl::string_view(group.data(), group.size()));
    auto& [least, greatest] = found->second;
    size_bytes_ -= least.size() + greatest.size();
    if (is_new || text < least) least = text;
    if (is_new || text > greatest) greatest = text;
    size_bytes_ += least.size() + greatest.size() + (is_new ? 2 * sizeof *found + group.size() : 0);
  }

  // Calls `visit(group, text)` for both of each group, and forgets them.
  template <class Visit>
  Result<> drain(Visit visit) {
    for (const auto& [group, ends] : by_group_) {
      TH_TRY(visit(group, ends.first));
      if (ends.second != ends.first) TH_TRY(visit(group, ends.second));
    }
    *this = {};
    return {};
  }

  std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  absl::flat_hash_map<std::string, std::pair<std::string, std::string>> by_group_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace th::query

#include "ingest/proposal/key_profile.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/hash.h"

namespace th {

void KeyProfile::add(std::string_view text, std::size_t& room) {
  if (!candidate_ && !ascending_ && first_hashes_.size() == kFirstValues) return;
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  const bool integer = error == std::errc() && end == text.end();
  plain_integers_ = plain_integers_ && integer;
  ascending_ = ascending_ && integer && (last_ ? number > *last_ : candidate_);
  last_ = number;
  const std::uint64_t hash = integer ? static_cast<std::uint64_t>(number) : checksum(text);
  if (first_hashes_.size() < kFirstValues) first_hashes_.push_back(hash);
  if (!candidate_) return;
  if (room > 0) {
    --room;
    all_hashes_.push_back(hash);
    if (all_hashes_.size() == kFirstValues) look_for_repeats();
  } else {
    candidate_ = false;
  }
  if (!candidate_) room += std::exchange(all_hashes_, {}).size();
}

void KeyProfile::look_for_repeats() {
  if (ascending_) return;
  std::ranges::sort(all_hashes_);
  candidate_ = candidate_ && std::ranges::adjacent_find(all_hashes_) == all_hashes_.end();
}

bool KeyProfile::unique() {
  look_for_repeats();
  return ascending_ || candidate_;
}

std::size_t KeyProfile::variety() const {
  const absl::flat_hash_set<std::uint64_t> distinct(first_hashes_.begin(), first_hashes_.end());
  return distinct.size();
}

}  // namespace th

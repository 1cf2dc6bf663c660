#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace th {

// Finds out how well a column would serve as a key, in bounded memory.
class KeyProfile {
 public:
  // Far more than a cluster has partitions, so enough to tell whether a column spreads over them.
  static constexpr std::size_t kFirstValues = 65536;

  // Unless the column is a candidate for the primary key, only its first values are looked at.
  explicit KeyProfile(bool candidate) : candidate_(candidate) {}

  // `room` is how many more values all candidates together may remember.
  void add(std::string_view text, std::size_t& room);

  // True only if that is certain.
  bool unique();
  // Whether numbers are spelled one way only, so that 1000 and 1,000 cannot pass for two keys.
  bool plain_integers() const { return plain_integers_; }
  // How many of the first values differ from each other.
  std::size_t variety() const;

 private:
  void look_for_repeats();

  bool candidate_;
  bool plain_integers_ = true;
  bool ascending_ = true;  // Integers that only rise are unique, however many there are.
  std::optional<std::int64_t> last_;
  std::vector<std::uint64_t> first_hashes_;
  std::vector<std::uint64_t> all_hashes_;  // Empty once it is no candidate.
};

}  // namespace th

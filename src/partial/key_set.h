#pragma once

#include "partial/integer_index.h"
#include "partial/tallies.h"
#include "partial/text_index.h"

namespace th {

// The distinct keys of several tallies of one kind, numbered in order of first appearance.
class KeySet {
 public:
  struct Matches {
    TallyRows rows;
    TallyRows numbers;
  };

  explicit KeySet(abi::KeyKind kind) : integer_(kind == abi::KeyKind::integer) {}

  abi::KeyKind kind() const { return integer_ ? abi::KeyKind::integer : abi::KeyKind::bytes; }
  std::uint32_t size() const { return integer_ ? integers_.size() : strings_.size(); }
  std::size_t key_bytes() const { return strings_.bytes().size(); }
  // By number.
  std::vector<std::int64_t> integers() const;
  std::int64_t integer(std::uint32_t number) const { return integers_.key(number); }
  std::string_view text(std::uint32_t number) const { return strings_.key(number); }

  // The number of each of the tally's keys.
  TallyRows insert(const abi::TallyView& tally);
  void insert(const abi::TallyView& tally, std::span<std::uint32_t> rows);
  void insert(std::span<const std::int64_t> keys, std::span<std::uint32_t> numbers);
  void insert(absl::FunctionRef<std::string_view(std::size_t)> key, std::span<std::uint32_t> numbers) {
    strings_.insert(key, numbers);
  }
  std::uint32_t insert(std::int64_t key) { return integers_.insert(key); }
  std::uint32_t insert(std::string_view key) { return strings_.insert(key); }
  // See TextIndex.
  void append(std::string_view keys, std::span<const std::uint32_t> ends) { strings_.append(keys, ends); }
  // The tally's rows whose keys are here, ascending. Quick when they are few.
  Matches find(const abi::TallyView& tally) const;
  // Of these rows, in their order.
  Matches find_among(const abi::TallyView& tally, std::span<const std::uint32_t> rows) const;

  bool less(std::uint32_t a, std::uint32_t b) const {
    return integer_ ? integers_.key(a) < integers_.key(b) : strings_.key(a) < strings_.key(b);
  }

  // Puts numbers in the order of their keys.
  void sort(std::span<std::uint32_t> numbers) const;

  // The same keys under the same numbers.
  bool operator==(const KeySet& other) const;

  // Starts a tally with all the keys, or with some.
  void write(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns) const;
  void write(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns,
             std::span<const std::uint32_t> numbers) const;
  KeySet subset(std::span<const std::uint32_t> numbers) const;
  // Becomes its subset(), but a table of integers stays as large as it is, for the keys that are to follow.
  void retain(std::span<const std::uint32_t> numbers);
  // A partial with one tally, of these keys and no columns.
  Bytes encode(std::span<const std::uint32_t> numbers) const;

 private:
  bool integer_;
  IntegerIndex integers_;
  TextIndex strings_;
};

}  // namespace th

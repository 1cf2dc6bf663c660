#pragma once

#include "shard/sums/top_opened.h"

namespace th::sums {

// The keys of one top whose sums a host knows exactly: the watched ones, and those of its open buckets. It chooses
// those that a reply tells. One thread.
class ExactKeys {
 public:
  // The top and the opened keys outlive it. It fails if two groups have one key.
  static Result<ExactKeys> of(const TopLayout::Top& top, std::span<const TopCells> groups, OpenedKeys& opened);

  // Of one measure after another, by slot.
  std::vector<std::int64_t> watched_sums() const { return watched_; }

  // Chooses those with rows and at least this score. If `within` is not null, only those of its buckets.
  void choose(std::int64_t least, const OpenBuckets* within = nullptr);
  // Leaves the best of them. Returns the lowest score of those, or zero unless they are so many and it is positive.
  std::int64_t keep_best(std::uint32_t count);
  std::size_t size() const { return chosen_.size(); }
  void write(TallyWriter& out, const abi::TallyHeader& header) const;

 private:
  struct Key {
    std::int64_t score;
    std::uint32_t number;  // A watched key's slot. Those of OpenedKeys follow.
  };

  ExactKeys(const TopLayout::Top& top, OpenedKeys& opened) : top_(&top), opened_(&opened) {}

  bool has_sums(std::uint32_t slot) const;
  bool has_texts() const { return opened_->keys().kind() == abi::KeyKind::bytes; }
  std::int64_t integer_of(Key key) const;
  std::string_view text_of(Key key) const;

  const TopLayout::Top* top_;
  OpenedKeys* opened_;
  std::vector<std::int64_t> watched_;
  std::vector<Key> chosen_;
};

}  // namespace th::sums

#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <span>
#include <unordered_map>
#include <unordered_set>

#include "base/hash.h"
#include "cli/follow/kafka_consumer.h"
#include "partition/source_record.h"

namespace th::follow {

// For the keys that were read lately, the message with the highest version. One thread.
class HighestVersions {
 public:
  struct Highest {
    std::uint64_t offset = 0;
    std::int64_t version = 0;
  };

  // Gives that of the key's earlier messages in this partition, if it is known.
  std::optional<Highest> note(const KafkaConsumer::Message& message, std::int64_t version) {
    if (by_key_.size() == kMostKeys) by_key_.clear();
    const Highest own{message.offset, version};
    const auto [entry, is_new] = by_key_.try_emplace(hash_of(message), own);
    if (is_new) return std::nullopt;
    return std::exchange(entry->second, std::ranges::max(own, entry->second, {}, &Highest::version));
  }

  std::optional<Highest> find(const KafkaConsumer::Message& message) const {
    const auto found = by_key_.find(hash_of(message));
    return found != by_key_.end() ? std::optional(found->second) : std::nullopt;
  }

  using VersionOf = absl::FunctionRef<std::optional<std::int64_t>(const KafkaConsumer::Message&)>;
  // Notes the last messages before these positions, which earlier followers have read. The consumer is a new one.
  Result<> recall(KafkaConsumer& consumer, std::span<const FeedPosition> positions, VersionOf version_of);
  bool has_recalled() const { return has_recalled_; }

  static constexpr std::size_t kMostKeys = 1'000'000;  // About 50 MB.

  static std::uint64_t hash_of(const KafkaConsumer::Message& message) {
    return checksum(message.key) + message.partition;
  }

 private:
  std::unordered_map<std::uint64_t, Highest> by_key_;
  bool has_recalled_ = false;
};

// What follows the unread tombstones of a topic. One thread.
class Rebirths {
 public:
  // Reads from these positions to the present ends. The consumer is a new one.
  static Result<Rebirths> read(KafkaConsumer& consumer, std::span<const FeedPosition> positions,
                               HighestVersions::VersionOf version_of);

  // The highest version with which a later message may bring the row back, if there is such a message. It is
  // kAnyVersion for a key that found no room here.
  static constexpr std::int64_t kAnyVersion = INT64_MAX;
  std::optional<std::int64_t> version_after(const KafkaConsumer::Message& tombstone) const;

 private:
  bool is_full() const { return deleted_.size() == HighestVersions::kMostKeys - 1; }

  std::unordered_set<std::uint64_t> deleted_;
  HighestVersions later_;  // Than the key's first tombstone.
};

}  // namespace th::follow

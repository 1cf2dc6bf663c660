#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <span>
#include <unordered_map>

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

  std::optional<std::int64_t> version_for(const KafkaConsumer::Message& message) const {
    const auto found = by_key_.find(hash_of(message));
    return found != by_key_.end() ? std::optional(found->second.version) : std::nullopt;
  }

  using VersionOf = absl::FunctionRef<std::optional<std::int64_t>(const KafkaConsumer::Message&)>;
  // Notes the last messages before these positions, which earlier followers have read. The consumer is a new one.
  Result<> recall(KafkaConsumer& consumer, std::span<const FeedPosition> positions, VersionOf version_of);
  bool has_recalled() const { return has_recalled_; }

 private:
  static constexpr std::size_t kMostKeys = 1'000'000;  // About 50 MB.

  static std::uint64_t hash_of(const KafkaConsumer::Message& message) {
    return checksum(message.key) + message.partition;
  }

  std::unordered_map<std::uint64_t, Highest> by_key_;
  bool has_recalled_ = false;
};

}  // namespace th::follow

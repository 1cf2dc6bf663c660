#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <utility>

namespace th {

// A number that cannot be mixed up with numbers of another kind.
template <class Tag, class Number>
struct Id {
  using Wrapped = Number;
  Number value = 0;

  constexpr Id() = default;
  constexpr explicit Id(Number number) : value(number) {}

  constexpr explicit operator bool() const { return value != 0; }
  constexpr auto operator<=>(const Id&) const = default;
  constexpr Id next() const { return Id(value + 1); }

  template <class Hasher>
  friend Hasher AbslHashValue(Hasher hasher, Id id) {
    return Hasher::combine(std::move(hasher), id.value);
  }
};

// Zero means "none" for all of these but PartitionId and GroupId.
using ClusterId = Id<struct ClusterTag, std::uint64_t>;
using NodeId = Id<struct NodeTag, std::uint32_t>;
using Incarnation = Id<struct IncarnationTag, std::uint64_t>;  // Random; new for each empty or damaged disk.
using PartitionId = Id<struct PartitionTag, std::uint32_t>;
using GroupId = Id<struct GroupTag, std::uint32_t>;
using Term = Id<struct TermTag, std::uint64_t>;
using LogIndex = Id<struct LogIndexTag, std::uint64_t>;
using Epoch = Id<struct EpochTag, std::uint64_t>;  // See wire/epoch_clock.h.
using TableId = Id<struct TableTag, std::uint32_t>;
using ColumnId = Id<struct ColumnTag, std::uint32_t>;
using PrincipalId = Id<struct PrincipalTag, std::uint32_t>;

// One life of one node's disk.
struct Member {
  NodeId node;
  Incarnation incarnation;
  auto operator<=>(const Member&) const = default;
};

// Raft groups are numbered densely: the catalog, the result groups, then the partitions.
inline constexpr GroupId kCatalogGroup{0};
inline constexpr std::uint32_t kResultGroups = 24;
inline constexpr std::uint32_t kFirstPartitionGroup = 1 + kResultGroups;

enum class GroupKind : std::uint8_t { catalog, results, partition };

constexpr GroupId result_group(std::uint32_t ordinal) { return GroupId(1 + ordinal); }
constexpr GroupId group_of(PartitionId partition) { return GroupId(kFirstPartitionGroup + partition.value); }
constexpr PartitionId partition_of(GroupId group) { return PartitionId(group.value - kFirstPartitionGroup); }
constexpr GroupKind kind_of(GroupId group) {
  if (group == kCatalogGroup) return GroupKind::catalog;
  return group.value < kFirstPartitionGroup ? GroupKind::results : GroupKind::partition;
}

// Who is believed to lead a group. It steers requests and proves nothing.
struct LeaderHint {
  NodeId leader;
  Term term;
};

}  // namespace th

template <class Tag, class Number>
struct std::hash<th::Id<Tag, Number>> {
  std::size_t operator()(th::Id<Tag, Number> id) const { return std::hash<Number>{}(id.value); }
};

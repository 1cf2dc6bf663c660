#pragma once

#include <cstdint>
#include <memory>
#include <utility>

namespace th::rows {

class BlockCache;

enum class PartKind : std::uint8_t {
  map,         // A StripMap.
  dictionary,  // An OwnedColumn, like the next two. With the index 1, its strings are in a Lexicon if they fit.
  page,
  strip,      // Of the order column.
  group,      // An OwnedColumn too, of kGroupRows.
  record,     // The Bytes of a record of its stored sums.
  placed,     // What the rows of a group add to the tops of one function.
  key_ranks,  // A Range for each strip of a column of the primary key.
  dead_keys,  // A DeadKeys::Latest.
};

// Whether finding a part marks it as used.
enum class Use : std::uint8_t { marking, in_passing };

// What a part takes beside its own memory: its counts, and its places in the block and in a queue of the cache.
inline constexpr std::size_t kPartBytes = 160;

// Names something that is derived from one block, and that the cache keeps or evicts by itself.
struct PartId {
  PartKind kind = PartKind::map;
  std::uint32_t column = 0;
  std::uint32_t index = 0;

  std::uint64_t number() const {
    return std::uint64_t{std::to_underlying(kind)} << 56 | std::uint64_t{column} << 32 | index;
  }
  bool operator==(const PartId&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const PartId& id) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), id.number());
  }
};

// Counts memory against the cache while it lives.
class Charge {
 public:
  Charge(std::shared_ptr<BlockCache> cache, std::size_t size_bytes);
  Charge(Charge&& other) noexcept = default;
  ~Charge();

 private:
  std::shared_ptr<BlockCache> cache_;
  std::size_t size_bytes_;
};

template <class T>
struct Charged {
  T value;
  Charge charge;
};

}  // namespace th::rows

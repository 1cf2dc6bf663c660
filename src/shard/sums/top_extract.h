#pragma once

#include <absl/functional/function_ref.h>

#include "base/limits.h"
#include "rows/column/packed.h"
#include "sandbox/columns.h"
#include "shard/sums/top_layout.h"

namespace th::sums {

// The key and values of each entry that some rows add to the buckets of a function's tops. A block keeps them if they
// are few beside its rows, as under a rare filter or where one key has most rows. A top that its buckets do not prove
// then reads these, and not a hundred times as many rows. One thread.
class TopExtract {
 public:
  // How many entries pay for a block. Buckets fail only for windows with few rows in the whole cluster, which are the
  // shorter the more partitions it has.
  struct Allowed {
    static Allowed in(std::uint64_t matched_rows, std::uint64_t block_rows, std::uint32_t partitions,
                      const Limits& limits);
    static Allowed none() { return {.entries = -1}; }

    std::int64_t entries = UINT32_MAX;  // For each top.
    bool keeps_watched = true;          // Only their entries show that keys with a sum of zero have rows.
  };

  // The layout outlives it. Its copies draw on the same allowance, and all give up once that is spent.
  TopExtract(const TopLayout& layout, Allowed allowed);

  // The entries of the top with this number, with their slots in its WatchList.
  void add(std::size_t number, const Emitted& emitted, std::span<const std::uint32_t> slots);
  // The same for some rows of a chunk that PlacedRows has taken.
  void add(std::size_t number, const Emitted& emitted, std::span<const std::uint32_t> slots,
           std::span<const std::uint32_t> rows);
  // Null stands for rows that have no extract.
  void add(const TopExtract* more);

  // Gives up early if this share of the block's rows has taken far more than as much of the allowance.
  void keep_pace(double share);
  bool has_given_up() const { return room_->entries < 0 || room_->key_bytes < 0; }

  // The extract of a block, from those of its steps. It is empty if they were too large, or lack some rows.
  static Bytes write(std::span<const TopExtract* const> steps);
  // Gives `use` each top's entries of these steps, as rows of a tally whose keys repeat. Returns whether those of the
  // watched keys are all among them. The bytes are untrusted.
  using Use = absl::FunctionRef<Result<>(std::size_t top, const abi::TallyView& entries, rows::Run rows)>;
  static Result<bool> read(const TopLayout& layout, std::string_view bytes, rows::Run steps, Use use);

 private:
  struct Entries {
    std::vector<std::int64_t> keys;  // Or the sizes of byte keys.
    Bytes key_bytes;
    std::vector<std::int64_t> values;  // Entry by entry.
  };
  struct Room {
    std::int64_t entries;
    std::int64_t key_bytes;
    std::int64_t all_entries = entries;
  };

  void give_up() { room_->entries = -1; }
  void append_keys(const TopLayout::Top& top, const Emitted& emitted, std::span<const std::uint16_t> chosen,
                   Entries& entries);

  const TopLayout* layout_;
  std::vector<Entries> tops_;
  bool keeps_watched_;
  std::shared_ptr<Room> room_;
};

}  // namespace th::sums

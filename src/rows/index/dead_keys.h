#pragma once

#include <mutex>

#include "rows/index/keyed_part.h"
#include "rows/version/table_version.h"

namespace th::rows {

// The dead rows of a key file or of a block, by the token of their key. Under a stream of corrections every block has
// dead rows, but few keys do, and so few keys need to look for them or to add their rows up again. Immutable.
class DeadKeys {
 public:
  struct Row {
    std::int64_t token = 0;
    std::uint32_t row = 0;
    auto operator<=>(const Row&) const = default;
  };
  // Of some rows of one token.
  struct Among {
    std::span<const Row> listed;
    bool complete = true;  // Otherwise only the blocks' own sets tell which rows are dead.
    // If these two are equal for the same rows in two versions, the same ones are dead.
    std::uint32_t count = 0;
    std::uint64_t hash = 0;
  };

  // Holds the latest, and makes that of another layout from it. Safe from any thread.
  class Latest {
   public:
    // `parts` are of the layout, and always of the same file or block. It may read the keys of some dead rows.
    std::shared_ptr<const DeadKeys> of(const std::shared_ptr<const Layout>& layout, std::span<const KeyedPart> parts,
                                       std::uint32_t key_position) const;

   private:
    mutable std::mutex mutex_;
    mutable std::weak_ptr<const Layout> layout_;
    mutable std::uint64_t segments_hash_ = 0;  // Under one layout, a block can still pass from one file to another.
    mutable std::shared_ptr<const DeadKeys> keys_;
  };

  Among among(std::int64_t token, Run rows) const;

 private:
  // A part that has dead rows.
  struct Part {
    Run rows;
    std::uint64_t block_sum = 0;
    DeadRows dead;
    bool operator==(const Part&) const = default;
  };
  // One whose dead rows are not listed.
  struct Unlisted {
    Run rows;
    std::uint32_t count = 0;
    std::uint64_t hash = 0;
  };

  void fill(const Layout& layout, std::span<const KeyedPart> parts, std::uint32_t key_position,
            const DeadKeys& earlier);
  bool list(const Segment& segment, const KeyedPart& part, std::uint32_t key_position, ColumnType type,
            const DeadKeys& earlier);

  std::vector<Part> parts_;
  std::vector<Unlisted> unlisted_;
  std::vector<Row> rows_;              // Ascending.
  std::vector<std::uint64_t> hashes_;  // Of all rows before each, and at last of all.
  std::uint32_t blocks_asked_ = 0;
};

}  // namespace th::rows

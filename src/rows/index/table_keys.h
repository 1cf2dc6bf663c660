#pragma once

#include "rows/index/key_files.h"

namespace th::rows {

class SpanStore;

// The key files of one table of one replica: by its partition column, and by each indexed one. Immutable.
class TableKeys {
 public:
  // `earlier` is null, or of the table's former shape. Its files stay in use, but for those of a dropped index.
  TableKeys(const std::shared_ptr<const BlockHome>& home, const std::shared_ptr<const Layout>& layout,
            const TableKeys* earlier);

  // Those by the partition column come first.
  std::span<const std::shared_ptr<KeyFiles>> all() const { return all_; }
  // Null for any other column.
  KeyFiles* by(std::uint32_t key_position) const;
  // The node's.
  SpanStore& spans() const { return spans_; }

 private:
  absl::InlinedVector<std::shared_ptr<KeyFiles>, 2> all_;
  SpanStore& spans_;
};

}  // namespace th::rows

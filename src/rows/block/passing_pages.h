#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "rows/column/column.h"

namespace th::rows {

class Block;

using Page = std::shared_ptr<const OwnedColumn>;

// Takes the pages that scans of a large table decode, in place of the row cache. A page that is read once and dropped
// never leaves the CPU's cache, and pushes nothing out of the node's. One thread.
class PassingPages {
 public:
  // Scans that read the same rows one after another can share their decoding. The blocks outlive the next clear().
  enum class Holding : std::uint8_t { none, until_cleared };

  explicit PassingPages(Holding holding) : holding_(holding) {}

  bool holds() const { return holding_ == Holding::until_cleared; }
  Page find(const Block& block, std::uint32_t position, std::uint32_t page) const {
    const auto found = pages_.find({&block, position, page});
    return found != pages_.end() ? found->second : nullptr;
  }
  Page take(const Block& block, std::uint32_t position, std::uint32_t page, OwnedColumn decoded) {
    Page taken = std::make_shared<const OwnedColumn>(std::move(decoded));
    if (holding_ == Holding::until_cleared) pages_[{&block, position, page}] = taken;
    return taken;
  }
  void clear() { pages_.clear(); }

 private:
  Holding holding_;
  absl::flat_hash_map<std::tuple<const Block*, std::uint32_t, std::uint32_t>, Page> pages_;
};

}  // namespace th::rows

#pragma once

#include "catalog/changes.h"

namespace th {

// Keeps the catalog small enough to be sent as one message. Tables, services and principals may fill half of one. The
// other half is left for what must never be refused, such as tokens, nodes and the answers under keys.
//
// One node's view. It takes every other node to have as much under way as it has itself.
class CatalogRoom {
 public:
  // The bytes that a change adds. They count as under way for as long as this lives.
  using Claim = std::shared_ptr<const std::uint64_t>;

  // A change that adds nothing always passes.
  Result<Claim> claim(const Catalog& catalog, const CatalogChange& change, std::uint64_t message_bytes);

 private:
  std::vector<Claim::weak_type> claims_;
};

}  // namespace th

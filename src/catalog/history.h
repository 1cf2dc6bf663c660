#pragma once

#include <deque>
#include <memory>
#include <span>

#include "catalog/catalog.h"

namespace th {

// What brings a copy of the catalog up to `version`: the commands that it lacks or, failing that, everything.
struct CatalogUpdate {
  std::uint64_t version = 0;
  std::vector<Bytes> commands;  // One a version, ending at `version`.
  std::optional<Catalog> whole;
  std::uint64_t hash = 0;

  Stamp stamp() const { return {version, hash}; }
};

// A catalog and the last few commands that led to it. One thread at a time.
class CatalogHistory {
 public:
  // Never null.
  const std::shared_ptr<const Catalog>& catalog() const { return catalog_; }

  // Runs an encoded CatalogCommand and gives its outcome, or nothing if it cannot be read.
  std::optional<Result<>> apply(std::string_view command);
  // Likewise for several, with one copy of the catalog for all. It stops before the first that cannot be read. An empty
  // command succeeds.
  std::vector<Result<>> apply_all(std::span<const std::string_view> commands);
  void reset(Catalog catalog);

  CatalogUpdate since(std::uint64_t version) const;
  // Takes what is new in the update. False if the copy is still behind it, or is of another history.
  bool absorb(CatalogUpdate update);

 private:
  std::shared_ptr<const Catalog> catalog_ = std::make_shared<Catalog>();
  std::deque<Bytes> commands_;
};

}  // namespace th

#pragma once

#include "ingest/read/condition.h"

namespace th::exports {

// Which rows an export has.
struct Selection {
  std::string table;
  TableId first_generation;  // None before release 0.10.0.
  std::string where;         // Empty for all.
  std::string timezone;      // Of that.

  Result<Condition> condition(const Schema& schema) const;
};

// The content of kManifest.
struct Manifest {
  struct File {
    std::uint64_t rows = 0;
    std::uint64_t size_bytes = 0;
  };

  static std::optional<Manifest> parse(std::string_view text);
  std::string text(const Schema& schema) const;
  File total() const;

  Selection selection;
  std::map<std::string, File> files;
};

}  // namespace th::exports

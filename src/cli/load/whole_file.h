#pragma once

#include "cli/load/file_options.h"
#include "cli/load/snapshot.h"

namespace th::load {

// A file as one body, with the options that make a node read it as `load` has it read.
struct WholeFile {
  Bytes body;
  Query query;
  const char* content_type = nullptr;
  bool parquet = false;
};

// Errors name the file.
Result<WholeFile> read_whole(const Schema& schema, const FileOptions& options, const Snapshot& snapshot,
                             std::size_t most_bytes);

}  // namespace th::load

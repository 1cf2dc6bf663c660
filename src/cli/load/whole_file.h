#pragma once

#include "cli/load/file_options.h"

namespace th::load {

// A file as one body, with the options that make a node read it as `load` has it read.
struct WholeFile {
  Bytes body;
  Query query;
  const char* content_type = nullptr;
  bool parquet = false;
};

// With `keys_suffice`, its rows may lack the other columns. Errors name the file.
Result<WholeFile> read_whole(const Schema& schema, const FileOptions& options, const std::string& path,
                             std::size_t most_bytes, bool keys_suffice);

}  // namespace th::load

#pragma once

#include <CLI/CLI.hpp>
#include <map>

#include "cli/load/delta_log.h"
#include "cli/load/input.h"

namespace th::load {

// The options of a request, as its query names them.
using Query = std::map<std::string, std::string>;

// How the commands that send files read them.
struct FileOptions {
  Query read;
  std::string folders;             // Empty, "columns" or "ignore".
  std::string last_line;           // Empty, "whole" or "skip": for one without a line end.
  std::string partition_timezone;  // In which a Delta table spells the instants of its partitions.
  bool live_files = false;
  std::shared_ptr<const DeltaSnapshot> delta;  // If set, the files are among these.

  void add_flags(CLI::App& command);
  bool any() const {
    return !read.empty() || !folders.empty() || !last_line.empty() || !partition_timezone.empty() || live_files;
  }
  bool nan_is_null() const { return read.contains("null") && read.at("null") == "nan"; }
  ParquetOptions parquet() const {
    return {nan_is_null(), read.contains("null"), delta ? &delta->column_types : nullptr};
  }
  // Those that can change a value, as the record of a source keeps them.
  Query recorded() const;
  void follow(Query recorded);

  // The options for one file. It refuses a Parquet file of a table that also keeps its deleted rows in such files.
  Result<Query> query_for(const std::string& path, const Input& input, const Schema* table) const;
  // Refuses to take the named column from a file's path unasked. An empty name passes.
  Result<> allow_from_folders(const std::string& column) const;
  // For the end of a plain text.
  Result<> settle_last_line(const std::string& path, Format format, Bytes& text) const;
};

std::string flag_of(const std::string& option);
// The path, or "standard input".
std::string title_of(const std::string& path);
// Names the file, and spells the options that the advice names as flags.
std::unexpected<Error> explain(const std::string& path, bool parquet, Error error);

// For two results of recorded(). To ignore unknown columns changes no value of a file that both can read.
bool give_same_values(Query options, Query others);

}  // namespace th::load

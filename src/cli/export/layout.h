#pragma once

#include <map>
#include <string>

#include "base/result.h"

// The names of an export's files. See docs/exporting.md.
namespace th::exports {

enum class FileFormat : std::uint8_t { parquet, csv, verbatim_csv, ndjson };

// Lists the files of a whole export.
inline constexpr const char* kManifest = "_export.json";

// `id` has eight hex digits.
std::string file_name(std::string_view id, std::uint64_t number, FileFormat format);
bool is_exported(const std::string& path);
// It is written first and removed last. It has the extension of the others but not their format, so that any reader of
// *.parquet fails on an unfinished export.
std::string marker_name(FileFormat format);
bool is_marker(std::string_view path);

// The options under which a file of an export reads back as its rows. None for any other file.
std::map<std::string, std::string> options_for(const std::string& path);

}  // namespace th::exports

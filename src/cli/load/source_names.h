#pragma once

#include <optional>
#include <vector>

#include "cli/load/file_options.h"
#include "partition/source_record.h"

namespace th::load {

// A file's whole path with links followed, or its --source. Nothing for what is no file in a folder.
std::optional<std::string> name_of(const FileOptions& options, const std::string& path);
// The same for the path of a file or a folder that need not be there.
std::string whole_path(const std::string& path);
// Without .gz or .zst, so that a file stays the same source when it is packed.
std::string unpacked_name(const std::string& name);
// The names that the record of a file with this name_of() may have, the likeliest first. A new one gets the
// unpacked_name(), but releases up to 0.8.0 kept the extension.
std::vector<std::string> spellings_of(const std::string& name);
// What those releases called a source once another file had taken its name.
std::string retired_name(const std::string& first_name, std::uint64_t id);

std::map<std::string, SourceRecord> by_name(SourceRecords records);

// As an argument that can be pasted into a shell.
std::string shell_word(std::string_view text);
// Such as "--timezone=UTC --null=NA", or "no options".
std::string spell_options(const Query& options);

}  // namespace th::load

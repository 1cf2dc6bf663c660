#pragma once

#include <functional>

#include "partition/source_record.h"

namespace th::load {

struct Renaming {
  std::vector<SourceChange> changes;  // If only the first are made, no source is lost, and a repeat makes the rest.
  std::size_t renamed = 0;
  std::size_t left = 0;  // Of a folder's sources, as their files are still there.
};

// Gives the file `from` the name `to`. If `from` ends in a slash, it does so for all files below it, except those that
// `is_there` finds only under their old names. It refuses to take another source's name.
Result<Renaming> plan_renaming(const SourceRecords& records, const std::string& from, const std::string& to,
                               const std::function<Result<bool>(const std::string&)>& is_there);

}  // namespace th::load

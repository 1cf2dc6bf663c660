#include "cli/load/renaming.h"

#include <set>

#include "cli/load/remote_table.h"
#include "cli/load/source_names.h"

namespace th::load {

Result<Renaming> plan_renaming(const SourceRecords& records, const std::string& from, const std::string& to,
                               const std::function<Result<bool>(const std::string&)>& is_there) {
  const std::map<std::string, SourceRecord> stored = by_name(records);
  const bool is_folder = from.ends_with('/');
  Renaming renaming;
  std::vector<SourceChange> forgotten;
  std::map<std::uint64_t, std::string> new_names;  // By id.
  std::vector<std::string> feeds;
  for (const SourceRecord& record : records)
    if (record.feed) feeds.push_back(record.name);
  for (const auto& [name, record] : stored) {
    const bool is_below = name.starts_with(from) && !(to.starts_with(from) && name.starts_with(to));
    if (record.feed || (is_folder ? !is_below : name != from)) continue;
    SourceRecord moved = record;
    moved.name = to + name.substr(from.size());
    moved.origin.set(kLevel, &FileOrigin::inode, 0);  // The user says that this name is the file.
    // The follower of its folder goes on keeping older files from replacing its rows.
    for (const std::string& feed : feeds) {
      if (name.starts_with(feed) && record.origin->modified_ns != 0)
        moved.origin.set(kLevel, &FileOrigin::first_name, hash_of_source_name(feed));
    }
    if (is_folder && !TH_TRY(is_there(moved.name)) && TH_TRY(is_there(name))) {
      ++renaming.left;
      continue;
    }
    SourceChange change{.wanted = moved};
    for (const std::string& spelling : spellings_of(moved.name)) {
      const auto other = stored.find(spelling);
      if (other == stored.end() || other->second == moved || spelling == name) continue;
      if (!other->second.copy_of || other->second.ticket.id != record.ticket.id) {
        return fail(
            Code::conflict, "ambiguous_source",
            "{} is another source's name. If that file has gone, rename or forget it first. Nothing was renamed",
            shell_word(spelling));
      }
      if (spelling == moved.name) change.expected = other->second;
      // Release 0.8.0 took a packed file for a copy, whose record would be found first. A folder's copies move too.
      if (spelling != moved.name && !is_folder && !record.copy_of) forgotten.push_back({.expected = other->second});
    }
    if (moved.name == name) continue;
    if (record.numbers_rows() && !record.copy_of) new_names[record.ticket.id] = moved.name;
    renaming.changes.push_back(std::move(change));
    forgotten.push_back({.expected = record});
    ++renaming.renamed;
  }

  // The record of a copy names its source.
  const auto repoint = [&](SourceRecord& copy) {
    if (copy.copy_of && new_names.contains(copy.ticket.id)) copy.copy_of = new_names.at(copy.ticket.id);
  };
  std::set<std::string> changed;
  for (SourceChange& change : renaming.changes) {
    repoint(change.wanted.value());
    changed.insert(change.wanted.value().name);
  }
  for (const SourceChange& change : forgotten) changed.insert(change.expected.value().name);
  for (const auto& [name, record] : stored) {
    SourceRecord copy = record;
    repoint(copy);
    if (copy != record && !changed.contains(name)) renaming.changes.push_back({record, copy});
  }
  renaming.changes.insert(renaming.changes.end(), forgotten.begin(), forgotten.end());
  return renaming;
}

}  // namespace th::load

#include "cli/load/delta_rewrites.h"

#include "cli/load/places.h"

namespace th::load {
namespace {

// Paths from a Delta table's folder.
using Names = std::set<std::string>;

struct TableFiles {
  std::string folder;
  std::shared_ptr<const DeltaLog> log;
  Names fresh;  // About to be loaded.
  std::map<std::string, const SourceRecord*> loaded;
};

// Gives the commits from the latest back, and nothing where the log ends.
class History {
 public:
  explicit History(const TableFiles& files)
      : folder_(files.folder + "/_delta_log"), version_(files.log->next_version) {}
  Result<std::optional<DeltaCommit>> earlier() {
    if (version_ == 0) return std::nullopt;
    return DeltaCommit::read(folder_, --version_);
  }

 private:
  std::string folder_;
  std::uint64_t version_;
};

const std::string& path_of(const SourceRecord& record) {
  return record.facts->delta_path.empty() ? record.name : record.facts->delta_path;
}

// The loaded files of which the table has deleted or rewritten rows.
Result<Names> find_removed(const TableFiles& files) {
  Names removed;
  const DeltaLog& log = *files.log;
  // A file that it does not name may be one whose removal a checkpoint has dropped, or one that it has by a whole URI.
  const auto is_whole_uri = [](const auto& file) { return file.first.starts_with('/') || file.first.contains(":/"); };
  const bool has_dropped = log.has_checkpoint && std::ranges::none_of(log.files, is_whole_uri);
  for (const auto& [name, source] : files.loaded) {
    if (log.files.contains(name) ? log.files.at(name) != Liveness::live
                                 : !log.has_gap && (has_dropped || !TH_TRY(is_there(files.folder + "/" + name))))
      removed.insert(name);
  }
  return removed;
}

bool may_lie_in(const FolderValues& partition, const std::string& name) {
  return std::ranges::all_of(folder_values(name), [&](const auto& value) {
    return !partition.contains(value.first) || partition.at(value.first) == value.second;
  });
}

bool may_hold_any(const FolderValues& partition, const Names& names) {
  return std::ranges::any_of(names, [&](const std::string& name) { return may_lie_in(partition, name); });
}

// The partitions that a commit has compacted into other files than the sought ones. A compaction moves no row between
// partitions, but a folder to which it adds nothing may be another writer's spelling of any of them.
std::set<FolderValues> compacted_apart(const DeltaCommit& commit, const Names& sought) {
  std::set<FolderValues> partitions;
  Names made;
  for (const auto& [name, changes_rows] : commit.added) {
    if (changes_rows) return {};
    partitions.insert(folder_values(name));
    if (sought.contains(name)) made.insert(name);
  }
  std::erase_if(partitions, [&](const FolderValues& partition) { return may_hold_any(partition, made); });
  return partitions;
}

// The files whose rows may have moved into the fresh ones: those that the same commits removed, and so on back to
// appends. Nothing if the log does not tell.
Result<std::optional<Names>> find_ancestors(const TableFiles& files) {
  const auto is_live = [&](const std::string& name) { return files.log->liveness_of(name) == Liveness::live; };
  if (!std::ranges::all_of(files.fresh, is_live)) return std::nullopt;
  Names ancestors;
  History history(files);
  for (Names sought = files.fresh; !sought.empty();) {
    const std::optional<DeltaCommit> commit = TH_TRY(history.earlier());
    if (!commit) return std::nullopt;
    if (std::ranges::none_of(commit->added, [&](const auto& file) { return sought.contains(file.first); })) continue;
    if (commit->restores) return std::nullopt;
    const std::set<FolderValues> apart = compacted_apart(*commit, sought);
    for (const auto& [name, changes_rows] : commit->added) {
      if (changes_rows || !commit->removed.empty()) sought.erase(name);  // Otherwise it only got new statistics.
    }
    for (const auto& [name, changes_rows] : commit->removed) {
      if (!changes_rows && apart.contains(folder_values(name))) continue;
      sought.insert(name);
      ancestors.insert(name);
    }
  }
  return ancestors;
}

bool adds_outside(const DeltaCommit& commit, const FolderValues& partition) {
  return std::ranges::any_of(commit.added, [&](const auto& file) { return !may_lie_in(partition, file.first); });
}

// A writer may also delete rows in one commit and append them again in another. This gives a removed file in whose
// partition that may have happened since a loaded file was added there. That file's load has checked the time before.
// Rows that an update has moved to another partition may have been deleted and appended there.
Result<std::optional<std::string>> find_refilled(const TableFiles& files, const Names& removed) {
  std::map<FolderValues, std::string> open;
  for (const std::string& name : removed) open.try_emplace(folder_values(name), name);
  std::set<FolderValues> refillable;
  for (const auto& [partition, first] : open) {
    if (may_hold_any(partition, files.fresh)) refillable.insert(partition);
  }
  bool follows_deletion = false;  // A commit seen so far has deleted rows in a fresh file's partition.
  for (History history(files); !open.empty();) {
    const std::optional<DeltaCommit> commit = TH_TRY(history.earlier());
    if (!commit) {
      for (const auto& [partition, first] : open) {
        if (follows_deletion || refillable.contains(partition)) return first;
      }
      break;
    }
    for (const auto& [name, changes_rows] : commit->removed)
      follows_deletion = follows_deletion || (changes_rows && may_hold_any(folder_values(name), files.fresh));
    for (const auto& file : commit->added) {
      if (file.second && !commit->restores && !commit->removed.contains(file.first) &&
          files.loaded.contains(file.first))
        std::erase_if(open, [&](const auto& partition) { return may_lie_in(partition.first, file.first); });
    }
    for (const auto& [name, changes_rows] : commit->removed) {
      for (const auto& [partition, first] : open) {
        if (!changes_rows || !may_lie_in(partition, name)) continue;
        if (refillable.contains(partition) || (follows_deletion && adds_outside(*commit, partition)))
          return removed.contains(name) ? name : first;
      }
    }
  }
  return std::nullopt;
}

// A loaded file that keeps the fresh ones from being loaded.
Result<std::optional<std::string>> find_obstacle(const TableFiles& files, const Choices& choices) {
  const Names removed = TH_TRY(find_removed(files));
  if (removed.empty()) return std::nullopt;
  if (choices.follows_delta_logs) return *removed.begin();
  const std::optional<Names> ancestors = TH_TRY(find_ancestors(files));
  for (const std::string& name : removed) {
    if (!ancestors || ancestors->contains(name)) return name;
  }
  return find_refilled(files, removed);
}

// The record of a copy stands for its source.
void note_loaded(const SourceRecords& records, const Choices& choices, TableFiles& files) {
  std::map<std::uint64_t, const SourceRecord*> by_id;
  for (const SourceRecord& record : records) {
    if (record.numbers_rows() && !record.copy_of) by_id[record.ticket.id] = &record;
  }
  for (const SourceRecord& record : records) {
    if (record.feed || (!record.numbers_rows() && !choices.follows_delta_logs)) continue;
    const std::string& path = path_of(record);
    const SourceRecord* source = record.copy_of ? by_id[record.ticket.id] : &record;
    if (source != nullptr && path.starts_with(files.folder + "/") && path.ends_with(".parquet"))
      files.loaded[path.substr(files.folder.size() + 1)] = source;
  }
}

std::unexpected<Error> rewritten(const RemoteTable& table, const SourceRecord& source) {
  const std::string name = shell_word(source.name);
  return fail(Code::bad_request, "lake_table",
              "a Delta table has deleted or rewritten rows of the loaded file {}. {}. Nothing was stored", name,
              source.numbers_rows()
                  ? fmt::format("If the new files hold its remaining rows, first run `tallyhost table delete {} "
                                "--source={}`. If they hold none, run `tallyhost source forget` for it",
                                table.name(), name)
                  : "If its deleted rows may stay here, run `tallyhost source forget` for it");
}

}  // namespace

Result<> check_none_rewritten(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                              const Choices& choices) {
  std::map<std::string, TableFiles> by_folder;
  std::set<std::string> replaced;  // Sources whose rows this load deletes first, or passes over.
  for (const NamedFile& named : files) {
    const std::optional<DeltaFile>& place = named.file.in_delta();
    if (!place) continue;
    const bool goes_on = named.earlier && !TH_TRY(is_new_under_its_name(named));
    // Under a --source name, a compaction that begins with the source's rows looks like growth.
    if (goes_on && (named.file.rows() <= named.earlier->rows || path_of(*named.earlier) == place->path())) continue;
    if ((goes_on || choices.if_changed == IfChanged::edited) && named.file.numbered()) replaced.insert(named.name);
    if (!by_folder.contains(place->folder)) by_folder[place->folder] = {place->folder, TH_TRY(place->log())};
    by_folder[place->folder].fresh.insert(place->name);
  }
  std::erase_if(by_folder, [](const auto& one) { return !one.second.log; });
  if (by_folder.empty()) return {};
  SourceRecords records = TH_TRY(table.all_sources(client));
  std::erase_if(records, [&](const SourceRecord& record) { return replaced.contains(record.name); });
  for (auto& [folder, of_table] : by_folder) {
    note_loaded(records, choices, of_table);
    while (const std::optional<std::string> name = TH_TRY(find_obstacle(of_table, choices))) {
      const std::optional<DeltaFile> place = TH_TRY(DeltaFile::at(folder + "/" + *name));
      if (!place || place->folder == folder) return rewritten(table, *of_table.loaded.at(*name));
      of_table.loaded.erase(*name);  // It belongs to a table within this one's folder.
    }
  }
  return {};
}

}  // namespace th::load

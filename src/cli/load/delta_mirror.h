#pragma once

#include "cli/load/delta_plan.h"
#include "cli/load/loader.h"

// A table that mirrors a Delta table has a record for each loaded file, and one more with its DeltaPosition.
namespace th::load {

inline std::string mirror_name(const std::string& root) { return root + "/"; }
Result<> check_no_other_mirror(const RemoteTable& table, const std::string& source);

// What makes a table equal to the latest version of a Delta table. One thread.
class DeltaUpdate {
 public:
  // It changes nothing.
  static Result<DeltaUpdate> plan(Client& client, const RemoteTable& table, const std::string& root, Loading loading,
                                  bool copy_again);

  bool is_copy() const { return step_ == DeltaStep::copy; }
  std::uint64_t version() const { return position_.version; }

  // Sees each file before any row is sent, with the number of its rows that are passed over.
  using SeeFile = std::function<Result<>(CheckedFile&, std::uint64_t)>;
  // Takes the table that was planned for, or for a copy its stage.
  Result<Totals> apply(Client& client, RemoteTable table, const SeeFile& see = {}) const;

 private:
  Result<Totals> send(Client& client, const RemoteTable& table, std::span<NamedFile> files, const SeeFile& see) const;

  std::string root_;
  Loading loading_;
  std::vector<std::string> paths_;                 // To send.
  std::optional<std::uint64_t> replaced_version_;  // By a copy that nobody has asked for.
  std::set<std::string> loaded_paths_;  // Its files that the table has had, even if the log no longer says so.
  std::uint64_t least_rows_ = 0;        // A copy with fewer may erase what only the mirror has.
  DeltaStep step_ = DeltaStep::copy;
  std::optional<SourceRecord> record_;  // Of the position before. A stage has none.
  DeltaPosition position_;              // While the files are sent.
};

// Makes the options read files of this snapshot, and gives their paths.
std::vector<std::string> read_as_delta(DeltaSnapshot snapshot, FileOptions& options);

// For `load`. A copy goes through a stage.
Result<Totals> load_delta(Client& client, const RemoteTable& table, const std::string& root, const Loading& loading,
                          bool copy_again);

// Lets others write the table, whose rows stay.
Result<> end_delta_mirror(Client& client, RemoteTable table, const std::string& root);

}  // namespace th::load

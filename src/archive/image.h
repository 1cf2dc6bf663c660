#pragma once

#include "archive/format.h"
#include "catalog/history.h"
#include "partition/restore.h"

namespace th::archive {

// One state of a cluster as a backup or an archive holds it: checkpoints, and the logs that lead on from them.
struct Image {
  std::string id;  // Images with the same id give the same steps.
  std::int64_t time_us = 0;
  Catalog catalog;
  std::string blocks;              // The files of group G are in BLOCKS/G.
  std::vector<Checkpoint> groups;  // By GroupId. The catalog's is not used.
  std::vector<std::string> segments;
  Epoch through;  // Their later commands are left out.

  // What backups of earlier formats need. See cut_partition() and cut_missing_ids().
  std::vector<LogIndex> began;
  std::map<GroupId, MissingIds> missing_ids;

  std::uint64_t size_bytes() const;  // Of the checkpoints.
};

// The calls block, and are safe from any thread. All that they read is checked.

// Takes the bodies of the groups' RestoreSteps. Those of one group come in order.
using GroupSink = std::function<Result<>(GroupId, Bytes)>;

// Cuts one in every `lanes` groups into the steps that fill a new cluster, reading the logs once. Returns the term of
// their newest call.
Result<Term> cut_steps(ObjectStore& store, const Image& image, const GroupSink& sink, unsigned lane = 0,
                       unsigned lanes = 1);

Result<Bytes> read_module(ObjectStore& store, const ServiceVersion& version);

// That of a base, whose files are in BLOCKS/G.
Result<Catalog> read_catalog(ObjectStore& store, const std::string& blocks, const std::vector<Checkpoint>& groups);
// What the partitions are to have at the end of a restore.
std::vector<PutTable> tables_of(const Catalog& catalog);

// The archive's state at a time, or its latest.
Result<Image> find_image(ObjectStore& store, std::optional<std::int64_t> time_us);

Result<> replay(CatalogHistory& history, const std::vector<LoggedCommand>& commands);

// Follows one group's pages on from its checkpoint.
class LogFollower {
 public:
  LogFollower(LogIndex checkpoint, Epoch through) : checkpoint_(checkpoint), through_(through) {}

  // The commands of the next page that are to be replayed. Fails if entries are missing before it.
  Result<std::vector<LoggedCommand>> take(LogPage page);

 private:
  LogIndex checkpoint_;
  Epoch through_;
  std::optional<LogIndex> seen_;
};

}  // namespace th::archive

#pragma once

#include <mutex>

#include "cli/export/layout.h"
#include "cli/export/manifest.h"
#include "env/object_store.h"
#include "ingest/read/row_page.h"

namespace th::exports {

// The folder of one export, and the files that it has so far. Safe from any thread.
class Destination {
 public:
  // The schema outlives it.
  Destination(std::string place, const Schema& schema, FileFormat format);

  // Refuses a place that holds anything, and marks it as unfinished.
  Result<> open();
  // Gives the names of the new files.
  Result<std::vector<std::string>> write(std::span<const PackedRows> parts);
  Result<> remove(std::span<const std::string> names);
  // Lists the files in the manifest, and takes the mark away.
  Result<Manifest> finish(Selection selection);

 private:
  const std::string place_;
  const Schema& schema_;
  const FileFormat format_;
  const std::string id_;
  std::shared_ptr<ObjectStore> store_;

  std::mutex mutex_;  // Guards what follows.
  std::map<std::string, Manifest::File> files_;
  std::uint64_t last_number_ = 0;
};

}  // namespace th::exports

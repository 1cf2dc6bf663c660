#pragma once

#include <filesystem>

#include "catalog/catalog.h"
#include "cli/load/file_options.h"
#include "fake/world.h"
#include "partition/partition.h"

namespace th::develop {

// Tables in the real row store, on a machine that exists only in this process's memory. One thread.
class SampleTables {
 public:
  explicit SampleTables(std::uint32_t partitions);

  Result<> create(const std::string& table, const std::filesystem::path& schema_file);
  // Takes what `tallyhost load` takes, and returns the rows inserted.
  Result<std::uint64_t> load(const std::string& table, const std::string& path, const load::FileOptions& options);

  const Catalog& catalog() const { return catalog_; }
  std::shared_ptr<const PartitionVersion> version(PartitionId id) const { return partitions_[id.value]->version(); }

 private:
  Result<Bytes> apply(PartitionId id, std::string_view command);

  fake::World world_;
  PartitionStore store_;
  std::vector<std::shared_ptr<Partition>> partitions_;
  Catalog catalog_;
  std::uint64_t loads_ = 0;
  std::map<std::string, std::size_t> numbers_;  // Of the files, by their names.
};

}  // namespace th::develop

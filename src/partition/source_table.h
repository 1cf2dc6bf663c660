#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "partition/source_record.h"
#include "rows/table/table.h"

namespace th {

// The records of one table's sources. One partition keeps them all, so that two files cannot both pass for the only one
// with their first row. They are rows of a table of their own, and so take no memory. One thread at a time.
class SourceTable {
 public:
  static std::shared_ptr<const rows::Shape> shape(rows::Shapes& shapes);

  explicit SourceTable(rows::Table table) : table_(std::move(table)) {}

  // The outer error is a local fault, and the inner one a refusal. Records come in an order that replicas agree on.
  using Answer = Result<SourceRecords>;
  // `losses` is that of UseSources.
  Result<Answer> apply(const SourceRequest& request, std::uint32_t most_record_bytes = abi::kMaxStringBytes,
                       std::optional<std::uint64_t> losses = {});
  // What a repeat of a request that has taken its feed is told.
  Result<Answer> taken(const TakeFeed& take);

  // Those of the records that are feeds. Null while they cannot be read.
  std::shared_ptr<const FeedStates> feeds();

  rows::Table& table() { return table_; }
  // For a caller who adds rows to it.
  rows::Table& table_to_fill() {
    feeds_ = nullptr;
    return table_;
  }

 private:
  Result<Answer> run(const FindSources& find);
  Result<Answer> run(const ListSources& list);
  Result<Answer> run(const ChangeSources& request);
  Result<Answer> run(const AdvanceSource& advance);
  Result<Answer> run(const TakeFeed& take);
  Result<Answer> run(const AdvanceFeed& advance);
  Result<> check(const SourceChange& change) const;
  Result<Answer> put_feed(const SourceRecord& record);
  Result<FeedStates> read_feeds();

  Result<std::optional<SourceRecord>> read(std::uint64_t name_hash);
  Result<> for_each(absl::FunctionRef<void(std::uint64_t name_hash, std::uint64_t first_row)> visit) const;
  // By first row, the hashes of the names of the sources that have it.
  using Alike = std::map<std::uint64_t, std::set<std::uint64_t>>;
  Result<Alike> find_alike(std::span<const std::uint64_t> first_rows) const;
  Result<> put(const SourceRecords& records);
  Result<> erase(std::vector<std::int64_t> name_hashes);

  rows::Table table_;
  std::uint32_t most_record_bytes_ = 0;      // For the request that is being applied,
  std::optional<std::uint64_t> losses_;      // and so is this.
  std::shared_ptr<const FeedStates> feeds_;  // Null if they have to be read.
};

}  // namespace th

#include "cli/develop/sample_tables.h"

#include "cli/load/named_files.h"
#include "cli/load/whole_file.h"
#include "ingest/formats/schema_json.h"
#include "ingest/write/write.h"
#include "os/disk/local_files.h"
#include "sandbox/time_zones.h"

namespace th::develop {
namespace {

// Nothing is ever saved, so there is nothing to checkpoint or to find damaged.
class NoReplica final : public StateMachine::Host {
  void request_checkpoint() override {}
  void report_damage(const Error& /*cause*/) override {}
};

}  // namespace

SampleTables::SampleTables(std::uint32_t partitions) : store_(world_.boot(NodeId(1))) {
  catalog_.partitions = partitions;
  for (std::uint32_t i = 0; i < partitions; ++i) {
    partitions_.push_back(store_.make(std::to_string(i), std::make_shared<NoReplica>()));
    TH_CHECK(partitions_.back()->restore({}));
  }
}

Result<> SampleTables::create(const std::string& table, const std::filesystem::path& schema_file) {
  const TableId id(static_cast<std::uint32_t>(catalog_.tables.size() + 1));
  const Schema schema = TH_TRY(parse_schema(TH_TRY(read_local_file(schema_file))));
  catalog_.tables[table] = {id, 1, schema, /*keeps_sources=*/true};
  const Bytes command = encode(PartitionCommand(PutTable{id, 1, schema}));
  for (std::uint32_t i = 0; i < partitions_.size(); ++i) TH_TRY(decode_outcome(apply(PartitionId(i), command)));
  return {};
}

Result<std::uint64_t> SampleTables::load(const std::string& table, const std::string& path,
                                         const load::FileOptions& options) {
  // The partitions would take a second write under one id for a repeat.
  const WriteId id{std::bit_cast<decltype(WriteId::id)>(std::array<std::uint64_t, 2>{++loads_, 0})};
  const Result<load::Snapshot> snapshot = load::Snapshot::take(path);
  if (!snapshot) return load::explain(path, false, snapshot.error());
  load::WholeFile file =
      TH_TRY(load::read_whole(catalog_.tables.at(table).schema, options, *snapshot, Limits{}.body_bytes));
  // Each file is a source, even if another has its bytes. Unlike a path, its number is the same on every machine.
  const std::string name = load::name_of({}, path).value_or(path);
  file.query["source"] += std::to_string(numbers_.try_emplace(name, numbers_.size()).first->second);
  WriteRequest request{
      .content_type = file.content_type, .options = std::move(file.query), .body = std::move(file.body)};
  Write write = TH_TRY(Write::open(std::move(request), id, find_system_zone));
  std::vector<Result<Bytes>> outcomes;
  for (const Proposal& proposal : TH_TRY(write.split(catalog_.tables.at(table), catalog_.partitions))) {
    outcomes.push_back(apply(partition_of(proposal.group), proposal.command));
  }
  const WriteOutcome total = TH_TRY(write.total(outcomes));
  if (total.conflicts != 0) return std::unexpected(write.explain(total));
  return total.inserted;
}

Result<Bytes> SampleTables::apply(PartitionId id, std::string_view command) {
  const Command entry{LogIndex(version(id)->index().value + 1), command};
  return TH_TRY(partitions_[id.value]->apply({&entry, 1})).front();
}

}  // namespace th::develop

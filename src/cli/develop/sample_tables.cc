#include "cli/develop/sample_tables.h"

#include "cli/load/source.h"
#include "ingest/schema_json.h"
#include "ingest/write.h"
#include "os/local_files.h"
#include "os/time_zones.h"

namespace th::develop {
namespace {

// Nothing is ever saved, so there is nothing to checkpoint or to find damaged.
class NoReplica final : public StateMachine::Host {
  void request_checkpoint() override {}
  void report_damage(const Error& /*cause*/) override {}
};

Result<WriteRequest> read_sample(const Schema& schema, const std::string& path,
                                 const std::map<std::string, std::string>& read_options) {
  const std::uint64_t most_bytes = Limits{}.body_bytes;
  const load::Input input = TH_TRY(load::open_input(path, &schema));
  WriteRequest request{.options = read_options, .body = TH_TRY(input.source->read(most_bytes + 1))};
  if (request.body.size() > most_bytes) {
    return fail(Code::too_large, "sample_bytes", "a sample holds at most {} MiB; load more into a cluster",
                most_bytes / 1_MiB);
  }
  const bool json = input.parquet || load::guess_format(path, request.body) == Format::json;
  request.content_type = json ? "application/json" : "text/csv";
  return request;
}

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
  catalog_.tables[table] = {id, 1, schema};
  const Bytes command = encode(PartitionCommand(PutTable{id, 1, schema}));
  for (std::uint32_t i = 0; i < partitions_.size(); ++i) TH_TRY(decode_outcome(apply(PartitionId(i), command)));
  return {};
}

Result<std::uint64_t> SampleTables::load(const std::string& table, const std::string& path,
                                         const std::map<std::string, std::string>& read_options) {
  Write write = TH_TRY(Write::open(TH_TRY(read_sample(catalog_.tables.at(table).schema, path, read_options)), WriteId{},
                                   find_system_zone));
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

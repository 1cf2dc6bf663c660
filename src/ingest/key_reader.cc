#include "ingest/key_reader.h"

#include "ingest/formats/cell_text.h"
#include "ingest/ingest.h"
#include "ingest/read/stored_rows.h"

namespace th {
namespace {

constexpr std::size_t kMostReplyBytes = 32_MiB;
constexpr Duration kRefreshPatience = 500ms;
constexpr Duration kAskPatience = 2s;

Result<KeyRows> scan(const PartitionVersion& version, const ReadKey& request, LeaderHint leader) {
  const Schema& schema = *TH_TRY(stored_schema(version, request.table));
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  ScanSpec spec{.table = request.table, .grouped = true};
  std::vector<std::string> labels;
  for (const Column& column : schema.columns) {
    spec.columns.push_back(column.id);
    labels.push_back((labels.empty() ? "\n{" : ",") + cell_to_json(column, std::string_view(column.name)) + ":");
  }
  KeyRows rows{request.key.partition, leader, version.index(), "["};
  std::uint32_t taken = 0;
  TH_TRY(visit_stored_rows(version, spec, &request.key.values, [&](std::span<const Value> row) {
    rows.more = taken == request.limit || rows.json.size() > kMostReplyBytes;
    if (rows.more) return false;
    if (taken++ > 0) rows.json += ',';
    for (std::size_t at = 0; at < row.size(); ++at) {
      // Many readers of JSON round a bare number to 53 bits, and nearly every digest has more.
      const std::string_view quote = numbering && at == numbering->digest ? "\"" : "";
      rows.json.append(labels[at]).append(quote).append(cell_to_json(schema.columns[at], row[at])).append(quote);
    }
    rows.json += '}';
    return true;
  }));
  rows.json += ']';
  return rows;
}

}  // namespace

KeyReader::KeyReader(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster)
    : env_(env), cluster_(cluster), reads_(env, bus, replicas, cluster, kAskPatience, scan) {}

void KeyReader::read(std::string table, std::string key, std::uint32_t limit, Duration timeout, Done<KeyRows> done) {
  const Instant deadline = env_.loop.now() + timeout;
  cluster_.refresh(
      std::min(timeout / 2, kRefreshPatience), [this, table = std::move(table), key = std::move(key), limit, deadline,
                                                done = std::move(done)](Result<> fresh) mutable {
        // Without a leader for the catalog, the copy that is here serves. It cannot tell that a name has no table now,
        // or that a key does not fit it.
        Done<KeyRows> answer = [fresh = std::move(fresh), done = std::move(done)](Result<KeyRows> rows) mutable {
          done(!rows && !rows.error().retryable() && !fresh ? std::unexpected(fresh.error()) : std::move(rows));
        };
        const Catalog& catalog = *cluster_.catalog();
        const auto found = catalog.tables.find(table);
        if (found == catalog.tables.end()) return answer(no_such_table(table));
        Result<PartitionKey> parsed = parse_partition_key(found->second.schema, key, catalog.partitions);
        if (!parsed) return answer(std::unexpected(std::move(parsed).error()));
        reads_.ask({found->second.id, *std::move(parsed), limit}, deadline, std::move(answer));
      });
}

}  // namespace th

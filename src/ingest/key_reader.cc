#include "ingest/key_reader.h"

#include <cstring>

#include "base/limits.h"
#include "ingest/cells.h"
#include "ingest/ingest.h"
#include "partition/partition.h"
#include "rows/table_version.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

constexpr unsigned kMostServed = 16;
constexpr std::size_t kMostReplyBytes = 32_MiB;
constexpr Duration kRefreshPatience = 500ms;
constexpr Duration kAskPatience = 2s;
constexpr Duration kRetryGap = 25ms;

struct alignas(abi::kChunkAlignment) ChunkLine {
  std::array<std::byte, abi::kChunkAlignment> bytes;
};

template <class T>
T element(std::span<const std::byte> chunk, std::uint32_t offset, std::size_t index) {
  T value;
  std::memcpy(&value, &chunk[offset + index * sizeof(T)], sizeof value);
  return value;
}

Value cell(std::span<const std::byte> chunk, std::size_t column, ColumnType type, std::uint32_t row) {
  const auto header = element<abi::ChunkColumn>(chunk, 0, column);
  if (header.nulls != 0 && element<std::uint8_t>(chunk, header.nulls, row) != 0) return {};
  if (type == ColumnType::boolean) return std::int64_t{element<std::uint8_t>(chunk, header.values, row)};
  if (type == ColumnType::int32) return std::int64_t{element<std::int32_t>(chunk, header.values, row)};
  if (type == ColumnType::float64) return element<double>(chunk, header.values, row);
  if (type != ColumnType::string) return element<std::int64_t>(chunk, header.values, row);
  const auto [begin, end] = element<std::array<std::uint32_t, 2>>(
      chunk, header.bounds + 4U * element<std::uint16_t>(chunk, header.values, row), 0);
  return std::string_view(reinterpret_cast<const char*>(chunk.data()) + begin, end - begin);
}

Result<KeyRows> scan(const PartitionVersion& version, const ReadKey& request, LeaderHint leader) {
  const rows::TableVersion* const table = version.find(request.table);
  if (table == nullptr) return fail(Code::not_found, "unknown_table", "the table has been dropped");
  const std::vector<Column>& columns = table->layout->shape->schema.columns;
  ScanSpec spec{.table = request.table, .grouped = true};
  std::vector<std::string> labels;
  for (const Column& column : columns) {
    spec.columns.push_back(column.id);
    labels.push_back((labels.empty() ? "\n{" : ",") + cell_to_json(column, std::string_view(column.name)) + ":");
  }
  Scanner scanner(spec);
  TH_TRY(scanner.open(version, &request.key.values));
  std::vector<ChunkLine> lines(abi::chunk_buffer_bytes(static_cast<std::uint32_t>(columns.size())) / sizeof(ChunkLine));
  const auto chunk = std::as_writable_bytes(std::span(lines));
  KeyRows rows{request.key.partition, leader, version.index(), "["};
  for (std::uint32_t taken = 0, count = 0; !rows.more && (count = TH_TRY(scanner.next(chunk))) != 0;) {
    for (std::uint32_t row = 0; row < count; ++row) {
      rows.more = taken == request.limit || rows.json.size() > kMostReplyBytes;
      if (rows.more) break;
      if (taken++ > 0) rows.json += ',';
      for (std::size_t at = 0; at < columns.size(); ++at) {
        rows.json.append(labels[at]).append(cell_to_json(columns[at], cell(chunk, at, columns[at].type, row)));
      }
      rows.json += '}';
    }
  }
  rows.json += ']';
  return rows;
}

}  // namespace

KeyReader::KeyReader(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster)
    : env_(env), replicas_(replicas), cluster_(cluster) {
  detour::serve<ReadKey>(bus, [this](NodeId /*from*/, ReadKey request, Done<KeyRows> done) {
    serve(std::move(request), std::move(done));
  });
}

void KeyReader::read(std::string table, std::string key, std::uint32_t limit, Duration timeout, Done<KeyRows> done) {
  const Instant deadline = env_.loop.now() + timeout;
  cluster_.refresh(std::min(timeout / 2, kRefreshPatience), [this, table = std::move(table), key = std::move(key),
                                                             limit, deadline,
                                                             done = std::move(done)](Result<> fresh) mutable {
    // Without a leader for the catalog, the copy that is here serves. It cannot tell that a name has no table now.
    Done<KeyRows> answer = [fresh = std::move(fresh), done = std::move(done)](Result<KeyRows> rows) mutable {
      done(!rows && rows.error().code == Code::not_found && !fresh ? std::unexpected(fresh.error()) : std::move(rows));
    };
    const Catalog& catalog = *cluster_.catalog();
    const auto found = catalog.tables.find(table);
    if (found == catalog.tables.end()) return answer(no_such_table(table));
    Result<PartitionKey> parsed = parse_partition_key(found->second.schema, key, catalog.partitions);
    if (!parsed) return answer(std::unexpected(std::move(parsed).error()));
    ask({found->second.id, *std::move(parsed), limit}, deadline, std::move(answer));
  });
}

void KeyReader::ask(ReadKey request, Instant deadline, Done<KeyRows> done) {
  const GroupId group = group_of(request.key.partition);
  const Duration left = deadline - env_.loop.now();
  if (left <= 0s)
    return done(
        fail(Code::unavailable, "no_leader", "no leader of partition {} answered in time", request.key.partition));
  cluster_.router().ask_leader(
      group, request, std::min(left, kAskPatience),
      Done<KeyRows>([this, request, group, deadline, done = std::move(done)](Result<KeyRows> rows) mutable {
        if (rows ? !rows->json.empty() : !rows.error().retryable()) return done(std::move(rows));
        if (rows) cluster_.router().learn(group, rows->leader);
        cluster_.router().doubt(group);
        env_.loop.start_timer(kRetryGap,
                              [this, request = std::move(request), deadline, done = std::move(done)]() mutable {
                                ask(std::move(request), deadline, std::move(done));
                              });
      }));
}

void KeyReader::serve(ReadKey request, Done<KeyRows> done) {
  if (serving_ == kMostServed) return done(fail(Code::unavailable, "overloaded", "too many keys are being read"));
  ++serving_;
  const GroupId group = group_of(request.key.partition);
  Done<KeyRows> reply = [this, done = std::move(done)](Result<KeyRows> rows) mutable {
    --serving_;
    done(std::move(rows));
  };
  replicas_.fence(
      {group}, env_.limits.fence_patience,
      [this, group, request = std::move(request), reply = std::move(reply)](std::vector<Fenced> fenced) mutable {
        const LeaderHint hint = fenced.front().hint;
        const auto partition = std::static_pointer_cast<Partition>(replicas_.machine(group));
        const auto version = partition ? partition->version() : nullptr;
        // A replica that is being repaired may have gone back since the fence.
        if (!fenced.front().passed || !version || version->index() < fenced.front().index) {
          return reply(KeyRows{.leader = hint});
        }
        offload(
            env_, Pool::storage,
            [version, hint, request = std::move(request)]() -> Result<KeyRows> {
              Result<KeyRows> rows = scan(*version, request, hint);
              // A replica that finds damage hands over its group, and the next leader is asked.
              if (!rows && rows.error().code == Code::corrupt) return KeyRows{.leader = hint};
              return rows;
            },
            std::move(reply));
      });
}

}  // namespace th

#include "ingest/ingest.h"

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "base/hash.h"
#include "base/limits.h"
#include "ingest/read_rows.h"
#include "rows/row_batch.h"

namespace th {
namespace {

constexpr std::size_t kSmallBodyBytes = 64_KiB;
constexpr std::size_t kNamedConflicts = 10;

Result<OnConflict> conflict_rule(const WriteRequest& request) {
  const auto found = request.options.find("on_conflict");
  if (found == request.options.end() || found->second == "reject") return OnConflict::reject;
  if (found->second == "skip") return OnConflict::skip;
  if (found->second == "replace") return OnConflict::replace;
  return fail(Code::bad_request, "bad_option", "on_conflict must be reject, skip or replace");
}

Result<WriteOutcome> decode_outcome(const Result<Bytes>& outcome) {
  if (!outcome) return std::unexpected(outcome.error());
  return TH_TRY(decode<Result<WriteOutcome>>(*outcome));
}

}  // namespace

struct Ingest::Job {
  WriteRequest request;
  Done<WriteOutcome> done;
  Instant deadline;
  std::size_t held_bytes = 0;
  WriteId id;
  std::shared_ptr<const Catalog> catalog;
  const TableInfo* table = nullptr;
  bool refreshed = false;
  std::vector<std::vector<std::uint64_t>> lines;  // Of each proposal's rows.

  Result<std::vector<Proposal>> split() {
    const OnConflict rule = TH_TRY(conflict_rule(request));
    const Schema& schema = table->schema;
    if (request.idempotency_key) {
      const Digest key = sha256(fmt::format("{} {} {}", request.principal, table->id, *request.idempotency_key));
      std::memcpy(id.id.data(), key.data(), id.id.size());
      id.keyed = true;
      id.fingerprint = checksum(request.body, static_cast<std::uint64_t>(rule));
    }
    std::vector<std::uint32_t> slots(catalog->partitions);
    std::vector<std::pair<PartitionId, RowBatchBuilder>> batches;
    const auto key_index = static_cast<std::size_t>(schema.find(schema.partition_by) - schema.columns.data());
    RowSink sink = [&](std::span<const Value> row, std::uint64_t line) {
      const auto* number = std::get_if<std::int64_t>(&row[key_index]);
      const PartitionId partition =
          number != nullptr ? partition_for(*number, catalog->partitions)
                            : partition_for(std::get<std::string_view>(row[key_index]), catalog->partitions);
      std::uint32_t& slot = slots[partition.value];
      if (slot == 0) {
        batches.emplace_back(partition, schema);
        lines.emplace_back();
        slot = static_cast<std::uint32_t>(batches.size());
      }
      batches[slot - 1].second.append(row);
      lines[slot - 1].push_back(line);
    };
    if (request.content_type.contains("csv")) {
      TH_TRY(read_csv(schema, request.body, sink));
    } else if (request.content_type.contains("json")) {
      TH_TRY(read_json(schema, request.body, sink));
    } else {
      return fail(Code::unsupported_media_type, "content_type",
                  "send text/csv, application/x-ndjson or application/json");
    }
    std::vector<Proposal> proposals;
    for (auto& [partition, batch] : batches) {
      proposals.push_back(
          {group_of(partition), encode(PartitionCommand(WriteRows{id, table->id, rule, std::move(batch).finish()}))});
    }
    return proposals;
  }
};

Ingest::Ingest(Env& env, Bus& /*bus*/, Cluster& cluster) : env_(env), cluster_(cluster) {}

void Ingest::write(WriteRequest request, Done<WriteOutcome> done) {
  if (held_bytes_ > 0 && held_bytes_ + request.body.size() > env_.limits.bodies_in_flight_bytes / 2) {
    return done(fail(Code::unavailable, "overloaded", "this node already holds {} bytes of writes", held_bytes_));
  }
  const auto job = std::make_shared<Job>(std::move(request), std::move(done));
  job->deadline =
      env_.loop.now() + std::min(job->request.deadline.value_or(Duration::max()), env_.limits.write_deadline);
  job->held_bytes = job->request.body.size() + 4_KiB;
  held_bytes_ += job->held_bytes;
  const std::array random{env_.loop.random(), env_.loop.random()};
  std::memcpy(job->id.id.data(), random.data(), job->id.id.size());
  look_up(job);
}

void Ingest::look_up(const JobPtr& job) {
  job->catalog = cluster_.catalog();
  const auto found = job->catalog->tables.find(job->request.table);
  if (found != job->catalog->tables.end()) {
    job->table = &found->second;
    if (job->request.body.size() <= kSmallBodyBytes) return parse(job, Pool::request);
    large_.push_back(job);
    return parse_next();
  }
  if (std::exchange(job->refreshed, true)) {
    return finish(job, fail(Code::not_found, "no_table", "there is no table '{}'", job->request.table));
  }
  cluster_.refresh(job->deadline - env_.loop.now(), [this, job](Result<> fresh) {
    fresh ? look_up(job) : finish(job, std::unexpected(std::move(fresh).error()));
  });
}

void Ingest::parse_next() {
  while (!large_.empty() && parsing_large_ < std::max(1U, env_.executor.width(Pool::storage) / 2)) {
    ++parsing_large_;
    parse(large_.front(), Pool::storage);
    large_.pop_front();
  }
}

void Ingest::parse(const JobPtr& job, Pool pool) {
  offload(
      env_, pool, [job] { return job->split(); },
      [this, job, pool](Result<std::vector<Proposal>> proposals) {
        if (pool == Pool::storage) --parsing_large_;
        parse_next();
        if (!proposals) return finish(job, std::unexpected(std::move(proposals).error()));
        if (proposals->empty()) return finish(job, WriteOutcome{});
        cluster_.proposer().submit(*std::move(proposals), job->deadline - env_.loop.now(),
                                   [this, job](auto outcomes) { on_outcomes(job, std::move(outcomes)); });
      });
}

void Ingest::on_outcomes(const JobPtr& job, std::vector<Result<Bytes>> outcomes) {
  WriteOutcome total;
  std::vector<std::uint64_t> lines;
  for (std::size_t at = 0; at < outcomes.size(); ++at) {
    auto outcome = decode_outcome(outcomes[at]);
    if (!outcome) return finish(job, std::move(outcome));
    total.inserted += outcome->inserted;
    total.duplicates += outcome->duplicates;
    total.replaced += outcome->replaced;
    total.skipped += outcome->skipped;
    total.conflicts += outcome->conflicts;
    for (const std::uint32_t row : outcome->conflicting_rows) lines.push_back(job->lines[at].at(row));
  }
  if (total.conflicts == 0) return finish(job, total);
  std::ranges::sort(lines);
  lines.resize(std::min(lines.size(), kNamedConflicts));
  finish(job, fail(Code::conflict, "row_conflict",
                   "{} rows have the primary key of a row with other values (lines {}); their partitions stored "
                   "nothing, and {} rows of other partitions were stored",
                   total.conflicts, fmt::join(lines, ", "), total.inserted));
}

void Ingest::finish(const JobPtr& job, Result<WriteOutcome> outcome) {
  held_bytes_ -= job->held_bytes;
  job->done(std::move(outcome));
}

}  // namespace th

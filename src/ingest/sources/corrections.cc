#include "ingest/sources/corrections.h"

#include "base/codec.h"
#include "ingest/formats/cells.h"
#include "ingest/write/write.h"

namespace th {
namespace {

constexpr std::size_t kEnoughKeyBytes = 16_MiB;
constexpr std::size_t kDecodedCells = 256'000;  // 6 MiB.

std::unexpected<Error> malformed() {
  return fail(Code::bad_request, "bad_batch", "this body is not one that `tallyhost load` sends");
}

Result<CorrectionRequest> parse(const Schema& schema, std::uint32_t partitions, std::string_view body) {
  if (body.size() > kMostCorrectionBytes) return malformed();
  Result<CorrectionRequest> request = decode<CorrectionRequest>(body);
  if (!request || request->shares.empty() || request->first.value + request->shares.size() > partitions ||
      request->ticket.id == request->replaced.id)
    return malformed();
  const auto fits = [](const Column& column, const Value& value) {
    return value == Value() ? column.nullable : can_hold(column, value);
  };
  const std::size_t key = position_of(schema, schema.partition_by);
  std::vector<Value> scratch;
  for (PartitionId partition = request->first; const CorrectionRequest::Share& share : request->shares) {
    const EncodedRows rows = TH_TRY(EncodedRows::open(schema, share.rows, kDecodedCells));
    if (rows.rows() != share.steps.size()) return malformed();
    for (std::uint32_t at = 0; at < rows.rows(); ++at) {
      const std::span<const Value> row = rows.row(at, scratch);
      if (!std::ranges::equal(schema.columns, row, fits) || partition_of_key(row[key], partitions) != partition)
        return malformed();
    }
    partition = partition.next();
  }
  return request;
}

}  // namespace

struct Corrections::Job {
  TableInfo table;
  std::uint64_t catalog_version = 0;
  Instant last_scan;  // What has been found by then is replaced, so that any table's correction gets on.
  Instant deadline;
  Done<Corrected> done;
  CorrectionRequest request;
  std::uint64_t position = 0;  // Of the record.
  std::size_t key_bytes = 0;
  std::vector<Proposal> entries;
  Corrected outcome;

  FindSourceRows search(std::size_t share) const {
    SweepSource sweep{request.replaced, PartitionId(static_cast<std::uint32_t>(request.first.value + share)),
                      /*deletes=*/true};
    if (!request.is_last) sweep.through.set(this_release().newest, request.through);
    return {table.id, sweep};
  }
};

void Corrections::apply(TableId table, Bytes body, Instant deadline, Done<Corrected> done) {
  if (env_.level == kFirstLevel)
    return done(fail(Code::unavailable, "newer_schema", "this node has yet to hear of the upgrade"));
  Result<TableInfo> info = sources_.table_with(table);
  if (!info) return done(std::unexpected(info.error()));
  for (const auto& [name, other] : cluster_.catalog()->tables) {
    if (other.id == table && cluster_.catalog()->is_closing(name)) return done(table_closing(name));
  }
  if (running_ * (kMostCorrectionBytes + kEnoughKeyBytes) > env_.limits.write_bodies_bytes / 4)
    return done(fail(Code::unavailable, "overloaded", "this node is still correcting {} other files", running_));
  ++running_;
  const Instant now = env_.loop.now();
  const auto job = std::make_shared<Job>(
      Job{*std::move(info), cluster_.catalog()->version, now + (deadline - now) / 3, deadline, std::move(done)});
  offload(
      env_, Pool::storage,
      [schema = job->table.schema, partitions = cluster_.catalog()->partitions, body = std::move(body)] {
        return parse(schema, partitions, body);
      },
      [this, job](Result<CorrectionRequest> request) {
        if (!request) return finish(job, std::unexpected(request.error()));
        job->request = *std::move(request);
        fence(job);
      });
}

// The record vouches for the new version, and no late piece of the old one may follow a scan.
void Corrections::fence(const JobPtr& job) {
  std::vector<Proposal> proposals{use_sources(env_.level, job->table.id, cluster_.catalog()->partitions,
                                              AdvanceSource{job->request.name_hash, job->request.ticket})};
  for (std::size_t share = 0; share < job->request.shares.size(); ++share)
    proposals.push_back(sources_.deletion(job->table.schema, job->search(share), {}));
  cluster_.proposer().submit(std::move(proposals), job->deadline, [this, job](const auto& outcomes) {
    const Result<SourceRecords> records = decode_sources(outcomes.front());
    if (!records) return finish(job, std::unexpected(records.error()));
    job->position = records->at(0).position;
    for (const Result<Bytes>& outcome : std::span(outcomes).subspan(1)) {
      if (const auto fenced = decode_outcome(outcome); !fenced) return finish(job, std::unexpected(fenced.error()));
    }
    find_old_rows(job);
  });
}

void Corrections::find_old_rows(const JobPtr& job) {
  const FindSourceRows search = job->search(job->entries.size());
  sources_.find_rows(search, job->deadline, [this, job, partition = search.partition()](Result<SourceRows> found) {
    if (!found) return finish(job, std::unexpected(found.error()));
    CorrectionRequest& request = job->request;
    auto& [rows, steps] = request.shares[job->entries.size()];
    WriteRows write{
        .write = {.resend_us = env_.limits.write_deadline.count()},
        .table = job->table.id,
        .on_conflict = OnConflict::skip,  // Its keys are new, so a stored one is from an earlier try.
        .rows = std::move(rows),
        .known_columns = request.columns,
        .catalog_version = job->catalog_version,
        .span = SourceSpan{request.ticket, job->position, request.after, request.through, std::move(steps), true}};
    job->key_bytes += found->primary_keys.size();
    write.superseded.set(env_.level, {std::move(found->primary_keys), env_.limits.deleted_version_retention.count()});
    job->entries.push_back({group_of(partition), encode(PartitionCommand(std::move(write)))});
    if (found->more) return commit(job);
    const bool goes_on = ++job->outcome.shares < request.shares.size() && job->key_bytes < kEnoughKeyBytes &&
                         env_.loop.now() < job->last_scan;
    goes_on ? find_old_rows(job) : commit(job);
  });
}

void Corrections::commit(const JobPtr& job) {
  cluster_.proposer().submit(std::move(job->entries), job->deadline, [this, job](const auto& outcomes) {
    for (const Result<Bytes>& outcome : outcomes) {
      const Result<WriteOutcome> counts = decode_outcome(outcome);
      if (!counts) return finish(job, std::unexpected(counts.error()));
      job->outcome.inserted += counts->inserted;
      job->outcome.deleted += counts->deleted;
    }
    finish(job, job->outcome);
  });
}

void Corrections::finish(const JobPtr& job, Result<Corrected> outcome) {
  --running_;
  if (outcome) written_rows_.Increment(static_cast<double>(outcome->inserted));
  job->done(std::move(outcome));
}

}  // namespace th

#include "cli/load/correction.h"

#include <ranges>

#include "cli/cluster_view.h"
#include "ingest/write/partition_key.h"

namespace th::load {
namespace {

constexpr std::size_t kEnoughShareBytes = 4_MiB;  // With the old rows' keys, as much as a piece of a load.
constexpr std::size_t kEnoughRequestBytes = 8_MiB;
constexpr std::size_t kEnoughRoundBytes = 256_MiB;
constexpr unsigned kMostRounds = 8;

// Sorts rows into their partitions. Each round of them scans the table once, so it takes as many as it can.
class Rounds {
 public:
  Rounds(Client& client, const RemoteTable& table, const SourceRecord& source, std::uint32_t partitions)
      : client_(client),
        table_(table),
        request_{hash_of_source_name(source.name), source.ticket, source.facts->replaced.back(),
                 static_cast<std::uint32_t>(table.schema().columns.size())},
        key_(position_of(table.schema(), table.schema().partition_by)),
        shares_(partitions, empty_share()) {}

  Result<> add(std::span<const Value> row) {
    Share& share = shares_[partition_of_key(row[key_], static_cast<std::uint32_t>(shares_.size())).value];
    if (share.rows.size_bytes() >= kEnoughShareBytes || size_bytes_ >= kEnoughRoundBytes)
      TH_TRY(send(/*is_last=*/++rounds_ == kMostRounds));
    if (request_.is_last) return {};
    const std::size_t bytes_before = share.rows.size_bytes();
    share.rows.append(row);
    size_bytes_ += share.rows.size_bytes() - bytes_before;
    ++request_.through;
    share.steps.push_back(static_cast<std::uint32_t>(request_.through - std::max(share.last, request_.after)));
    share.last = request_.through;
    return {};
  }

  Result<> finish() { return request_.is_last ? Result<>() : send(/*is_last=*/true); }
  const Correction& total() const { return total_; }

 private:
  struct Share {
    RowBatchBuilder rows;
    std::vector<std::uint32_t> steps;
    std::uint64_t last = 0;  // A position.
  };

  Share empty_share() const { return {RowBatchBuilder(table_.schema())}; }

  Result<> send(bool is_last) {
    request_.is_last = is_last;
    std::vector<CorrectionRequest::Share>& sent = request_.shares;
    for (request_.first = PartitionId(0); request_.first.value < shares_.size();) {
      fill_request();
      const Corrected done = TH_TRY(table_.correct(client_, request_));
      if (done.shares > sent.size()) return not_from_a_node();
      sent.erase(sent.begin(), sent.begin() + done.shares);
      request_.first.value += done.shares;
      total_.inserted += done.inserted;
      total_.deleted += done.deleted;
    }
    total_.position = request_.after = request_.through;
    size_bytes_ = 0;
    return {};
  }

  void fill_request() {
    std::size_t size_bytes = 0;
    for (const CorrectionRequest::Share& share : request_.shares) size_bytes += share.rows.size();
    for (std::size_t next = request_.first.value + request_.shares.size();
         next < shares_.size() && size_bytes < kEnoughRequestBytes; ++next) {
      Share share = std::exchange(shares_[next], empty_share());
      size_bytes += share.rows.size_bytes();
      request_.shares.push_back({std::move(share.rows).finish(), std::move(share.steps)});
    }
  }

  Client& client_;
  const RemoteTable& table_;
  CorrectionRequest request_;
  std::size_t key_;
  std::vector<Share> shares_;
  std::size_t size_bytes_ = 0;
  unsigned rounds_ = 0;
  Correction total_;
};

}  // namespace

bool can_correct(const CheckedFile& file, const SourceRecord& source) {
  const bool has_been_resent = (source.ticket.generation & UINT32_MAX) > 1;
  return file.rows() == source.rows && !source.half_numbered && !has_been_resent;
}

Result<Correction> correct(Client& client, const RemoteTable& table, const CheckedFile& file,
                           const SourceRecord& source) {
  const NumberingColumns numbering = numbering_columns(table.schema()).value_or(NumberingColumns());
  Rounds rounds(client, table, source, static_cast<std::uint32_t>(TH_TRY(view_cluster(client, kPatience)).partitions));
  Result<> sent;
  std::vector<Value> values;
  std::uint64_t position = 0;
  const Result<> read = file.visit(0, file.rows(), [&](const ReadRow& row) {
    values.assign(row.values.begin(), row.values.end());
    values[numbering.row] = static_cast<std::int64_t>(++position);
    values[numbering.digest] = digest_of(source.ticket.id, position);
    if (sent) sent = rounds.add(values);
  });
  if (sent) TH_TRY(read);
  if (sent) sent = rounds.finish();
  if (!sent && sent.error().reason == "body_bytes") {
    TH_TRY(table.delete_earlier_versions(client, source));
    return Correction{.inserted = rounds.total().inserted};
  }
  if (!sent) return file.explain(sent.error());
  TH_TRY(table.advance(client, source, rounds.total().position));
  return rounds.total();
}

Result<> check_old_versions(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                            const Choices& choices, const SourceRecords& records, const SourcePlan& plan) {
  std::map<std::uint64_t, std::string> names;  // By the old version's id, unless this load will remove that.
  for (const SourceRecord& record : records) {
    if (record.is_correcting() && std::ranges::count(files, record.name, &NamedFile::name) == 0)
      names[record.facts->replaced.back().id] = record.name;
  }
  if (names.empty() || choices.if_alike == IfAlike::other) return {};
  const std::vector<std::optional<SourceRecord>> sources = plan.sources();
  std::map<SoughtRow, const NamedFile*> by_first_row;
  RowHasher hasher(table.schema(), kMaxColumns);
  for (std::size_t at = 0; at < files.size(); ++at) {
    const std::optional<SourceRecord>& source = sources[at];
    if (!source || source->is_correcting() || !plan.new_ids().contains(source->ticket.id) ||
        choices.answer_for(files[at].name) == Answer::new_log)
      continue;
    TH_TRY(
        files[at].file.visit(0, 1, [&](const ReadRow& row) { by_first_row[{1, hasher.hash_of(row)}] = &files[at]; }));
  }
  if (by_first_row.empty()) return {};
  const auto sought = std::views::keys(by_first_row);
  for (const EqualRow& row : TH_TRY(table.find_equal_rows(client, {sought.begin(), sought.end()}))) {
    const auto name = names.find(source_id_of(row.digest, row.sought.position));
    if (name == names.end() || !by_first_row.contains(row.sought)) continue;
    return refuse(*by_first_row.at(row.sought),
                  "it has the first row of the old version of {}, whose correction has not ended. Load that file "
                  "first. If this one's rows are others that look the same, give --if-alike=other",
                  shell_word(name->second));
  }
  return {};
}

}  // namespace th::load

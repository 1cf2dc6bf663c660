#include "cli/load/refill.h"

#include <absl/time/clock.h>

#include <filesystem>
#include <future>
#include <thread>

#include "cli/cluster_view.h"
#include "cli/export/copier.h"
#include "cli/load/places.h"
#include "ingest/formats/row_numbers.h"
#include "rows/column/history.h"

namespace th::load {
namespace {

// Each restart of a node may cost one.
constexpr int kMostAttempts = 30;

std::unexpected<Error> has_changed(const std::string& table, const std::string& folder) {
  return fail(Code::conflict, "outdated_export",
              "rows of table {} have changed since the export in {}, and this replacement would undo that. Stop its "
              "writers, and export it again. To go back to the export and forget the table's sources, give "
              "--undo-changes. Nothing was changed",
              table, folder);
}

Result<CheckedFile> check_exported(const Schema& schema, const std::string& path) {
  Reading reading;
  reading.file.read["unknown_columns"] = "ignore";  // Those that have been dropped since.
  reading.file.folders = "ignore";
  reading.file.live_files = true;
  return CheckedFile::check(schema, reading, path);
}

Result<> add_file(const Schema& schema, const std::string& path, RowSums& sums) {
  const CheckedFile file = TH_TRY(check_exported(schema, path));
  std::vector<Value> present;
  return file.visit(0, file.rows(), [&](const ReadRow& row) {
    present.clear();
    for (std::size_t at = 0; at < schema.columns.size(); ++at)
      if (!schema.columns[at].is_hole()) present.push_back(row.values[at]);
    sums.add(present);
  });
}

Result<RowSums> sum_partition(Client& client, const RemoteTable& table, PageRequest request, RowSums sums) {
  const Schema present = present_columns(table.schema());
  std::vector<Value> values(present.columns.size());
  while (true) {
    const auto [pin, page] = TH_TRY(exports::read_page(client, table, request));
    for (const PackedRows& part : page.parts) {
      const std::vector<rows::ColumnValues> columns = TH_TRY(part.unpack(present));
      for (std::uint32_t row = 0; row < part.rows; ++row) {
        for (std::size_t at = 0; at < values.size(); ++at)
          values[at] = value_at(columns[at], present.columns[at].type, row);
        sums.add(values);
      }
    }
    if (!page.next) return sums;
    request.pin = pin;
    request.question.from = *page.next;
  }
}

Result<RowSums> sum_table(const RemoteTable& table, const Condition& condition, const RowSums& none,
                          std::uint32_t partitions, const Loading& loading) {
  const PageQuestion question{static_cast<std::uint32_t>(table.schema().columns.size()), condition};
  const auto sum_share = [&](std::uint32_t job) -> Result<RowSums> {
    Client client = TH_TRY(Client::open(loading.client, job));
    client.outlast_restarts();
    RowSums share = none;
    for (PartitionId each(job); each.value < partitions; each.value += loading.jobs) {
      Result<RowSums> sums = fail(Code::expired, "", "");
      for (int attempts = 0; !sums && sums.error().code == Code::expired && attempts < kMostAttempts; ++attempts)
        sums = sum_partition(client, table, {.partition = each, .question = question}, none);
      share.merge(TH_TRY(std::move(sums)));
    }
    return share;
  };
  std::vector<std::future<Result<RowSums>>> shares;
  for (std::uint32_t job = 0; job < std::min(loading.jobs, partitions); ++job)
    shares.push_back(std::async(std::launch::async, sum_share, job));
  RowSums all = none;
  for (auto& share : shares) all.merge(TH_TRY(share.get()));
  return all;
}

// Only the partitions know which rows they have beyond a record's position, and a stage starts without that.
Result<> check_settled(Client& client, const RemoteTable& table, SourceRecord record) {
  const auto refuse = [&](std::string_view state, std::string_view remedy) {
    return fail(Code::conflict, "unfinished_source",
                "{0} {1}, and a refill would forget which of its rows are stored. {2} and export the table again, or "
                "run `tallyhost source forget {3} {0}` if it will not be read again. Nothing was changed",
                shell_word(record.name), state, remedy, table.name());
  };
  if (record.position < record.rows && !record.copy_of)
    return refuse("has been loaded only in part", "Finish that load or delete its rows,");
  // A running follower saves its position in a moment.
  for (int tries = 1; record.feed && TH_TRY(table.is_ahead_of(client, record)); ++tries) {
    if (tries == kMostAttempts) return refuse("has lost its follower amid a batch", "Run that, stop it with SIGTERM");
    std::this_thread::sleep_for(100ms);
    const SourceRecords now = TH_TRY(table.find_sources(client, {&record.name, 1}));
    record = now.empty() ? SourceRecord() : now.front();
  }
  return {};
}

// Whether a file's rows get the same hashes. See RowHasher.
bool hashes_alike(const Schema& before, const Schema& after) {
  const auto is_alike = [](const Column& one, const Column& other) { return one.id == other.id && !one.is_hole(); };
  return before.primary_key == after.primary_key &&
         std::ranges::mismatch(before.columns, after.columns, is_alike).in1 == before.columns.end();
}

SourceRecord under_schema(SourceRecord record, const Schema& before, const Schema& after) {
  if (record.feed || before == after) return record;
  const bool numbers = numbering_columns(after).has_value();
  if (!hashes_alike(before, after)) record.forget_hashes();
  if (numbers == numbering_columns(before).has_value()) return record;
  record.forget_hashes();
  record.ticket = numbers ? new_ticket() : SourceTicket();
  record.adopted_rows = numbers ? record.position : 0;  // The export has given them its own numbers.
  record.bytes.end.reset();
  return record;
}

struct Unhashed {
  SourceRecord* record = nullptr;
  std::uint64_t first_position = 0;  // That counts, among its rows in the export.
};

// A pipe is never read again, and a file may come under another name first. So the export gives the new hash of a
// source's first row, or for a pipe of the first that is left. They are by their ids.
Result<> rehash_first_rows(const Schema& schema, const std::string& folder,
                           std::map<std::uint64_t, Unhashed>& sources) {
  const auto numbering = numbering_columns(schema);
  if (!numbering || sources.empty()) return {};
  RowHasher hasher(schema, kMaxColumns);
  std::vector<Value> unnumbered;
  const auto [selection, files] = TH_TRY(read_manifest(folder));
  for (const auto& entry : files) {
    const Result<CheckedFile> file = check_exported(schema, folder + entry.first);
    if (!file && file.error().code == Code::bad_request) continue;  // Only the user's options make it fit.
    if (!file) return std::unexpected(file.error());
    TH_TRY(file->visit(0, file->rows(), [&](ReadRow row) {
      const auto* const digest = std::get_if<std::int64_t>(&row.values[numbering->digest]);
      const auto* const number = std::get_if<std::int64_t>(&row.values[numbering->row]);
      if (digest == nullptr || number == nullptr) return;
      const auto position = static_cast<std::uint64_t>(*number);
      const auto source = sources.find(source_id_of(*digest, position));
      if (source == sources.end() || position > source->second.first_position) return;
      source->second.first_position = position;
      unnumbered.assign(row.as_read.begin(), row.as_read.end());
      unnumbered[numbering->row] = unnumbered[numbering->digest] = Value();
      row.as_read = unnumbered;
      row.numbered = true;
      source->second.record->first_row = hasher.hash_alone(row);
    }));
  }
  return {};
}

}  // namespace

Result<std::optional<Refill>> Refill::find(Client& client, const RemoteTable& table,
                                           std::span<const std::string> paths) {
  std::set<std::string> folders;
  for (const std::string& given : paths) {
    std::error_code ignored;
    const bool is_link = !is_s3(given) && std::filesystem::is_symlink(given, ignored);
    for (const std::string& path : {given, is_link ? std::filesystem::canonical(given, ignored).string() : ""})
      if (exports::is_exported(path)) folders.insert(path.substr(0, path.rfind('/') + 1));
  }
  Refill refill;
  for (const std::string& folder : folders) {
    if (!TH_TRY(is_there(folder + exports::kManifest))) continue;
    const auto [selection, files] = TH_TRY(read_manifest(folder));
    const bool is_of_another = selection.first_generation && selection.first_generation != table.first_generation();
    if (selection.table != table.name() || is_of_another) continue;
    if (refill.exports_.empty()) refill.table_ = TH_TRY(RemoteTable::open(client, table.name()));
    const Schema& schema = refill.table_.schema();
    const Result<Condition> condition = selection.condition(schema);
    Result<> read = condition ? Result<>() : std::unexpected(condition.error());
    RowSums sums(present_columns(schema), absl::ToUnixMicros(absl::Now()));
    for (auto file = files.begin(); read && file != files.end(); ++file)
      read = add_file(schema, folder + file->first, sums);
    if (!read && read.error().code == Code::bad_request) return has_changed(table.name(), folder);
    TH_TRY(read);
    refill.exports_.push_back({folder, *condition, std::move(sums)});
  }
  if (refill.exports_.empty()) return std::nullopt;
  if (refill.table_.id() != table.id()) return has_changed(table.name(), refill.exports_.front().folder);
  if (TH_TRY(standing_of(client, table)).closure == TableStanding::Closure::open) return refill;
  return fail(Code::conflict, kSourceClosed,
              "table {0} is closed to its files, so their records cannot be kept with its rows. First run `tallyhost "
              "source adopt {0}` with those that may be loaded again, and `tallyhost source open {0}`",
              table.name());
}

Result<> Refill::check_unchanged(Client& client, const Loading& loading) const {
  for (SourceRecord& record : TH_TRY(table_.all_sources(client)))
    TH_TRY(check_settled(client, table_, std::move(record)));
  const auto partitions = static_cast<std::uint32_t>(TH_TRY(view_cluster(client, kPatience)).partitions);
  for (const auto& [folder, condition, sums] : exports_) {
    const RowSums stored = TH_TRY(sum_table(table_, condition, sums.without_rows(), partitions, loading));
    if (!stored.has_rows_of(sums, absl::ToUnixMicros(absl::Now()))) return has_changed(table_.name(), folder);
  }
  return {};
}

Result<> Refill::carry_records(Client& client, const RemoteTable& stage) const {
  const std::map<std::string, SourceRecord> loaded = by_name(TH_TRY(stage.all_sources(client)));
  std::vector<SourceChange> changes;
  for (SourceRecord& record : TH_TRY(table_.all_sources(client))) {
    if (!loaded.contains(record.name) && record.name != kAdoptionMark)
      changes.push_back({.wanted = under_schema(std::move(record), table_.schema(), stage.schema())});
  }
  std::map<std::uint64_t, Unhashed> unhashed;
  for (SourceChange& change : changes) {
    SourceRecord& record = change.wanted.value();
    if (record.numbers_rows() && record.has_only_bytes() && !record.copy_of)
      unhashed[record.ticket.id] = {&record, record.name.starts_with(kPipePrefix) ? UINT64_MAX : 1};
  }
  for (const Export& one : exports_) TH_TRY(rehash_first_rows(stage.schema(), one.folder, unhashed));
  return stage.change_sources(client, changes);
}

}  // namespace th::load

#include "cli/load/adoption.h"

#include "cli/load/loader.h"
#include "cli/load/lost_ids.h"
#include "cli/load/stored_keys.h"

namespace th::load {
namespace {

std::unexpected<Error> refuse(const CheckedFile& file, std::string_view why) {
  return file.explain({Code::conflict, "ambiguous_source", fmt::format("{}. Nothing was adopted", why)});
}

// Makes the record say that the file's first rows are loaded.
Result<> describe_start(const CheckedFile& file, std::uint64_t rows, SourceRecord& record) {
  file.describe(record);
  const std::optional<RowRun> start = TH_TRY(file.start(rows > 0 ? rows : record.rows, record.columns));
  if (!start) return fail(Code::bad_request, "usage", "{} has only {} rows", file.path(), record.rows);
  if (start->rows < record.rows) record.bytes = {};
  if (start->rows < record.rows) record.facts.set(kLevel, &LoadFacts::unpacked_bytes, 0U);
  record.hash = start->hash;
  record.rows = record.position = start->rows;
  return {};
}

Result<SourceRecord> record_of(const RemoteTable& table, const NamedFile& named, std::optional<std::uint64_t> lost_id,
                               std::uint64_t rows) {
  const CheckedFile& file = named.file;
  SourceRecord record{named.name, lost_id ? SourceTicket{*lost_id} : file.numbered() ? new_ticket() : SourceTicket()};
  TH_TRY(describe_start(file, rows, record));
  if (!lost_id) record.adopted_rows = record.rows;
  if (file.numbered()) record.ticket = table.next_ticket(record.ticket);
  return record;
}

Result<SourceRecord> surviving_record(const RemoteTable& table, const NamedFile& named, std::uint64_t rows) {
  const CheckedFile& file = named.file;
  SourceRecord record = named.earlier.value();
  if (record.is_correcting()) return refuse(file, "its correction has not ended; load it with --resend");
  if (record.numbers_rows() && !TH_TRY(file.begins_with(record))) {
    return refuse(file, fmt::format("it does not begin with the {} rows of its record. If it has replaced those, first "
                                    "run `tallyhost table delete {} --source={}`",
                                    record.rows, table.name(), shell_word(record.name)));
  }
  if (rows > 0) TH_TRY(describe_start(file, rows, record));
  record.position = record.rows;  // Those of an unfinished load too, as its partitions no longer say which they took.
  if (record.numbers_rows()) record.ticket = table.next_ticket(record.ticket);
  return record;
}

// The keys that a file's rows get now must be the stored ones, or its next load would store those rows again.
Result<> check_keys(Client& client, const RemoteTable& table, std::span<const FileStart> starts) {
  const std::vector<UnstoredRows> unstored = TH_TRY(find_unstored(client, table, starts));
  for (std::size_t at = 0; at < starts.size(); ++at) {
    const auto [count, first] = unstored[at];
    if (count == 0) continue;
    const bool may_have_grown = first > 1 && first + count - 1 == starts[at].rows;
    return refuse(*starts[at].file,
                  fmt::format("{} of its {} rows, from row {} on, have keys that the table lacks. If they were read "
                              "otherwise, give the options that read them so. {}If they have been deleted or have "
                              "expired, or may stay lost, give --some-gone",
                              count, starts[at].rows, first,
                              may_have_grown ? fmt::format("If the file has grown, give --rows={}. ", first - 1) : ""));
  }
  return {};
}

Result<> check_numbered(Client& client, const RemoteTable& table, const CheckedFile& file, const SourceRecord& record) {
  const std::uint64_t stored = record.adopted_rows + TH_TRY(table.count_rows_of(client, record));
  if (stored >= record.position) return {};
  return refuse(file, fmt::format("the table lacks {} of its first {} rows. If the file has grown, give --rows. "
                                  "Otherwise give --some-gone. `tallyhost load --resend` can then store them, with any "
                                  "that were deleted or have expired",
                                  record.position - stored, record.position));
}

// Until a load has gone on from it, an adoption can be put right by another.
bool is_in_use(const NamedFile& named) {
  const std::optional<SourceRecord>& record = named.earlier;
  return record && (record->rows > record->adopted_rows || record->feed || record->deleting);
}

// Empty if it is to be adopted.
std::string_view why_left_out(const TableStanding& table, const NamedFile& named, bool needs_id) {
  if (named.file.rows() == 0) return "has no rows";
  if (is_in_use(named)) {
    const SourceRecord& record = named.earlier.value();
    return record.feed || record.deleting || record.copy_of || !table.doubts(record) ? "has a record already" : "";
  }
  // Releases before 0.7.0 gave rows other numbers, by which they cannot be found.
  if (!needs_id || named.earlier || table.closure == TableStanding::Closure::from_old_release) return "";
  return "is left out, as its rows were not found. It is new once the table is open. If it must not be loaded again, "
         "adopt it by itself with --some-gone";
}

}  // namespace

Result<std::vector<std::string>> adopt_files(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                                             Adoption adoption) {
  const TableStanding standing = TH_TRY(standing_of(client, table));
  std::vector<const NamedFile*> unknown;
  for (const NamedFile& named : files) {
    if (table.losses() != 0 && named.file.numbered() && !named.earlier) unknown.push_back(&named);
  }
  const std::map<std::string, std::uint64_t> lost_ids = TH_TRY(find_lost_ids(client, table, unknown));

  std::vector<FileStart> keyed;
  std::vector<SourceChange> changes;
  std::vector<std::string> report;
  std::set<std::string> names;
  for (const NamedFile& named : files) {
    const CheckedFile& file = named.file;
    const auto lost_id = lost_ids.contains(named.name) ? std::optional(lost_ids.at(named.name)) : std::nullopt;
    const bool needs_id =
        table.losses() != 0 && file.numbered() && !lost_id && !(files.size() == 1 && adoption.some_gone);
    const std::string_view why =
        names.insert(named.name).second ? why_left_out(standing, named, needs_id) : "is given twice";
    if (!why.empty()) {
      report.push_back(fmt::format("{}: {}", named.name, why));
      continue;
    }
    SourceRecord record = TH_TRY(is_in_use(named) ? surviving_record(table, named, adoption.rows)
                                                  : record_of(table, named, lost_id, adoption.rows));
    record.losses.set(kLevel, table.losses());
    // Then --resend sends its rows, under its new id.
    if (record.adopted_rows > 0 && record.numbers_rows() && !named.earlier && table.losses() != 0 &&
        standing.closure != TableStanding::Closure::from_old_release && !record.half_numbered &&
        TH_TRY(is_wholly_gone(client, table, file)))
      record.adopted_rows = 0;
    if (!adoption.some_gone && record.numbers_rows() && table.losses() != 0)
      TH_TRY(check_numbered(client, table, file, record));
    if (!adoption.some_gone && !record.numbers_rows() && TH_TRY(file.begins_with(record)))
      keyed.push_back({&file, record.position});
    changes.push_back({named.earlier, record});
    report.push_back(fmt::format("{}: its first {} rows count as loaded", named.name, record.position));
  }
  TH_TRY(check_keys(client, table, keyed));
  for (const SourceChange& change : changes) {
    if (change.expected) TH_TRY(table.delete_earlier_versions(client, *change.expected));
  }
  TH_TRY(table.change_sources(client, changes));
  return report;
}

}  // namespace th::load

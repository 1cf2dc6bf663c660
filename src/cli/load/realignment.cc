#include "cli/load/realignment.h"

#include "cli/load/match.h"

namespace th::load {
namespace {

// Nothing if the record is right, or the file does not begin with its text.
Result<std::optional<RowRun>> read_anew(const CheckedFile& file, const SourceRecord& record, bool is_altered) {
  const bool is_comparable = !record.feed && !record.copy_of && record.bytes.size_bytes > 0 && file.rows() > 0 &&
                             file.passed_rows() == 0 && file.numbered() == record.numbers_rows() &&
                             record.columns <= file.schema().columns.size();
  if (!is_comparable) return std::nullopt;
  const bool begins = TH_TRY(file.begins_with(record));
  if (begins && (file.rows() == record.rows || !file.sifts() || !is_altered)) return std::nullopt;
  const bool has_other_options = !give_same_values(record.options, file.options());
  if (has_other_options && (record.numbers_rows() || TH_TRY(file.needs_options_of(record)))) return std::nullopt;
  const std::optional<RowRun> run = TH_TRY(file.rows_of_text(text_of(record), record.bytes.ends_in_a_row));
  return run && begins && run->rows == record.rows ? std::nullopt : run;
}

Result<SourceRecord> realigned(const CheckedFile& file, SourceRecord record, bool is_altered) {
  const std::optional<RowRun> run = TH_TRY(read_anew(file, record, is_altered));
  if (!run || run->rows > file.rows()) return record;
  const bool is_finished = record.position == record.rows;
  if (record.numbers_rows()) {
    // No number may be given twice, and nothing says which rows an unfinished load has stored.
    if (run->rows < record.rows || (run->rows > record.rows && !is_finished)) return record;
    const std::uint64_t unstored = run->rows > record.rows ? LoadFacts::kShiftedRows : record.has_only_bytes() ? 0 : 1;
    record.facts.set(kLevel, &LoadFacts::unstored_hash, std::max(record.facts->unstored_hash, unstored));
  } else if (run->rows != record.rows) {
    record.ticket.generation = random_generation();
  }
  if (record.has_only_bytes() && !record.numbers_rows()) {
    // A new schema may have begun or ended the need to note the values of its folders, by its key or its columns.
    SourceRecord now;
    file.describe(now);
    if (!record.bytes.end || !now.bytes.end) record.bytes.end = now.bytes.end;
  }
  record.position = is_finished ? run->rows : std::min(record.position, run->rows);
  record.rows = run->rows;
  record.hash = run->hash;
  record.columns = static_cast<std::uint32_t>(file.schema().columns.size());
  record.first_row = file.first_row(record.columns);
  return record;
}

}  // namespace

Result<> realign_records(Client& client, const RemoteTable& table, std::span<NamedFile> files) {
  std::map<std::string, SourceRecord> changed;  // A log may be there both plain and packed.
  std::vector<SourceChange> changes;
  for (const NamedFile& named : files) {
    if (!named.earlier || changed.contains(named.name)) continue;
    const SourceRecord record = TH_TRY(realigned(named.file, *named.earlier, table.may_have_gained_columns()));
    if (record != named.earlier) changes.push_back({named.earlier, changed[named.name] = record});
  }
  TH_TRY(table.change_sources(client, changes));
  for (NamedFile& named : files)
    if (changed.contains(named.name)) named.earlier = changed.at(named.name);
  return {};
}

}  // namespace th::load

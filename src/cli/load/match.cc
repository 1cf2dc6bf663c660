#include "cli/load/match.h"

#include <sys/stat.h>

#include "cli/load/places.h"

namespace th::load {
namespace {

// The hash of rows with keys covers only those, so the text must show that their values are equal.
Result<std::uint64_t> same_text_rows(const CheckedFile& file, const SourceRecord& record) {
  const TextSum text = text_of(record);
  // A file that was adopted in part has no bytes in its record, and the operator's word stands for them.
  if (text.size_bytes == 0 || text == file.text_sum() || text == file.passed_bytes()) return record.rows;
  const TextStarts starts = TH_TRY(file.text_starts({text.size_bytes}));
  const auto start = starts.find(text);
  if (start == starts.end()) return file.packed() && TH_TRY(file.has_bytes_of(record)) ? record.rows : 0;
  return record.rows - (record.bytes.ends_in_a_row && start->second == LineThere::goes_on ? 1 : 0);
}

// Whether the text of the loaded rows gives the values that it gave then.
bool reads_alike(const CheckedFile& file, const SourceRecord& record) {
  SourceRecord now;
  file.describe(now);
  if (!give_same_values(now.options, record.options)) return false;
  // That has a hash of its folders' values, unless they give no column, as after the drop of their last.
  const bool has_lost_folders = !now.bytes.end && std::ranges::any_of(file.schema().columns, &Column::is_hole);
  const bool has_gained_folders = !record.bytes.end && record.columns < now.columns;
  return record.bytes.size_bytes == 0 || now.bytes.end == record.bytes.end || has_lost_folders || has_gained_folders;
}

Result<bool> has_new_values(const CheckedFile& file, const SourceRecord& record) {
  if (record.columns >= file.schema().columns.size()) return false;
  bool are_null = true;
  TH_TRY(file.visit(0, record.rows, [&](const ReadRow& row) {
    for (const Value& value : row.as_read.subspan(record.columns)) are_null = are_null && value == Value();
  }));
  return !are_null;
}

}  // namespace

// Level 1 kept only the packed bytes of a packed file.
TextSum text_of(const SourceRecord& record) {
  const TextSum unpacked{record.facts->unpacked_bytes, record.facts->unpacked_crc};
  return unpacked.size_bytes > 0 ? unpacked : sum_of(record.bytes);
}

Result<Match> match_of(const CheckedFile& file, const SourceRecord& record) {
  using enum Match::Kind;
  if (record.feed || file.rows() == 0 || file.numbered() != record.numbers_rows()) return Match();
  if (!TH_TRY(file.begins_with(record))) {
    if (TH_TRY(file.needs_options_of(record))) return Match{other_options};
    return Match{TH_TRY(file.has_bytes_of(record)) ? same_bytes : differs};
  }
  if (record.numbers_rows()) return Match{begins};
  const std::uint64_t rows = TH_TRY(same_text_rows(file, record));
  return Match{begins, rows, rows > 0 && reads_alike(file, record), rows > 0 && TH_TRY(has_new_values(file, record))};
}

Result<std::uint64_t> rows_known(const NamedFile& named) {
  if (!named.earlier) return 0;
  return std::min(named.earlier->position, TH_TRY(match_of(named.file, *named.earlier)).same_text_rows);
}

Result<std::optional<SourceRecord>> find_read_otherwise(const CheckedFile& file, const SourceRecords& others) {
  std::multimap<TextSum, const SourceRecord*> by_text;
  std::set<std::uint64_t> sizes_bytes;
  for (const SourceRecord& other : others) {
    if (other.numbers_rows() != file.numbered() || other.bytes.size_bytes == 0) continue;
    by_text.emplace(text_of(other), &other);
    sizes_bytes.insert(text_of(other).size_bytes);
  }
  if (by_text.empty()) return std::nullopt;
  TextStarts starts = TH_TRY(file.text_starts(std::move(sizes_bytes)));
  starts[sum_of(file.bytes())] = LineThere::ends;
  for (const auto& [text, other] : by_text) {
    if (starts.contains(text) && (file.numbered() || TH_TRY(file.needs_options_of(*other)))) return *other;
  }
  return std::nullopt;
}

Result<std::optional<std::string>> find_predecessor(const NamedFile& named, const SourceRecord& record) {
  const std::uint64_t inode = record.origin->inode;
  if (inode == 0 || inode == named.inode() || named.file.rows() <= record.rows) return std::nullopt;
  const std::string folder = std::filesystem::path(named.name).parent_path();
  for (const std::string& name : TH_TRY(list_folder(folder)).value_or(std::vector<std::string>())) {
    std::string path = fmt::format("{}/{}", folder, name);
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0 || status.st_ino != inode || !S_ISREG(status.st_mode) ||
        unpacked_name(path) == named.name)
      continue;
    // A new file may have got the number.
    if (TH_TRY(Snapshot::take(path)).extend_crc(0, 0, record.bytes.size_bytes) == record.bytes.crc) return path;
  }
  return std::nullopt;
}

Result<std::optional<SourceRecord>> find_earlier_pipe(const CheckedFile& file, const SourceRecords& all) {
  std::map<std::uint64_t, const SourceRecord*> by_first_row;
  for (const SourceRecord& other : all)
    if (other.numbers_rows() && other.name.starts_with(kPipePrefix)) by_first_row[other.first_row] = &other;
  std::optional<SourceRecord> found;
  if (by_first_row.empty()) return found;
  RowHasher hasher(file.schema(), kMaxColumns);
  TH_TRY(file.visit(0, file.rows(), [&](const ReadRow& row) {
    const auto other = by_first_row.find(hasher.hash_alone(row));
    if (other != by_first_row.end() && !found) found = *other->second;
  }));
  return found;
}

Result<bool> has_text_of(const CheckedFile& file, const CheckedFile& other) {
  const TextSum text = other.text_sum();
  return text == file.text_sum() || TH_TRY(file.text_starts({text.size_bytes})).contains(text);
}

}  // namespace th::load

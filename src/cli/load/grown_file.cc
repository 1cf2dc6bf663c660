// How a CheckedFile passes over the bytes that an earlier load has read.

#include "base/codec.h"
#include "base/hash.h"
#include "cli/load/checked_file.h"
#include "ingest/formats/encoding.h"

namespace th::load {
namespace {

constexpr std::size_t kByteOrderMarkBytes = 3;

std::unexpected<Error> not_grown() { return fail(Code::failed, "changed", "it has not only grown"); }

}  // namespace

// The new rows alone may be refused where all rows together are not, and only those can name the first bad line.
Result<CheckedFile> CheckedFile::check_grown(const Schema& schema, const Reading& reading, const std::string& path,
                                             const SourceRecord& source) {
  Result<Snapshot> taken = Snapshot::take(path);
  if (!taken) return load::explain(path, false, taken.error());
  const auto snapshot = std::make_shared<Snapshot>(*std::move(taken));
  if (CheckedFile grown(schema, reading, snapshot); grown.pass_over(*snapshot, source)) {
    snapshot->let_go();
    return grown;
  }
  snapshot->rewind();
  return CheckedFile(schema, reading, snapshot).surveyed(*snapshot, source.rows);
}

Result<> CheckedFile::pass_over(Snapshot& snapshot, const SourceRecord& source) {
  const FileBytes& loaded = source.bytes;
  const bool is_stored = source.numbers_rows() && source.position == source.rows && !source.deleting && !source.copy_of;
  if (!is_stored || !loaded.end || source.columns != schema_->columns.size() ||
      loaded.size_bytes > snapshot.size_bytes())
    return not_grown();
  const ReadingEnd& end = *loaded.end;
  const Input input = TH_TRY(snapshot.open(schema_, reading_.file.parquet()));
  TH_TRY(settle_options(input));
  const Bytes start = TH_TRY(input.text->read(end.opening_bytes + kByteOrderMarkBytes + 1));
  format_ = reading_.format_of(path(), input, start);
  if (end.reading != hash_of_reading() || TH_TRY(snapshot.extend_crc(0, 0, loaded.size_bytes)) != loaded.crc)
    return not_grown();

  const std::uint64_t new_bytes = snapshot.size_bytes() - loaded.size_bytes + end.unread_bytes;
  const Snapshot::Mark mark =
      TH_TRY(snapshot.mark(Bytes(TH_TRY(text_of(start)).substr(0, end.opening_bytes)), new_bytes));
  if (!TH_TRY(snapshot.skip_to(mark))) return not_grown();
  whole_ = Survey::from_evidence(end.evidence);
  whole_.numbered = true;
  whole_.half_numbered = source.half_numbered;
  first_row_.assign(schema_->columns.size() + 1, source.first_row);
  passed_ = likely_start_ = run_ = RowRun{source.rows, source.hash};
  passed_lines_ = end.lines;
  bytes_ = loaded;
  end_ = {mark, end.lines};
  return new_bytes > 0 ? survey(source.rows) : Result<>();
}

std::uint64_t CheckedFile::hash_of_reading() const {
  return checksum(fmt::format("{} {} {}", std::to_underlying(format_), std::to_underlying(reading_.purpose),
                              encode(std::vector{query_, reading_.file.recorded()})));
}

std::optional<ReadingEnd> CheckedFile::reading_end() const {
  // Where rows have keys, nothing else in the record covers the values that folders gave.
  if (!numbered() && !whole_.from_folders.empty())
    return ReadingEnd{.reading = checksum(encode(folder_values(path())))};
  if (!end_.mark || end_.may_split_a_line_end || !numbered() || reading_.sifts) return std::nullopt;
  return ReadingEnd{hash_of_reading(), end_.mark->opening.size(),
                    bytes_.size_bytes - static_cast<std::uint64_t>(end_.mark->byte), end_.lines, whole_.evidence()};
}

}  // namespace th::load

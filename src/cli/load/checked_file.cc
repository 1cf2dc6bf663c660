#include "cli/load/checked_file.h"

#include <deque>
#include <future>

#include "base/hash.h"
#include "cli/export/layout.h"
#include "cli/load/remote_table.h"
#include "ingest/formats/cell_text.h"
#include "ingest/formats/csv_records.h"
#include "ingest/formats/encoding.h"
#include "sandbox/time_zones.h"

namespace th::load {
namespace {

// A core reads about as many rows a second as a small cluster stores.
constexpr std::size_t kPiecesAtOnce = 4;
constexpr std::size_t kPieceBytes = 8_MiB;
// A node lets the rows of one write take at least 128 MiB when whole, which is 64 times as much.
constexpr std::size_t kUpdatePieceBytes = 2_MiB;
// They wait in memory until the file has been checked. With more, it is the wrong file or needs an option.
constexpr std::size_t kMostBadRows = 100'001;

constexpr std::string_view kNoRows = "[]";

std::vector<std::uint64_t> hashes_by_columns(const Schema& schema, const ReadRow& row) {
  std::vector<std::uint64_t> hashes;
  for (std::size_t columns = 0; columns <= schema.columns.size(); ++columns) {
    RowHasher hasher(schema, columns);
    hasher.add(row);
    hashes.push_back(hasher.run().hash);
  }
  return hashes;
}

bool looks_guarded(const Value& value) {
  const auto* const text = std::get_if<std::string_view>(&value);
  return text != nullptr && text->starts_with('\'') && needs_guard(text->substr(1));
}

}  // namespace

std::unexpected<Error> CheckedFile::changed() {
  return fail(Code::failed, "changed", "it has changed since it was checked, other than by growing");
}

// An empty text may be all that a failed export has left, so it is refused unless it is known to stand for no rows.
bool CheckedFile::is_blank(std::string_view start) const {
  return start.size() < reading_.piece_bytes() && start.find_first_not_of(" \t\r\n\xef\xbb\xbf") == Bytes::npos;
}

Result<Bytes> CheckedFile::read_start(Input& input) const {
  Bytes start = TH_TRY(input.text->read(reading_.piece_bytes()));
  const bool may_be =
      reading_.takes_empty || input.parquet || (exports::is_exported(path()) && path().ends_with("-000001.ndjson"));
  return is_blank(start) && may_be && !passed_ ? Bytes(kNoRows) : start;
}

std::size_t Reading::piece_bytes() const { return purpose == Purpose::update ? kUpdatePieceBytes : kPieceBytes; }

Format Reading::format_of(const std::string& path, const Input& input, std::string_view start) const {
  if (input.parquet || format == "json" || (takes_empty && start == kNoRows)) return Format::json;
  return format.empty() ? guess_format(path, start) : Format::csv;
}

Result<CheckedFile> CheckedFile::check(const Schema& schema, const Reading& reading, const std::string& path,
                                       std::uint64_t likely_rows) {
  Result<Snapshot> snapshot = Snapshot::take(path);
  if (!snapshot) return load::explain(path, false, snapshot.error());
  const auto shared = std::make_shared<Snapshot>(*std::move(snapshot));
  return CheckedFile(schema, reading, shared).surveyed(*shared, likely_rows);
}

Result<CheckedFile> CheckedFile::check_rest() const {
  const auto snapshot = std::make_shared<Snapshot>(TH_TRY(Snapshot::take(path())));
  if (!end_.mark || snapshot->size_bytes() < bytes_.size_bytes || !TH_TRY(snapshot->skip_to(*end_.mark)))
    return changed();
  CheckedFile rest = *this;
  rest.snapshot_ = snapshot;
  rest.pieces_.clear();
  rest.passed_ = rest.likely_start_ = run_;
  rest.passed_lines_ = end_.lines;
  rest.passed_bytes_ = sum_of(bytes_);
  return std::move(rest).surveyed(*snapshot, run_.rows);
}

Result<CheckedFile> CheckedFile::surveyed(Snapshot& snapshot, std::uint64_t likely_rows) && {
  Result<> outcome = survey(likely_rows);
  if (outcome) {
    snapshot.let_go();
    return std::move(*this);
  }
  std::string& reason = outcome.error().reason;
  const bool may_go_on = snapshot.may_go_on() || snapshot.changed_lately();
  if (reading_.follows && may_go_on && (reason == "unfinished" || reason == "damaged")) reason = kBeingWritten;
  return explain(outcome.error());
}

Result<> CheckedFile::settle_options(const Input& input) {
  parquet_ = input.parquet;
  packed_ = input.packed;
  query_ = TH_TRY(reading_.file.query_for(path(), input, schema_));
  options_ = TH_TRY(parse_read_options(query_, find_system_zone));
  options_.partial_rows = reading_.purpose == Purpose::update;
  options_.keys_suffice = reading_.purpose == Purpose::erase;
  return {};
}

Result<> CheckedFile::survey(std::uint64_t likely_rows) {
  Input input = TH_TRY(snapshot_->open(schema_, reading_.file.parquet()));
  TH_TRY(settle_options(input));
  Bytes start = TH_TRY(read_start(input));
  if (!passed_) format_ = reading_.format_of(path(), input, start);

  std::deque<std::future<Surveyed>> surveys;
  Result<> bad_piece;
  const auto take_until = [&](std::size_t left) {
    for (; surveys.size() > left && bad_piece; surveys.pop_front()) bad_piece = add(surveys.front().get(), likely_rows);
    return bad_piece;
  };
  const auto take = [&](Piece piece) {
    bytes_.ends_in_a_row = format_ == Format::csv && !piece.body.ends_with('\n') && !piece.body.ends_with('\r');
    surveys.push_back(std::async(std::launch::async, [this, piece = std::move(piece)]() mutable {
      return survey_piece(std::move(piece), kMaxColumns, UINT64_MAX);
    }));
    return take_until(kPiecesAtOnce - 1);
  };
  const Result<> was_cut = cut(input, std::move(start), take, &end_);
  if (!was_cut && was_cut.error().reason == "damaged") return was_cut;  // It explains any bad row.
  TH_TRY(take_until(0));
  TH_TRY(was_cut);
  TH_TRY(reading_.file.allow_from_folders(whole_.from_folders));
  TH_TRY(sum_bytes());
  return whole_.verdict();
}

Result<> CheckedFile::sum_bytes() {
  bytes_.crc = TH_TRY(snapshot_->extend_crc(bytes_.crc, bytes_.size_bytes, snapshot_->size_bytes()));
  bytes_.size_bytes = snapshot_->size_bytes();
  return {};
}

CheckedFile::Surveyed CheckedFile::survey_piece(Piece piece, std::size_t columns, std::uint64_t most_rows) const {
  ReadOptions options = options_;
  options.skipped_lines = piece.skipped_lines;
  Surveyed surveyed{.checksum = checksum(piece.body)};
  std::optional<RowHasher> hasher(std::in_place, *schema_, columns);
  const bool doubts_apostrophes = format_ == Format::csv && !query_.contains("apostrophes");
  RowSink hash = [&](const ReadRow& row) {
    if (hasher->run().rows < most_rows) hasher->add(row);
    if (doubts_apostrophes && surveyed.guarded_line == 0 && std::ranges::any_of(row.as_read, looks_guarded))
      surveyed.guarded_line = row.line;
    if (surveyed.first_row.empty()) surveyed.first_row = hashes_by_columns(*schema_, row);
  };
  surveyed.survey = survey_rows(*schema_, format_, options, piece.body, hash);
  if (!surveyed.survey && reading_.sifts) {
    Result<std::vector<BadRow>> bad_rows = sift(piece);
    hasher.emplace(*schema_, columns);
    surveyed.survey =
        bad_rows ? survey_rows(*schema_, format_, options, piece.body, hash) : std::unexpected(bad_rows.error());
    if (bad_rows) surveyed.bad_rows = *std::move(bad_rows);
  }
  surveyed.run = hasher->run();
  surveyed.piece = std::move(piece);
  return surveyed;
}

Result<std::vector<BadRow>> CheckedFile::sift(Piece& piece) const {
  ReadOptions options = options_;
  options.skipped_lines = piece.skipped_lines;
  return sift_rows(*schema_, format_, options, piece.body);
}

Result<> CheckedFile::add(Surveyed piece, std::uint64_t likely_rows) {
  const Survey survey = TH_TRY(std::move(piece.survey));
  if (piece.guarded_line != 0) {
    return fail(Code::bad_request, "ambiguous",
                "line {}: an export puts such an apostrophe before a text that looks like a formula; set "
                "apostrophes=strip to take it away, or apostrophes=keep",
                piece.guarded_line);
  }
  for (BadRow& row : piece.bad_rows) {
    row.rows_before += run_.rows;
    bad_rows_.push_back(std::move(row));
  }
  if (bad_rows_.size() > kMostBadRows)
    return fail(Code::bad_request, "bad_row", "{}; and over {} more rows are bad", bad_rows_.front().cause.detail,
                kMostBadRows - 1);
  if (run_.rows == 0) first_row_ = std::move(piece.first_row);
  if (run_.rows < likely_rows && likely_rows < run_.rows + piece.run.rows) {
    likely_start_ = run_;
    likely_start_.append(survey_piece(std::move(piece.piece), kMaxColumns, likely_rows - run_.rows).run);
  }
  run_.append(piece.run);
  if (run_.rows == likely_rows) likely_start_ = run_;
  Query& query = pieces_.emplace_back(Checked{piece.checksum, query_, run_.rows, !piece.bad_rows.empty()}).query;
  // The file as a whole allows that reading, which the piece alone may not show.
  if (!survey.spelling.marks.first_doubt) query["decimal_mark"] = "point";
  if (options_.timezone) query["sum_of_times"] = std::to_string(survey.sum_of_times);
  whole_.append(survey);
  return {};
}

Result<> CheckedFile::send(std::uint64_t passed_rows, Fn<Result<>(Part)> send) const {
  if (passed_rows >= rows()) return {};
  auto next = pieces_.begin();
  std::uint64_t through = passed_.value_or(RowRun()).rows;
  if (passed_rows < through) return explain(changed().error());
  Result<> sent = cut_again([&](Piece piece) -> Result<> {
    if (next == pieces_.end() || checksum(piece.body) != next->checksum) return changed();
    if (next->sifted) std::ignore = TH_TRY(sift(piece));
    Part part{std::move(piece.body), next->query, std::exchange(through, next->through), next->through};
    ++next;
    part.query["skipped_lines"] = std::to_string(piece.skipped_lines);
    return part.through > std::max(part.after, passed_rows) ? send(std::move(part)) : Result<>();
  });
  if (sent && next != pieces_.end()) sent = changed();
  return sent ? sent : explain(sent.error());
}

Result<std::optional<RowRun>> CheckedFile::start(std::uint64_t rows, std::size_t columns) const {
  const bool is_checked = !pieces_.empty();
  if (is_checked && rows > run_.rows) return std::nullopt;
  for (const RowRun& known : {run_, likely_start_}) {
    if (known.rows == rows && columns >= schema_->columns.size()) return known;
  }
  RowRun run = passed_.value_or(RowRun());
  if (passed_ && (rows < run.rows || columns < schema_->columns.size())) return explain(changed().error());
  std::size_t at = 0;
  const Result<> read = cut_again([&](Piece piece) -> Result<> {
    const Surveyed surveyed = survey_piece(std::move(piece), columns, rows - run.rows);
    if (is_checked && (at == pieces_.size() || surveyed.checksum != pieces_[at].checksum)) return changed();
    ++at;
    run.append(surveyed.run);
    std::ignore = TH_TRY(surveyed.survey);
    return run.rows < rows ? Result<>() : fail(Code::failed, "enough", "the rest is not needed");
  });
  if (run.rows == rows) return run;
  if (read || read.error().code == Code::bad_request) return std::nullopt;
  return explain(read.error());
}

Result<bool> CheckedFile::begins_with(const SourceRecord& source) const {
  if (source.columns > schema_->columns.size())
    return explain({Code::conflict, kSourceChanged, "the table has just gained a column; run this command again"});
  // That saves a second reading. The record of a copy has no first row.
  if (!passed_ && rows() > 0 && !source.copy_of && first_row(source.columns) != source.first_row) return false;
  return TH_TRY(start(source.rows, source.columns)) == RowRun{source.rows, source.hash};
}

Result<bool> CheckedFile::has_values_beyond(const SourceRecord& source) const {
  return source.columns < schema_->columns.size() &&
         TH_TRY(start(source.rows, kMaxColumns)) != RowRun{source.rows, source.hash};
}

Result<bool> CheckedFile::needs_options_of(const SourceRecord& source) const {
  if (source.options == reading_.file.recorded() || TH_TRY(begins_with(source))) return false;
  CheckedFile as_before(*schema_, reading_, snapshot_);
  as_before.reading_.file.follow(source.options);
  as_before.format_ = format_;
  if (!as_before.settle_options({.packed = packed_, .parquet = parquet_})) return false;
  return as_before.begins_with(source);
}

Result<bool> CheckedFile::has_bytes_of(const SourceRecord& source) const {
  if (source.bytes.size_bytes == 0 || source.bytes.size_bytes > bytes_.size_bytes) return false;
  const Result<bool> has_them = [&]() -> Result<bool> {
    const std::uint32_t crc = TH_TRY(snapshot_->extend_crc(0, 0, source.bytes.size_bytes));
    // Another file may have taken the name.
    if (TH_TRY(snapshot_->extend_crc(crc, source.bytes.size_bytes, bytes_.size_bytes)) != bytes_.crc) return changed();
    return crc == source.bytes.crc;
  }();
  return has_them ? has_them : explain(has_them.error());
}

Result<> CheckedFile::visit(std::uint64_t after, std::uint64_t through, RowSink sink) const {
  std::uint64_t position = 0;
  RowSink chosen = [&](const ReadRow& row) {
    ++position;
    if (position > after && position <= through) sink(row);
  };
  return send(after, [&](const Part& part) -> Result<> {
    position = part.after;
    if (position < through) std::ignore = TH_TRY(survey_rows(*schema_, format_, options_, part.body, chosen));
    return {};
  });
}

std::uint64_t CheckedFile::first_row(std::size_t columns) const {
  return first_row_.at(std::min(columns, schema_->columns.size()));
}

// A table gains only nullable columns, at its end.
std::set<std::uint64_t> CheckedFile::first_rows() const {
  std::size_t columns = schema_->columns.size();
  std::set hashes{first_row(columns)};
  while (columns > 0 && schema_->columns[columns - 1].nullable) hashes.insert(first_row(--columns));
  return hashes;
}

void CheckedFile::describe(SourceRecord& source) const {
  source.options = reading_.file.recorded();
  source.columns = static_cast<std::uint32_t>(schema_->columns.size());
  source.first_row = first_row(source.columns);
  source.rows = run_.rows;
  source.hash = run_.hash;
  source.half_numbered = whole_.half_numbered;
  source.bytes = bytes_;
  source.bytes.end = reading_end();
  if (numbered() && !passed_) source.facts.set(kLevel, &LoadFacts::notes_own_numbers, true);
  source.facts.set(kLevel, &LoadFacts::unpacked_bytes, end_.unpacked.size_bytes);
  source.facts.set(kLevel, &LoadFacts::unpacked_crc, end_.unpacked.crc);
}

Result<> CheckedFile::cut(Input& input, Bytes start, Fn<Result<>(Piece)> take, End* end) const {
  if (passed_ && is_blank(start)) return {};  // It ends where it did.
  const std::size_t size_bytes = reading_.piece_bytes();
  Cutter cutter(*schema_, format_, options_, passed_lines_);
  Bytes bytes = std::move(start);
  for (;; bytes = TH_TRY(input.text->read(size_bytes))) {
    if (packed_ && end != nullptr)
      end->unpacked = {end->unpacked.size_bytes + bytes.size(), extend_crc(end->unpacked.crc, bytes)};
    if (bytes.size() != size_bytes) break;
    if (std::optional<Piece> piece = TH_TRY(cutter.add(bytes))) TH_TRY(take(*std::move(piece)));
  }
  Piece last = cutter.finish(bytes);
  const std::size_t uncut_bytes = last.body.size();
  const bool is_plain = !packed_ && !parquet_;
  bool quotes_lines = false;
  // A packed text has an end of its own.
  if (is_plain && !reading_.follows) {
    TH_TRY(reading_.file.settle_last_line(path(), format_, last.body));
  } else if (is_plain && (snapshot_->may_go_on() || reading_.file.last_line != "whole")) {
    const std::size_t finished = TH_TRY(finished_bytes(*schema_, format_, options_, last.body));
    quotes_lines = format_ == Format::csv && count_line_ends(std::string_view(last.body).substr(finished)) > 1;
    last.body.resize(finished);
  }
  if (is_plain && end != nullptr) {
    const Result<End> found = end_of(last, uncut_bytes - last.body.size());
    *end = reading_.follows ? TH_TRY(found) : found.value_or(End{.is_unfinished = uncut_bytes > last.body.size()});
    end->quotes_lines = quotes_lines;
  }
  return take(std::move(last));
}

Result<CheckedFile::End> CheckedFile::end_of(const Piece& last, std::size_t unread_bytes) const {
  const std::string_view text = TH_TRY(text_of(last.body));
  const std::size_t opening_bytes = TH_TRY(find_opening(*schema_, format_, options_, text)).size_bytes;
  End end{std::nullopt, last.skipped_lines + count_line_ends(text.substr(opening_bytes)), unread_bytes > 0};
  if (format_ == Format::csv ? text.ends_with('\n') || text.ends_with('\r') : opening_bytes == 0)
    end.mark = TH_TRY(snapshot_->mark(Bytes(text.substr(0, opening_bytes)), unread_bytes));
  end.may_split_a_line_end = text.ends_with('\r');
  return end;
}

// A text that has passed the check can be refused only if it is no longer the same.
Error CheckedFile::fault_of_rereading(const Error& error) const {
  return error.code == Code::bad_request && !pieces_.empty() ? changed().error() : error;
}

Result<> CheckedFile::cut_again(Fn<Result<>(Piece)> take) const {
  const Result<> was_cut = [&]() -> Result<> {
    Input input = TH_TRY(snapshot_->open(schema_, reading_.file.parquet()));
    Bytes start = TH_TRY(read_start(input));
    return cut(input, std::move(start), std::move(take));
  }();
  return was_cut ? was_cut : std::unexpected(fault_of_rereading(was_cut.error()));
}

}  // namespace th::load

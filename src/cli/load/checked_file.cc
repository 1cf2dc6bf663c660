#include "cli/load/checked_file.h"

#include <deque>
#include <future>

#include "base/hash.h"
#include "os/time_zones.h"

namespace th::load {
namespace {

// A core reads about as many rows a second as a small cluster stores.
constexpr std::size_t kPiecesAtOnce = 4;

Result<Bytes> read_start(Input& input, std::size_t size_bytes) {
  Bytes start = TH_TRY(input.source->read(size_bytes));
  return input.parquet && start.empty() ? "[]" : start;
}

std::unexpected<Error> changed() {
  return fail(Code::failed, "changed", "it has changed since it was checked, other than by growing");
}

// Finished exports often end with a quote. So it counts as the first of a pair only if the file has such pairs, other
// than as whole fields.
bool ends_a_quoted_value(std::string_view text) {
  if (!text.ends_with('"')) return false;
  const auto is_edge = [&](std::size_t at) {
    return at >= text.size() || std::string_view(",;|\t\r\n ").contains(text[at]);
  };
  for (std::size_t at = text.find(R"("")"); at != std::string_view::npos; at = text.find(R"("")", at + 2)) {
    if ((at > 0 && !is_edge(at - 1)) || !is_edge(at + 2)) return false;
  }
  return true;
}

}  // namespace

Format Reading::format_of(const std::string& path, const Input& input, std::string_view start) const {
  if (input.parquet || format == "json") return Format::json;
  return format.empty() ? guess_format(path, start) : Format::csv;
}

Result<CheckedFile> CheckedFile::check(const Schema& schema, const Reading& reading, const std::string& path) {
  Result<Snapshot> snapshot = Snapshot::take(path);
  if (!snapshot) return explain(path, false, snapshot.error());
  CheckedFile file(schema, reading, *std::move(snapshot));
  if (const Result<> surveyed = file.survey(); !surveyed) return explain(path, file.parquet_, surveyed.error());
  return file;
}

Result<> CheckedFile::survey() {
  Input input = TH_TRY(snapshot_.open(schema_, reading_->file.parquet()));
  parquet_ = input.parquet;
  packed_ = input.packed;
  declared_ = input.declared;
  query_ = TH_TRY(reading_->file.query_for(path(), input));
  options_ = TH_TRY(parse_read_options(query_, find_system_zone));
  options_.partial_rows = reading_->partial_rows;
  Bytes start = TH_TRY(read_start(input, reading_->piece_bytes));
  format_ = reading_->format_of(path(), input, start);
  whole_.run = start_of_source(options_);
  if (start.size() == reading_->piece_bytes && !(options_.partial_rows && numbering_columns(*schema_))) {
    ReadOptions options = options_;
    if (reading_->file.folders != "columns") options.folders.clear();  // They give no column then.
    old_texts_ = OldTexts(*schema_, format_, options, start, reading_->altered);
  }

  std::deque<std::future<Surveyed>> surveys;
  Result<> bad_piece;
  const auto take_until = [&](std::size_t left) {
    for (; surveys.size() > left && bad_piece; surveys.pop_front()) {
      const Surveyed piece = surveys.front().get();
      if (piece.survey) {
        add(*piece.survey, piece);
      } else {
        bad_piece = std::unexpected(piece.survey.error());
      }
    }
    return bad_piece;
  };
  const Result<> was_cut = cut(input, std::move(start), [&](Piece piece) {
    surveys.push_back(std::async(std::launch::async, [this, piece = std::move(piece)] { return survey_piece(piece); }));
    return take_until(kPiecesAtOnce - 1);
  });
  if (!was_cut && was_cut.error().reason == "damaged") return was_cut;  // It explains any bad row.
  TH_TRY(take_until(0));
  TH_TRY(was_cut);
  TH_TRY(reading_->file.allow_from_folders(whole_.from_folders));
  return whole_.verdict();
}

CheckedFile::Surveyed CheckedFile::survey_piece(const Piece& piece) const {
  ReadOptions options = options_;
  options.skipped_lines = piece.skipped_lines;
  Surveyed surveyed{.checksum = checksum(piece.body)};
  surveyed.survey = old_texts_.empty() ? survey_rows(*schema_, format_, options, piece.body)
                                       : old_texts_.survey(options, piece.body, surveyed.ends);
  return surveyed;
}

void CheckedFile::add(const Survey& survey, const Surveyed& piece) {
  if (!old_texts_.empty()) {
    Query of_a_row;
    if (!options_.numbered_through.empty()) of_a_row["numbered_through"] = options_.numbered_through;
    if (options_.partial_rows) of_a_row["on_conflict"] = "update";
    old_texts_.add(piece.ends, of_a_row);
  }
  Query& query = pieces_.emplace_back(Checked{piece.checksum, {}, whole_.run}).query;
  if (numbering_columns(*schema_) && whole_.run.rows > 0)
    query = {{"skipped_rows", std::to_string(whole_.run.rows)}, {"skipped_digest", std::to_string(whole_.run.digest)}};
  // A column that the table gains during the load must not count in the later pieces' digests.
  if (numbering_columns(*schema_) && options_.ignore_unknown_columns && options_.numbered_through.empty())
    query["numbered_through"] = schema_->columns.back().name;
  // The file as a whole allows that reading, which the piece alone may not show.
  if (!survey.spelling.marks.first_doubt) query["decimal_mark"] = "point";
  if (options_.timezone) query["sum_of_times"] = std::to_string(survey.sum_of_times);
  whole_.append(survey);
}

Result<> CheckedFile::send(Send send) const {
  const auto send_all = [&]() -> Result<> {
    Input input = TH_TRY(snapshot_.open(schema_, reading_->file.parquet()));
    std::size_t sent = 0;
    TH_TRY(cut(input, TH_TRY(read_start(input, reading_->piece_bytes)), [&](Piece piece) -> Result<> {
      if (sent == pieces_.size() || checksum(piece.body) != pieces_[sent].checksum) return changed();
      Query query = pieces_[sent++].query;
      query.insert(query_.begin(), query_.end());
      query["skipped_lines"] = std::to_string(piece.skipped_lines);
      return send(std::move(piece.body), std::move(query));
    }));
    return sent == pieces_.size() ? Result<>() : changed();
  };
  const Result<> sent = send_all();
  return sent ? sent : explain(path(), parquet_, sent.error());
}

Result<FileMark> CheckedFile::mark_at(std::uint64_t rows) const {
  std::optional<FileMark> mark;
  auto piece = pieces_.begin();
  const Result<> read = send([&](const Bytes& body, const Query& query) -> Result<> {
    const RowRun before = (piece++)->before;
    if (piece != pieces_.end() && piece->before.rows < rows) return {};
    ReadOptions options = TH_TRY(parse_read_options(query, find_system_zone));
    options.skipped_check = before.check;
    RowSink find = [&](const ReadRow& row) {
      if (row.through.rows == rows) mark = row.through.mark();
    };
    TH_TRY(read_rows(*schema_, format_, options, body, find));
    return changed();  // The rest is not needed.
  });
  if (mark) return *mark;
  return read ? changed() : std::unexpected(read.error());
}

Result<> CheckedFile::check_old_readings(Client& client, const std::string& table) const {
  const Result<> checked = [&]() -> Result<> {
    std::vector<Parting> partings = TH_TRY(part_from_old_parquet());
    std::ranges::move(old_texts_.partings(), std::back_inserter(partings));
    for (const Parting& parting : partings) TH_TRY(refuse_if_stored_so(client, table, parting));
    return {};
  }();
  return checked ? checked : explain(path(), parquet_, checked.error());
}

Result<std::size_t> CheckedFile::piece_after_gap(Client& client, const std::string& table) const {
  const Result<std::size_t> piece = find_piece_after_gap(client, table, old_texts_.piece_ends());
  return piece ? piece : explain(path(), parquet_, piece.error());
}

Result<std::vector<Parting>> CheckedFile::part_from_old_parquet() const {
  std::vector<Parting> partings;
  const bool numbered = numbering_columns(*schema_).has_value();
  if (reading_->file.new_parquet || (numbered && options_.partial_rows)) return partings;
  if (!parquet_ || !may_read_otherwise(*schema_, declared_, options_, reading_->file.nan_is_null())) return partings;
  for (const OldReading& reading : old_readings(reading_->file.parquet(), numbered && !whole_.from_folders.empty())) {
    const Input present = TH_TRY(snapshot_.open(schema_, reading_->file.parquet()));
    const Input old = TH_TRY(snapshot_.open(schema_, reading.options));
    Query old_query = query_;
    if (reading.without_folders) old_query.erase("folders");
    if (reading_->file.nan_is_null()) old_query.erase("null");
    if (reading.options.old_values && reading.options.nan_is_null) old_query["null"] = "nan";
    if (std::optional<Parting> parting = TH_TRY(find_parting(*schema_, end().rows, {*old.source, old_query},
                                                             {*present.source, query_}, options_.partial_rows)))
      partings.emplace_back(*std::move(parting)).flags = reading.flags;
  }
  return partings;
}

Result<> CheckedFile::cut(Input& input, Bytes start, Fn<Result<>(Piece)> take) const {
  const std::size_t size_bytes = reading_->piece_bytes;
  Cutter cutter(*schema_, format_, options_);
  Bytes bytes = std::move(start);
  for (; bytes.size() == size_bytes; bytes = TH_TRY(input.source->read(size_bytes))) {
    if (std::optional<Piece> piece = TH_TRY(cutter.add(bytes))) TH_TRY(take(*std::move(piece)));
  }
  Piece last = cutter.finish(bytes);
  TH_TRY(settle_last_line(last));
  return take(std::move(last));
}

// Where rows are numbered, half a line would stay for good, beside the whole row.
Result<> CheckedFile::settle_last_line(Piece& last) const {
  if (format_ != Format::csv) return {};
  const bool numbered = numbering_columns(*schema_) && !options_.partial_rows;
  const bool unfinished =
      snapshot_.seems_unfinished() || (numbered && snapshot_.changed_lately() && !ends_a_quoted_value(last.body));
  return reading_->file.settle_last_line(last.body, !packed_ && unfinished);
}

}  // namespace th::load

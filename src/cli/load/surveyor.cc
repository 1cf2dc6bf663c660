#include "cli/load/surveyor.h"

#include <algorithm>

#include "os/posix_files.h"

namespace th::load {
namespace {

// A core reads about as many rows a second as a small cluster stores.
constexpr std::size_t kPiecesAtOnce = 4;

std::unexpected<Error> spool_failure() {
  return system_failure(
      "keep", "rows in a temporary file until their decimal mark is known (--decimal-mark avoids that)", errno);
}

}  // namespace

Surveyor::Surveyor(const Schema& schema, Format format, const ReadOptions& options, bool numbers_in_text, Send send)
    : schema_(schema),
      format_(format),
      options_(options),
      send_(std::move(send)),
      needed_(numbering_columns(schema) || (numbers_in_text && options.decimal_mark == 0 &&
                                            std::ranges::any_of(schema.columns, takes_doubtful_numbers))) {}

Result<> Surveyor::add(Piece piece) {
  if (!needed_) return send_(std::move(piece), {});
  reading_.push_back(std::async(std::launch::async, [this, piece = std::move(piece)]() mutable {
    ReadOptions options = options_;
    options.skipped_lines = piece.skipped_lines;
    Result<Survey> survey = survey_rows(schema_, format_, options, piece.body);
    return Surveyed{std::move(piece), std::move(survey)};
  }));
  return pass_on(kPiecesAtOnce - 1);
}

Result<> Surveyor::finish() {
  TH_TRY(pass_on(0));
  TH_TRY(so_far_.marks.verdict());
  return release();
}

// Until `left` pieces are being read, and further while they are ready.
Result<> Surveyor::pass_on(std::size_t left) {
  while (reading_.size() > left || (!reading_.empty() && reading_.front().wait_for(0s) == std::future_status::ready)) {
    Surveyed next = reading_.front().get();
    reading_.pop_front();
    const Survey survey = TH_TRY(std::move(next.survey));
    Options more;
    if (so_far_.run.rows > 0)
      more = {{"skipped_rows", std::to_string(so_far_.run.rows)},
              {"skipped_digest", std::to_string(so_far_.run.digest)}};
    // It is sent only if the file allows that reading, which the piece alone may not show.
    if (!survey.marks.first_doubt) more["decimal_mark"] = "point";
    so_far_.run.append(survey.run);
    so_far_.marks.append(survey.marks);
    if (so_far_.marks.saw_comma) TH_TRY(so_far_.marks.verdict());
    if (!so_far_.marks.first_doubt && !so_far_.marks.saw_point) {
      TH_TRY(hold(next.piece, std::move(more)));
    } else {
      TH_TRY(release());
      TH_TRY(send_(std::move(next.piece), std::move(more)));
    }
  }
  return {};
}

Result<> Surveyor::hold(const Piece& piece, Options more) {
  if (!spool_) spool_.reset(std::tmpfile());
  if (!spool_ || std::fwrite(piece.body.data(), 1, piece.body.size(), spool_.get()) != piece.body.size())
    return spool_failure();
  held_.push_back({piece.body.size(), piece.skipped_lines, std::move(more)});
  return {};
}

Result<> Surveyor::release() {
  if (!spool_) return {};
  if (std::fseek(spool_.get(), 0, SEEK_SET) != 0) return spool_failure();
  for (Held& held : std::exchange(held_, {})) {
    Piece piece{Bytes(held.size_bytes, '\0'), held.skipped_lines};
    if (std::fread(piece.body.data(), 1, held.size_bytes, spool_.get()) != held.size_bytes) return spool_failure();
    TH_TRY(send_(std::move(piece), std::move(held.more)));
  }
  spool_.reset();
  return {};
}

}  // namespace th::load

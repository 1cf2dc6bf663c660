#include "cli/load/file_sender.h"

#include <absl/strings/numbers.h>

namespace th::load {
namespace {

// A claim has two marks, and another load may move it meanwhile.
constexpr int kMostTries = 8;

std::unexpected<Error> stopped() { return fail(Code::failed, "stopped", "an earlier piece was not stored"); }

}  // namespace

HttpRequest insert_request(const std::string& table, const Query& query, Format format, Bytes body) {
  return {"POST",
          fmt::format("/v1/tables/{}/rows?{}", url_escape(table), as_query(query)),
          {{"content-type", format == Format::csv ? "text/csv" : "application/json"}},
          std::move(body)};
}

Result<> FileSender::send(std::size_t piece_after_gap) {
  if (piece_after_gap > 0 && piece_after_gap < file_.pieces())
    TH_TRY(show_later_pieces(piece_after_gap, /*same_file=*/false));
  bool speaks_for_more = to_.numbered && file_.pieces() > 1;
  return file_.send([&](Bytes body, Query query) -> Result<> {
    if ((checking_ || (sent_ == 1 && file_.has_old_texts())) && !uploader_.settle()) return stopped();
    if (std::exchange(speaks_for_more, false)) {
      TH_TRY(send_first(body, std::move(query)));
    } else if (!send_piece(std::move(body), std::move(query))) {
      return stopped();
    }
    return ++sent_ == file_.pieces() || !checking_ ? replace_skipped() : Result<>();
  });
}

Result<> FileSender::replace_skipped() {
  if (skipped_.empty()) return {};
  std::size_t piece = 0;
  return file_.send([&](Bytes body, Query query) -> Result<> {
    const auto skipped = skipped_.extract(piece++);
    if (!skipped) return {};
    query["on_conflict"] = "replace";
    HttpRequest request = insert_request(to_.table, query, file_.format(), std::move(body));
    const bool added = uploader_.add({file_.path(), file_.parquet(), std::move(request), 0, skipped.mapped()});
    return added && uploader_.settle() ? Result<>() : stopped();
  });
}

Result<> FileSender::send_first(const Bytes& body, Query query) {
  query["file_marks"] = spell_mark(file_.end());
  query["look"] = "offered";
  for (int tries = 0; tries < kMostTries; ++tries) {
    if (send_piece(body, query)) return {};
    const std::optional<Error> asked = uploader_.forgive({kMarkNeeded, kOtherFile, kLookNeeded, kLookForConflicts});
    if (!asked) return stopped();
    if (asked->reason == kLookNeeded || asked->reason == kLookForConflicts) {
      TH_TRY(show_later_pieces(1, /*same_file=*/asked->reason == kLookForConflicts));
      query.erase("look");
      continue;
    }
    only_stored_ = asked->reason == kOtherFile;
    if (only_stored_) {
      query.erase("file_marks");
      query.erase("look");
      continue;
    }
    std::uint64_t row = 0;
    if (!absl::SimpleAtoi(asked->detail.substr(asked->detail.rfind(' ') + 1), &row)) return not_from_a_node();
    claimed_rows_ = std::max(claimed_rows_, row);
    query["file_marks"] += "," + spell_mark(TH_TRY(file_.mark_at(row)));
  }
  return fail(Code::conflict, "same_start", "other loads of files that start like it are under way; load it again");
}

// Up to the first that has no stored row, but as far as the file's own claim reaches. One that only ends without any
// may have had those deleted.
Result<> FileSender::show_later_pieces(std::size_t from, bool same_file) {
  std::size_t piece = 0;
  bool enough = false;
  const Result<> shown = file_.send([&](Bytes body, Query query) -> Result<> {
    if (piece++ < from) return {};
    query.insert({{"look", "checks"}, {"check_source", "true"}, {"on_conflict", to_.on_conflict}});
    if (same_file) query["same_file"] = "true";
    const std::uint64_t stored_before = uploader_.totals().seen_stored;
    HttpRequest request = insert_request(to_.table, query, file_.format(), std::move(body));
    if (!uploader_.add(
            {.file = file_.path(), .parquet = file_.parquet(), .request = std::move(request), .only_look = true}) ||
        !uploader_.settle())
      return stopped();
    const bool claim_goes_on = same_file && piece < file_.pieces() && file_.rows_before(piece) < claimed_rows_;
    enough = uploader_.totals().seen_stored == stored_before && !claim_goes_on;
    return enough ? stopped() : Result<>();
  });
  return enough ? Result<>() : shown;
}

bool FileSender::send_piece(Bytes body, Query query) {
  const std::uint64_t old_rows_before = old_rows();
  const std::uint64_t skipped_before = uploader_.totals().counts["skipped"];
  // With versions, a replace undoes no later change.
  const bool puts_off = checking_ && to_.on_conflict == "replace" && !to_.versioned && file_.pieces() > 1;
  query["on_conflict"] = puts_off ? "skip" : to_.on_conflict;
  if (checking_) query["check_source"] = "true";
  if (only_stored_) query["only_stored"] = "true";
  HttpRequest request = insert_request(to_.table, query, file_.format(), std::move(body));
  if (!uploader_.add({file_.path(), file_.parquet(), std::move(request), share_}) || (checking_ && !uploader_.settle()))
    return false;
  // After one such piece all are sent again, since the last row with a key must stay.
  const std::uint64_t skipped = uploader_.totals().counts["skipped"] - skipped_before;
  if (puts_off && (skipped > 0 || !skipped_.empty())) skipped_[sent_] = skipped;
  checking_ = checking_ && (only_stored_ || old_rows() > old_rows_before);
  return true;
}

std::uint64_t FileSender::old_rows() const {
  auto counts = uploader_.totals().counts;
  return counts["duplicates"] + counts["replaced"] + counts["skipped"] + counts["stale"];
}

}  // namespace th::load

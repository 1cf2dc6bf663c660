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

Result<> FileSender::send() {
  bool speaks_for_more = to_.numbered && file_.pieces() > 1;
  return file_.send([&](Bytes body, Query query) -> Result<> {
    if (checking_ && !uploader_.settle()) return stopped();
    if (std::exchange(speaks_for_more, false)) return send_first(body, std::move(query));
    return send_piece(std::move(body), std::move(query)) ? Result<>() : stopped();
  });
}

Result<> FileSender::send_first(const Bytes& body, Query query) {
  query["file_marks"] = spell_mark(file_.end());
  for (int tries = 0; tries < kMostTries; ++tries) {
    if (send_piece(body, query)) return {};
    const std::optional<Error> asked = uploader_.forgive({kMarkNeeded, kOtherFile});
    if (!asked) return stopped();
    only_stored_ = asked->reason == kOtherFile;
    if (only_stored_) {
      query.erase("file_marks");
      continue;
    }
    std::uint64_t row = 0;
    if (!absl::SimpleAtoi(asked->detail.substr(asked->detail.rfind(' ') + 1), &row)) return not_from_a_node();
    query["file_marks"] += "," + spell_mark(TH_TRY(file_.mark_at(row)));
  }
  return fail(Code::conflict, "same_start", "other loads of files that start like it are under way; load it again");
}

bool FileSender::send_piece(Bytes body, Query query) {
  const std::uint64_t old_rows_before = old_rows();
  query["on_conflict"] = to_.on_conflict;
  if (checking_) query["check_source"] = "true";
  if (only_stored_) query["only_stored"] = "true";
  HttpRequest request = insert_request(to_.table, query, file_.format(), std::move(body));
  if (!uploader_.add({file_.path(), file_.parquet(), std::move(request), share_}) || (checking_ && !uploader_.settle()))
    return false;
  checking_ = checking_ && (only_stored_ || old_rows() > old_rows_before);
  return true;
}

std::uint64_t FileSender::old_rows() const {
  auto counts = uploader_.totals().counts;
  return counts["duplicates"] + counts["replaced"] + counts["skipped"] + counts["stale"];
}

}  // namespace th::load

#include "ingest/csv_records.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "ingest/bad_input.h"

namespace th {
namespace {

constexpr std::size_t kMaxFields = 16384;  // The width of a spreadsheet.

}  // namespace

Result<bool> CsvRecords::next() {
  if (at_ == text_.size()) return false;
  fields_.clear();
  if (!unescaped_.empty()) unescaped_.clear();
  line_ = next_line_;
  while (fields_.size() < kMaxFields) {
    if (const std::size_t start = after_spaces(at_); start < text_.size() && text_[start] == '"') {
      TH_TRY(read_quoted(start));
    } else {
      read_plain();
    }
    if (at_ == text_.size()) return true;
    const char ending = text_[at_++];
    if (ending == delimiter_) continue;
    if (ending == '\r' && at_ < text_.size() && text_[at_] == '\n') ++at_;
    ++next_line_;
    return true;
  }
  return at_place(line_, "", bad_value("a row may have up to {} fields", kMaxFields));
}

bool CsvRecords::blank() const {
  // A lone "" is the empty text in a table of one column.
  if (fields_.size() == 1 && fields_[0].quoted) return false;
  return std::ranges::all_of(fields_, [](const CsvField& field) { return trimmed(field.text).empty(); });
}

std::size_t CsvRecords::after_spaces(std::size_t at) const {
  while (at < text_.size() && text_[at] == ' ') ++at;
  return at;
}

void CsvRecords::read_plain() {
  std::size_t end = at_;
  while (end < text_.size() && !ends_field(text_[end])) ++end;
  fields_.push_back({text_.substr(at_, end - at_)});
  at_ = end;
}

Result<> CsvRecords::read_quoted(std::size_t quote) {
  const auto column = [this] { return std::to_string(fields_.size() + 1); };
  bool escaped = false;
  std::size_t close = text_.find('"', quote + 1);
  while (close != std::string_view::npos && text_.substr(close).starts_with("\"\"")) {
    escaped = true;
    close = text_.find('"', close + 2);
  }
  if (close == std::string_view::npos) {
    return at_place(next_line_, column(), fail(Code::bad_request, "unfinished", "a quote opens and never closes"));
  }
  std::string_view text = text_.substr(quote + 1, close - quote - 1);
  at_ = after_spaces(close + 1);
  if (at_ < text_.size() && !ends_field(text_[at_])) {
    return at_place(
        next_line_, column(),
        bad_value("text follows the closing quote of {}; write a quote inside quotes as \"\"", quoted_text(text)));
  }
  next_line_ += count_line_ends(text);
  if (escaped) text = unescaped_.emplace_back(absl::StrReplaceAll({text.data(), text.size()}, {{"\"\"", "\""}}));
  fields_.push_back({text, true});
  return {};
}

std::uint64_t count_line_ends(std::string_view text) {
  auto ends = static_cast<std::uint64_t>(std::ranges::count(text, '\n'));
  for (std::size_t at = text.find('\r'); at != std::string_view::npos; at = text.find('\r', at + 1)) {
    if (!text.substr(at).starts_with("\r\n")) ++ends;
  }
  return ends;
}

}  // namespace th

#include "ingest/formats/csv_records.h"

#include <absl/strings/str_replace.h>
#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "ingest/formats/bad_input.h"

namespace th {
namespace {

constexpr std::size_t kMaxFields = 16384;  // The width of a spreadsheet.
constexpr std::size_t kMarkedBytes = 64;
// A large body is in no cache, and this much of it is read while one line comes from memory.
constexpr std::size_t kPrefetchBytes = 1024;

}  // namespace

Result<bool> CsvRecords::next() {
  if (at_ == text_.size()) return false;
  fields_.clear();
  if (!unescaped_.empty()) unescaped_.clear();
  line_ = next_line_;
  const std::size_t start = at_;
  TH_TRY(read_fields());
  const std::string_view record = text_.substr(start, at_ - start);
  if (record.size() > kMaxRowBytes) return at_place(line_, "", row_too_long());
  spans_lines_ = next_line_ > line_;
  if (spans_lines_ && swallows_rows(record)) return swallowed_rows(line_, next_line_);
  if (at_ < text_.size()) {
    at_ += text_.substr(at_).starts_with("\r\n") ? 2 : 1;
    ++next_line_;
  }
  return true;
}

// Stops before the end of the line.
Result<> CsvRecords::read_fields() {
  while (fields_.size() < kMaxFields) {
    if (const std::size_t start = after_spaces(at_);
        start < text_.size() && text_[start] == '"' && quotes_ != Quotes::text) {
      TH_TRY(read_quoted(start));
    } else {
      read_plain();
    }
    if (at_ == text_.size() || text_[at_] != delimiter_) return {};
    ++at_;
  }
  return at_place(line_, "", bad_value("a row may have up to {} fields", kMaxFields));
}

// Many writers of tabs and bars know no quoting, so in their files a quote can be an inch mark or open a quotation.
// Most writers of commas and semicolons do quote, so there the reader of rows judges by the types of the columns.
bool CsvRecords::swallows_rows(std::string_view record) const {
  if (quotes_ != Quotes::unknown || delimiter_ == ',' || delimiter_ == ';') return false;
  const auto spans_fields = [this](const CsvField& field) {
    return field.text.contains(delimiter_) && count_line_ends(field.text) > 0;
  };
  return std::ranges::any_of(fields_, spans_fields) &&
         std::ranges::count(record.substr(0, record.find_first_of("\r\n")), delimiter_) ==
             std::ranges::count(record.substr(record.find_last_of("\r\n")), delimiter_);
}

bool CsvRecords::blank() const { return empty() && std::ranges::none_of(fields_, &CsvField::quoted); }

bool CsvRecords::empty() const {
  return std::ranges::all_of(fields_, [](const CsvField& field) { return trimmed(field.text).empty(); });
}

std::size_t CsvRecords::after_spaces(std::size_t at) const {
  while (at < text_.size() && text_[at] == ' ') ++at;
  return at;
}

void CsvRecords::mark_ends(std::size_t from) {
  std::array<char, kMarkedBytes> last;  // NOLINT(*-member-init): filled before it is read
  const char* bytes = text_.data() + from;
  if (text_.size() - from < kMarkedBytes) {
    std::fill(std::ranges::copy(text_.substr(from), last.begin()).out, last.end(), '\n');
    bytes = last.data();
  }
  __builtin_prefetch(text_.data() + std::min(from + kPrefetchBytes, text_.size()));
  std::uint64_t ends = 0;
  for (std::size_t at = 0; at < kMarkedBytes; at += sizeof(__m128i)) {
    const __m128i some = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + at));
    const auto are = [some](char c) { return _mm_cmpeq_epi8(some, _mm_set1_epi8(c)); };
    ends |= static_cast<std::uint64_t>(_mm_movemask_epi8(are(delimiter_) | are('\n') | are('\r'))) << at;
  }
  ends_ = ends;
  marked_end_ = from + kMarkedBytes;
}

void CsvRecords::read_plain() {
  for (std::size_t from = at_;; from = marked_end_) {
    if (from >= marked_end_) mark_ends(from);
    const std::uint64_t ends = ends_ >> (from + kMarkedBytes - marked_end_);
    if (ends == 0) continue;
    const std::size_t start = std::exchange(at_, from + std::countr_zero(ends));
    fields_.emplace_back().text = {text_.data() + start, at_ - start};
    return;
  }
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
    return at_place(next_line_, column(),
                    fail(Code::bad_request, "unfinished",
                         "a quote opens and never closes; set quotes=text if quotes enclose nothing in this file"));
  }
  std::string_view text = text_.substr(quote + 1, close - quote - 1);
  const bool spaced = quote > at_;
  at_ = after_spaces(close + 1);
  if (at_ < text_.size() && !ends_field(text_[at_])) {
    return at_place(next_line_, column(),
                    bad_value("text follows the closing quote of {}; write a quote inside quotes as \"\", or set "
                              "quotes=text if quotes enclose nothing in this file",
                              quoted_text(text)));
  }
  next_line_ += count_line_ends(text);
  if (escaped) text = unescaped_.emplace_back(absl::StrReplaceAll({text.data(), text.size()}, {{"\"\"", "\""}}));
  fields_.push_back({text, true, spaced});
  return {};
}

std::unexpected<Error> swallowed_rows(std::uint64_t first_line, std::uint64_t last_line) {
  return at_place(first_line, "",
                  ambiguous("a quote opens here and closes on line {}, but the lines look like rows of their own; set "
                            "quotes=text if they are, or quotes=enclose if they are one value",
                            last_line));
}

std::uint64_t count_line_ends(std::string_view text) {
  auto ends = static_cast<std::uint64_t>(std::ranges::count(text, '\n'));
  for (std::size_t at = text.find('\r'); at != std::string_view::npos; at = text.find('\r', at + 1)) {
    if (!text.substr(at).starts_with("\r\n")) ++ends;
  }
  return ends;
}

}  // namespace th

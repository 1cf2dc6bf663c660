#include "ingest/formats/json_records.h"

#include "ingest/formats/bad_input.h"

namespace th {
namespace {

constexpr std::size_t kMaxDepth = 64;

}  // namespace

Result<bool> JsonRecords::next() {
  if (state_ == State::start) {
    state_ = peek() == "[" ? State::array : State::sequence;
    if (state_ == State::array) ++at_;
  }
  if (state_ == State::sequence) return peek().empty() ? false : read_object();
  if (peek() == "]") return close_array();
  if (!object_.empty()) {
    if (peek() != ",") return expected("',' or ']'");
    ++at_;
    if (peek() == "]") return at_place(next_line_, "", bad_value("a comma follows the last row"));
  }
  return read_object();
}

void JsonRecords::count_line() {
  if (text_[at_] == '\n' || (text_[at_] == '\r' && !text_.substr(at_).starts_with("\r\n"))) ++next_line_;
}

std::string_view JsonRecords::peek() {
  for (; at_ < text_.size() && std::string_view(" \t\r\n").contains(text_[at_]); ++at_) count_line();
  return text_.substr(at_, 1);
}

Result<bool> JsonRecords::close_array() {
  ++at_;
  if (!peek().empty()) return expected("nothing after the array");
  state_ = State::sequence;
  return false;
}

// Moves from an opening quote to its closing one. False if the line or the text ends first.
bool JsonRecords::skip_string() {
  std::size_t at = at_ + 1;
  while (at < text_.size() && text_[at] != '"' && text_[at] != '\n') at += text_[at] == '\\' ? 2 : 1;
  at_ = std::min(at, text_.size());
  return at_ < text_.size() && text_[at_] == '"';
}

Result<bool> JsonRecords::read_object() {
  if (peek() != "{") return expected("a row as a JSON object");
  line_ = next_line_;
  const std::size_t start = at_;
  for (std::size_t depth = 0; at_ < text_.size(); ++at_) {
    const char c = text_[at_];
    if (c == '"' && !skip_string()) break;
    if (c < ' ') count_line();
    if ((c == '{' || c == '[') && ++depth > kMaxDepth) {
      return at_place(line_, "", bad_value("this object does not close, or is nested more than {} deep", kMaxDepth));
    }
    if ((c != '}' && c != ']') || --depth > 0) continue;
    object_ = text_.substr(start, ++at_ - start);
    if (object_.size() > kMaxRowBytes) return at_place(line_, "", row_too_long());
    return true;
  }
  if (at_ < text_.size()) return at_place(next_line_, "", bad_value("a string does not close on this line"));
  return at_place(line_, "", fail(Code::bad_request, "unfinished", "this object never closes"));
}

std::unexpected<Error> JsonRecords::expected(std::string_view what) {
  if (at_ == text_.size())
    return at_place(next_line_, "", fail(Code::bad_request, "unfinished", "expected {}, but the input ends", what));
  const std::string_view rest = text_.substr(at_, 20);
  return at_place(
      next_line_, "",
      bad_value("expected {}, but found {}", what, quoted_text(rest.substr(0, rest.find_first_of("\r\n")))));
}

}  // namespace th
